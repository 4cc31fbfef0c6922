#include "model/record_content.h"

#include <algorithm>
#include <charconv>

#include "base/digest.h"
#include "base/text.h"
#include "model/manifest_encoding.h"
#include "model/sample_name_hash.h"

namespace fidelis {
namespace {

std::string compute_content_digest(const proto::EventRecord& record) {
  return compute_digest(view_as_bytes(record.paged_content())).serialize_bytes();
}

/// Returns the components of a key "parts/ATTEMPT_ID/...", or none for another key.
std::vector<std::string_view> split_part_key(std::string_view key) {
  std::vector<std::string_view> components = split_text(key, '/');
  if (components.size() < 3 || components[0] != "parts") components.clear();
  return components;
}

bool is_batch_write(const proto::CatalogWrite& write) {
  return write.key().starts_with("batches/");
}

bool is_finished_part(const proto::CatalogWrite& write) {
  const std::vector<std::string_view> components = split_part_key(write.key());
  return !components.empty() && components[2] == "finished";
}

}  // namespace

std::optional<RecordContent> identify_record_content(const proto::EventRecord& record) {
  if (record.paged_content().empty()) return std::nullopt;
  RecordContent content{.digest = compute_content_digest(record)};
  for (const proto::CatalogWrite& write : record.event().writes()) {
    if (const auto components = split_part_key(write.key()); !components.empty()) {
      std::from_chars(components[1].begin(), components[1].end(), content.attempt_id, 16);
      return content;
    }
    // An event of a recovery can write several batches.
    if (proto::BatchRecord batch; is_batch_write(write) && batch.ParseFromString(write.value()) &&
                                  batch.manifest().digest() == content.digest) {
      content.attempt_id = batch.attempt_id();
      return content;
    }
  }
  // A later copy of a commit's record has the manifest that a recovery has chosen instead.
  if (std::ranges::none_of(record.event().writes(), is_batch_write)) return std::nullopt;
  const Result<proto::Manifest> manifest = decompress_manifest(record.paged_content());
  if (!manifest) return std::nullopt;
  content.attempt_id = manifest->attempt_id();
  return content;
}

int get_content_rank(const proto::EventRecord& record) {
  if (!record.paged_content().empty()) return 2;
  return record.has_erased_content() ? 1 : 0;
}

proto::ErasedContent summarize_manifest(const proto::Manifest& manifest) {
  proto::ErasedContent summary;
  summary.set_content_digest(manifest.content_digest());
  for (const std::string& name : manifest.sample_names()) {
    if (name.size() > kMaxShortNameBytes)
      (*summary.mutable_long_name_sizes())[summary.name_hashes_size()] = name.size();
    summary.add_name_hashes(hash_sample_name(name));
  }
  return summary;
}

Result<proto::ErasedContent> summarize_commit(const proto::EventRecord& record) {
  if (record.paged_content().empty()) return record.erased_content();
  return summarize_manifest(FIDELIS_TRY(decompress_manifest(record.paged_content())));
}

void erase_record_content(proto::EventRecord& record) {
  proto::ErasedContent erased;
  if (std::ranges::none_of(record.event().writes(), is_finished_part)) {
    // No reader gets anything from an invalid manifest either.
    if (Result<proto::ErasedContent> summary = summarize_commit(record))
      erased = summary.take_value();
  }
  erased.set_digest(compute_content_digest(record));
  *record.mutable_erased_content() = std::move(erased);
  record.clear_paged_content();
}

}  // namespace fidelis
