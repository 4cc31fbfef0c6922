#pragma once

#include <optional>
#include <string>
#include <vector>

#include "executor/scan_snapshot.h"
#include "operators/genotype_counts.h"
#include "query/selection/selection.h"

/// The groups of `fidelis count --groups`. A sample may be in several.
namespace fidelis {

/// Makes `request`, which is that of `selection`, select the samples of `groups`, if present. The
/// selection's samples narrow those.
/// Errors: kInvalidArgument for a selected sample without a group; those of
/// remove_unknown_samples().
Status select_grouped_samples(Session& session, const Selection& selection,
                              const SampleList* groups, ScanRequest& request);

struct CountedGroups {
  /// In the order of their first rows.
  std::vector<std::string> names;
  /// By batch, the subset of each group that it has, as indexes into ScanBatch::sample_indexes.
  std::vector<SampleSubsets> batches;
  /// Parallel to `batches`: the ascending indexes into `names`.
  std::vector<std::vector<uint32_t>> group_indexes;

  /// Returns the index into batches[batch_index], unless the batch has no sample of the group.
  std::optional<size_t> find_subset_index(size_t batch_index, size_t group_index) const;
  uint64_t count_subsets() const;
};

/// `snapshot` has its sample names, unless `groups` is null.
/// Errors: kInvalidArgument for more than kMaxGroupCount groups.
Result<CountedGroups> locate_groups(const ScanSnapshot& snapshot, const SampleList* groups);

/// Returns the peak memory of `table`, and of locate_groups() with the result `groups`.
uint64_t measure_groups(const SampleList& table, const CountedGroups& groups);

/// The groups that have a sample in one tile.
struct TileGroups {
  /// Into the batch's subsets.
  std::vector<uint32_t> group_indexes;
  /// For each, the number of its samples in the batch's earlier tiles.
  std::vector<uint32_t> preceding_sample_counts;
  /// Indexes among the tile's selected samples.
  SampleSubsets samples;
};

/// The tile has `sample_count` of the batch's selected samples, from `first_sample_index` on.
TileGroups slice_groups(const SampleSubsets& batch_groups, uint32_t first_sample_index,
                        uint32_t sample_count);

}  // namespace fidelis
