#include "model/record_content.h"

#include <algorithm>
#include <charconv>

#include "base/compression.h"
#include "base/digest.h"
#include "base/text.h"
#include "model/manifest_encoding.h"
#include "model/record_span.h"
#include "model/sample_name_hash.h"
#include "proto/ingest_part.pb.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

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

RecordContent RecordContent::parse_message(const proto::RecordContent& message) {
  return {message.attempt_id(), message.digest(), message.has_original_ends(),
          message.damaged_record_name()};
}

proto::RecordContent RecordContent::make_message() const {
  proto::RecordContent message;
  message.set_attempt_id(attempt_id);
  message.set_digest(digest);
  message.set_has_original_ends(has_original_ends);
  message.set_damaged_record_name(damaged_record_name);
  return message;
}

std::string compute_content_digest(const proto::EventRecord& record) {
  if (!record.replaced_digest().empty()) return record.replaced_digest();
  return compute_digest(view_as_bytes(record.paged_content())).serialize_bytes();
}

void set_record_content(const proto::PagedValue& reference, std::string content,
                        proto::EventRecord& record) {
  record.clear_replaced_digest();
  record.set_paged_content(std::move(content));
  if (!record.paged_content().empty() && compute_content_digest(record) != reference.digest())
    record.set_replaced_digest(reference.digest());
}

std::optional<RecordContent> identify_record_content(const proto::EventRecord& record) {
  if (record.paged_content().empty()) return std::nullopt;
  RecordContent content{.digest = compute_content_digest(record),
                        .has_original_ends = record.replaced_digest().empty()};
  for (const proto::CatalogWrite& write : record.event().writes()) {
    if (const auto components = split_part_key(write.key()); !components.empty()) {
      std::from_chars(components[1].begin(), components[1].end(), content.attempt_id, 16);
      content.has_original_ends &= std::ranges::any_of(record.event().writes(), is_finished_part);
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

std::vector<uint64_t> list_written_attempts(const proto::CatalogEvent& event) {
  std::vector<uint64_t> attempt_ids;
  for (const proto::CatalogWrite& write : event.writes()) {
    if (!is_batch_write(write) && split_part_key(write.key()).empty()) continue;
    const std::string_view digits = split_text(write.key(), '/')[1];
    std::from_chars(digits.begin(), digits.end(), attempt_ids.emplace_back(), 16);
  }
  return attempt_ids;
}

int get_content_rank(const proto::EventRecord& record) {
  if (!record.paged_content().empty()) return record.replaced_digest().empty() ? 2 : 3;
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
  record.clear_replaced_digest();
}

Status replace_record_content(proto::EventRecord& record) {
  std::string frame;
  if (std::ranges::any_of(record.event().writes(), is_finished_part)) {
    proto::PartDescription description =
        FIDELIS_TRY(decompress_description(record.paged_content()));
    for (auto& [index, group] : *description.mutable_site_groups()) erase_block_ends(group);
    frame = view_as_text(compress_zstd(view_as_bytes(description.SerializeAsString())));
  } else {
    frame = FIDELIS_TRY(make_replacement_frame(record.paged_content()));
  }
  record.set_replaced_digest(compute_content_digest(record));
  record.set_paged_content(std::move(frame));
  return {};
}

}  // namespace fidelis
