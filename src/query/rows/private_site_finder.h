#pragma once

#include <map>

#include "matrix/private_records.h"
#include "query/exec/pipeline/row_queue.h"
#include "query/rows/usage_reader.h"

namespace fidelis {

/// A record of PrivateCandidates.
struct PrivateCandidate {
  uint64_t site_key = 0;
  /// An erasure has marked it as private. A recovery may have undone that withdrawal.
  bool is_marked = false;
};

bool has_private_mark(const ScanBatch& batch, const SiteBlock& sites, uint32_t site_index);

/// Appends the keys of those of `records` whose row no remaining sample of `batch` needs. Blocks.
/// Errors: those of UsageReader::read_usage().
Status search_private_records(UsageReader& reader, const ScanBatch& batch,
                              const CarrierFields& fields,
                              std::span<const PrivateCandidate> records,
                              std::vector<uint64_t>& private_keys,
                              bool tolerates_withdrawals = true);

/// Finds a scan's private records: by the marks of an erasure, and until then by
/// ScanBatch::private_site_keys, or by Usage tasks on the remaining samples. Thread-safe.
class PrivateSiteFinder {
 public:
  /// `reader` may be null unless a batch has `needs_carrier_search`. Both must outlive the object.
  PrivateSiteFinder(const ScanSnapshot& snapshot, UsageReader* reader);

  /// False if `slices` has a site that neither this class nor a FieldRedactor can omit.
  bool may_omit_all_sites(const BlockSlices& slices) const;

  /// Sets BlockSlices::private_sites. Blocks. Errors: those of UsageReader::read_usage().
  Status find_sites(BlockSlices& slices) const;

 private:
  /// Returns the ascending keys of the private records.
  Result<std::vector<uint64_t>> search_carriers(size_t batch_index,
                                                std::span<const RowSlice> slices) const;

  const ScanSnapshot& snapshot_;
  UsageReader* const reader_;
  /// By index, for the batches with `needs_carrier_search`.
  std::map<size_t, PrivateCandidates> candidates_;
};

}  // namespace fidelis
