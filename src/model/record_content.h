#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "proto/catalog.pb.h"
#include "proto/manifest.pb.h"

/// The manifests and part descriptions in event records, and their erasure; no I/O.
namespace fidelis {

namespace proto {
class RecordContent;
}  // namespace proto

/// As proto::RecordContent.
struct RecordContent {
  uint64_t attempt_id = 0;
  std::string digest;
  bool has_original_ends = false;
  std::string damaged_record_name;

  static RecordContent parse_message(const proto::RecordContent& message);
  proto::RecordContent make_message() const;
  auto operator<=>(const RecordContent&) const = default;
};

/// Returns the PagedValue.digest that the `paged_content` of `record` has or stands for.
std::string compute_content_digest(const proto::EventRecord& record);

/// `content` is that of `reference`, or its replacement.
void set_record_content(const proto::PagedValue& reference, std::string content,
                        proto::EventRecord& record);

/// Returns nothing unless `record` has the manifest or a part description of an attempt.
std::optional<RecordContent> identify_record_content(const proto::EventRecord& record);

/// Returns the attempts whose batch record or part `event` writes.
std::vector<uint64_t> list_written_attempts(const proto::CatalogEvent& event);

/// Copies of an event's record have its replaced content (3), its original content (2), its
/// `erased_content` (1) or none of them (0).
int get_content_rank(const proto::EventRecord& record);

/// The result has no `digest`.
proto::ErasedContent summarize_manifest(const proto::Manifest& manifest);

/// Returns the summary of the manifest in a commit's `record`; it is empty if the copy has none.
Result<proto::ErasedContent> summarize_commit(const proto::EventRecord& record);

/// Replaces the `paged_content` of `record` by its `erased_content`.
void erase_record_content(proto::EventRecord& record);

/// Replaces the manifest or part description in `record` by one with erase_block_ends().
Status replace_record_content(proto::EventRecord& record);

}  // namespace fidelis
