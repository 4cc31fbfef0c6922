#include "base/digest.h"

#include <fmt/format.h>
#include <isa-l/crc.h>
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

#include <algorithm>

#include "base/byte_io.h"

namespace fidelis {
namespace {

Digest convert_hash(XXH128_hash_t hash) {
  Digest digest;
  store_unaligned(digest.bytes.data(), hash.low64);
  store_unaligned(digest.bytes.data() + sizeof(hash.low64), hash.high64);
  return digest;
}

}  // namespace

Digest Digest::parse_bytes(std::string_view text) {
  Digest digest;
  if (text.size() == digest.bytes.size()) std::ranges::copy(text, digest.bytes.begin());
  return digest;
}

std::string Digest::format_hex() const { return fmt::format("{:02x}", fmt::join(bytes, "")); }

Digest compute_digest(ByteSpan bytes) {
  return convert_hash(XXH3_128bits(bytes.data(), bytes.size()));
}

DigestBuilder::DigestBuilder()
    : state_(XXH3_createState(), [](XXH3_state_s* state) { XXH3_freeState(state); }) {
  FIDELIS_CHECK(XXH3_128bits_reset(state_.get()) == XXH_OK);
}

void DigestBuilder::add_bytes(ByteSpan bytes) {
  if (!bytes.empty()) XXH3_128bits_update(state_.get(), bytes.data(), bytes.size());
}

Digest DigestBuilder::get_digest() const { return convert_hash(XXH3_128bits_digest(state_.get())); }

uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous_checksum) {
  FIDELIS_CHECK(bytes.size() <= INT32_MAX);
  // ISA-L omits the inversions of the standard checksum, and does not write to the buffer.
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()),
                      ~previous_checksum);
}

}  // namespace fidelis
