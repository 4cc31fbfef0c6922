#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "codec/cell_block.h"
#include "executor/batch_grants.h"
#include "executor/sample_names.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

class BatchDescription;
class RemovedFields;
class SnapshotToken;

/// A batch with a selected sample, or with ScanRequest::includes_all_sites any batch.
struct ScanBatch {
  /// BatchDescription::get_manifest(), so without sample names and most contig lines.
  std::shared_ptr<const proto::Manifest> manifest;
  /// Ascending indexes among the stored samples. Sample j of this batch's CellBlocks is
  /// sample_indexes[j].
  std::vector<uint32_t> sample_indexes;
  /// The requested fields that the batch defines, ascending. They index manifest->format_keys(),
  /// and are the columns of this batch's CellBlocks.
  std::vector<FieldId> field_ids;
  /// As ScanRequest::returns_alternate_counts.
  bool has_alternate_counts = false;
  /// The site slots that may overlap the regions, and their tiles with selected samples.
  std::vector<proto::LocatedSlot> slots;
  /// Site chunks may still hold the AC, AN, AF, spans and FORMAT keys of a withdrawn sample.
  bool has_unerased_samples = false;
  /// The name of each of `sample_indexes`, if ScanRequest::loads_sample_names is set.
  SampleNames sample_names = {};
  /// What the nodes serve of `slots`. A scan renews them for the plan's regions when they expire.
  std::shared_ptr<const BatchGrants> grants = {};
  /// The batches of a snapshot share it.
  std::shared_ptr<SnapshotToken> token = {};
  /// Of the whole batch.
  uint32_t withdrawn_sample_count = 0;
  /// Whether the values of AC, AN and AF are read. Otherwise their pairs have the value of a flag.
  bool reads_stored_counts = true;
  /// The scan returns one of those values, and `has_unerased_samples` holds.
  bool needs_recount = false;
  /// The batch gives the query only its alleles, so its spans are read without FORMAT/LEN.
  bool ignores_block_lengths = false;
  /// The scan returns the FORMAT keys as of this `withdrawn_sample_count`.
  uint32_t key_withdrawal_count = 0;
  /// What the scan's FieldRedactor does for the batch.
  bool needs_span_redaction = false;
  bool needs_key_redaction = false;
  /// The records are private as of this `withdrawn_sample_count`; 0 if none is.
  uint32_t row_withdrawal_count = 0;
  /// The site chunks may lack the marks of those records.
  bool needs_carrier_search = false;
  /// With `needs_carrier_search`, the ascending indexes of all samples that are not withdrawn.
  std::vector<uint32_t> remaining_sample_indexes = {};
  /// In place of `needs_carrier_search` and the marks: the ascending make_site_key() of the private
  /// records in the scan's regions.
  std::shared_ptr<const std::vector<uint64_t>> private_site_keys = {};
  /// The query returns no row without a carrier, so a further withdrawal cannot fail that search.
  bool drops_carrierless_rows = false;
  /// It is among ScanRequest::stored_ploidy_batch_names.
  bool requires_stored_ploidy = false;
  std::shared_ptr<const BatchDescription> description = {};
  /// As in proto::BatchPlan. executor/sparse_read.h finds and reads them.
  std::vector<proto::LocatedSparseSlot> sparse_slots = {};
  /// Null unless the batch has a withdrawn sample, and a key of ScanRequest::mask_field_names.
  std::shared_ptr<RemovedFields> removed_fields = {};
  /// If set, it receives each renewal of `grants`, on the scan's control thread.
  std::function<void(std::shared_ptr<const BatchGrants>)> report_grants = {};

  /// Includes withdrawn samples.
  uint32_t get_stored_sample_count() const {
    const auto& starts = manifest->sample_group_starts();
    return starts.empty() ? 0 : *starts.rbegin();
  }
  bool selects_only_genotypes() const {
    return field_ids.size() == 1 && manifest->format_keys(field_ids[0]).name() == "GT";
  }
  bool selects_remaining_samples() const {
    return sample_indexes.size() + withdrawn_sample_count == get_stored_sample_count();
  }
  /// Whether the selected cells alone show which FORMAT keys a record loses.
  bool decides_unused_keys() const {
    return sample_indexes.size() + key_withdrawal_count == get_stored_sample_count();
  }
  bool selects_all_samples() const { return sample_indexes.size() == get_stored_sample_count(); }
};

/// The catalog content that a scan pins. It reflects every change that was acknowledged before
/// the scan was opened. Chunk locations are those of that moment.
struct ScanSnapshot {
  uint64_t revision = 0;
  /// In commit order.
  std::vector<ScanBatch> batches;
  /// In output order.
  std::vector<proto::Contig> contigs;
  /// The FORMAT keys of all batches, selected or not.
  std::vector<proto::KeyDefinition> format_keys;
  google::protobuf::RepeatedPtrField<proto::NodeEndpoint> nodes;
  /// The batches with `needs_recount`, with all their remaining samples and tiles. Null for none.
  std::shared_ptr<const ScanSnapshot> recount_snapshot = {};
  /// The same for `needs_span_redaction`, `needs_key_redaction` and `needs_carrier_search`.
  std::shared_ptr<const ScanSnapshot> usage_snapshot = {};
};

}  // namespace fidelis
