#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "proto/catalog.pb.h"
#include "proto/manifest.pb.h"

/// The manifests and part descriptions in event records, and their erasure; no I/O.
namespace fidelis {

/// As proto::RecordContent.
struct RecordContent {
  uint64_t attempt_id = 0;
  std::string digest;

  auto operator<=>(const RecordContent&) const = default;
};

/// Returns nothing unless `record` has the manifest or a part description of an attempt.
std::optional<RecordContent> identify_record_content(const proto::EventRecord& record);

/// Copies of an event's record have its content (2), its `erased_content` (1) or neither (0).
int get_content_rank(const proto::EventRecord& record);

/// The result has no `digest`.
proto::ErasedContent summarize_manifest(const proto::Manifest& manifest);

/// Returns the summary of the manifest in a commit's `record`; it is empty if the copy has none.
Result<proto::ErasedContent> summarize_commit(const proto::EventRecord& record);

/// Replaces the `paged_content` of `record` by its `erased_content`.
void erase_record_content(proto::EventRecord& record);

}  // namespace fidelis
