#include "catalog/content_digest.h"

#include <utility>

#include "base/byte_io.h"
#include "base/digest.h"
#include "base/random.h"

namespace fidelis {
namespace {

uint64_t hash_text(std::string_view text) {
  const Digest digest = compute_digest(view_as_bytes(text));
  return ByteReader(digest.bytes).read_fixed<uint64_t>();
}

}  // namespace

void ContentDigest::apply_change(const WatchEvent& change) {
  const KeyValue& entry = change.entry;
  const uint64_t key_hash = hash_text(entry.key);
  const uint64_t entry_hash =
      change.is_deletion
          ? 0
          : mix_bits(mix_bits(key_hash + entry.mod_revision) ^ hash_text(entry.value));
  sum_ += entry_hash - std::exchange(entry_hashes_[key_hash], entry_hash);
  if (change.is_deletion) entry_hashes_.erase(key_hash);
}

}  // namespace fidelis
