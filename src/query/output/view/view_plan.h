#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "executor/scan_snapshot.h"
#include "formats/vcf/output_header.h"
#include "matrix/matrix_plan.h"
#include "query/output/view/view_options.h"
#include "query/rows/allele_dependence.h"
#include "query/rows/id_format.h"
#include "query/rows/missing_cells.h"

namespace fidelis {

enum class SiteMode : uint8_t {
  /// One batch whose site columns are returned as stored.
  kUnchanged,
  /// Some samples of one batch: the allele counts are recomputed.
  kSubset,
  /// Several batches, split rows, or MatrixOptions::depends_on_calls().
  kMerged,
};

enum class InfoAction : uint8_t {
  kDrop,
  kCopy,
  /// Kept when all contributing batches have the same value.
  kCopyIfAgreed,
  /// Recomputed from GT, or dropped where GT is not available.
  kAlleleCounts,
  kAlleleNumber,
  kAlleleFrequencies,
};

inline bool copies_stored_value(InfoAction action) {
  return action == InfoAction::kCopy || action == InfoAction::kCopyIfAgreed;
}

/// `actions` is by output key index.
inline InfoAction find_info_action(std::span<const InfoAction> actions, int32_t key_index) {
  return static_cast<size_t>(key_index) < actions.size() ? actions[key_index] : InfoAction::kDrop;
}

/// AC, AN or AF.
struct NamedCountKey {
  int32_t key_index = kNoKey;
  InfoAction action = InfoAction::kDrop;
  /// Whether the output header declares the Type of a computed value.
  bool has_computed_type = false;
};

inline constexpr uint32_t kNoColumn = std::numeric_limits<uint32_t>::max();

struct FieldMapping {
  /// Index into CellBlock::columns; kNoColumn for a field that is not returned.
  uint32_t column_index = kNoColumn;
  int32_t key_index = kNoKey;
  AlleleDependence dependence = AlleleDependence::kNone;
};

struct BatchMapping {
  /// The output index of each index of the batch's dictionary.
  std::vector<int32_t> key_indexes;
  /// By FieldId.
  std::vector<FieldMapping> fields;
  /// DP, MIN_DP and GQ, which reference blocks give to derived cells.
  std::optional<FieldId> depth_field_id;
  std::optional<FieldId> min_depth_field_id;
  std::optional<FieldId> quality_field_id;
  uint32_t sample_count = 0;

  int32_t map_key_index(int32_t batch_index) const {
    return static_cast<size_t>(batch_index) < key_indexes.size() ? key_indexes[batch_index]
                                                                 : kNoKey;
  }
};

/// How the blocks of one scan become records. Immutable once made.
struct ViewPlan {
  ViewOptions options;
  /// Set from `options` by plan_view().
  std::optional<IdFormat> id_format;
  std::shared_ptr<const MatrixPlan> matrix;
  OutputHeader header;
  SiteMode site_mode = SiteMode::kUnchanged;
  /// By ScanSnapshot::batches.
  std::vector<BatchMapping> batches;
  /// The selected samples of all batches. The header has none when no field is returned.
  uint32_t sample_count = 0;
  /// The header's index of each of ScanSnapshot::contigs, or kNoKey.
  std::vector<int32_t> contig_indexes;
  /// Per output sample, its index among the selected samples in batch order. Empty when the two
  /// orders are the same.
  std::vector<uint32_t> sample_order;
  /// For the batches that lack a row or a field.
  std::shared_ptr<MissingCells> missing_cells;
  /// Whether the rows of SiteMode::kMerged have OutputRecord::packed_runs.
  bool packs_calls = false;

  /// By output key index.
  std::vector<InfoAction> info_actions;
  std::vector<AlleleDependence> info_dependences;
  int32_t end_key_index = kNoKey;
  /// Whether INFO has values that are computed from GT.
  bool counts_alleles = false;
  /// Whether the samples are all that a withdrawal has left of one batch. The stored AC, AN and AF
  /// are then replaced as by recount_info().
  bool recounts_batch = false;
  /// Unless the mode is kMerged, the keys of `options.info_key_names` that are computed in the
  /// records that do not store them.
  std::vector<NamedCountKey> named_count_keys;
  /// Set when the mode is kMerged, `counts_alleles` holds and the key is returned.
  int32_t allele_counts_key_index = kNoKey;
  int32_t allele_number_key_index = kNoKey;
  int32_t allele_frequencies_key_index = kNoKey;
  int32_t unlisted_count_key_index = kNoKey;
  /// GT, DS, DP and GQ, where they are returned.
  int32_t genotype_key_index = kNoKey;
  int32_t dosage_key_index = kNoKey;
  int32_t depth_key_index = kNoKey;
  int32_t quality_key_index = kNoKey;

  /// Errors: kCorruption when no batch header defines the contig.
  Status check_contig_index(uint32_t snapshot_index) const;
  /// Whether the output has one batch's cells in their stored order.
  bool keeps_stored_cells() const {
    return batches.size() == 1 && site_mode != SiteMode::kMerged && sample_order.empty();
  }
  /// Whether the batches have so few samples that copying a row takes less than visiting each
  /// batch.
  bool has_short_runs() const { return batches.size() > 1 && sample_count <= 16 * batches.size(); }
  InfoAction get_info_action(int32_t key_index) const {
    return find_info_action(info_actions, key_index);
  }
};

/// Whether the query asks for a GT that some records of the batch may have only as LGT.
bool converts_local_genotypes(const proto::Manifest& manifest, const ViewOptions& options);

/// `snapshot` is that of a request that `options` configured. `sample_names` is the output order,
/// or empty for the order of batch and input.
ViewPlan make_view_plan(const ScanSnapshot& snapshot, std::shared_ptr<const MatrixPlan> matrix,
                        const ViewOptions& options, const std::vector<std::string>& sample_names);

}  // namespace fidelis
