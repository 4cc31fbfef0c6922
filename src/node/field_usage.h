#pragma once

#include <map>
#include <vector>

#include "matrix/field_cells.h"
#include "matrix/private_records.h"
#include "matrix/record_schema.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// What the remaining samples use of the records of one site group. A record's FORMAT keys and its
/// span were derived from all samples, so they may reveal a withdrawn one.
class FieldUsage {
 public:
  FieldUsage(uint64_t attempt_id, uint32_t site_group_index, uint32_t site_count)
      : attempt_id_(attempt_id),
        site_group_index_(site_group_index),
        site_count_(site_count),
        max_block_lengths_(site_count, -1),
        max_reference_lengths_(site_count),
        needs_row_(site_count) {}

  /// `request` selects one batch, and at least the group's records. Except for LEN and the
  /// CarrierFields, a field is read only until each record has a value of it.
  Status scan_samples(ScanClient& client, ScanRequest request,
                      std::span<const std::string> sample_names);

  /// Replaces scan_samples() for a batch whose `sample_count` samples are all withdrawn.
  void mark_all_samples_withdrawn(const proto::Manifest& manifest, uint32_t sample_count);

  /// Shortens the spans, and marks the unused fields and the private records of `page`, which has
  /// all columns.
  void redact_page(uint32_t first_site_index, SiteBlock& page) const;

 private:
  enum class Usage : uint8_t { kAbsent, kUnused, kUsed };

  /// Returns the number of the group's sites in `rows`.
  uint32_t add_rows(const BatchRows& rows);
  void add_cells(FieldId field_id, uint32_t site_index, const FieldCells& cells,
                 uint32_t sample_count);

  const uint64_t attempt_id_;
  const uint32_t site_group_index_;
  const uint32_t site_count_;
  RecordSchema schema_;
  std::optional<PrivateCandidates> candidates_;
  uint32_t withdrawal_count_ = 0;
  bool has_samples_ = true;
  /// The vectors are indexed by site.
  std::map<FieldId, std::vector<Usage>> usages_;
  /// -1 for a record without LEN.
  std::vector<int64_t> max_block_lengths_;
  /// Among the calls without an ALT allele.
  std::vector<uint32_t> max_reference_lengths_;
  /// As CarrierFields::needs_row().
  std::vector<bool> needs_row_;
};

}  // namespace fidelis
