#pragma once

#include <deque>

#include "executor/scan_snapshot.h"
#include "model/region_set.h"
#include "query/count/allele_count.h"
#include "query/scan/row_block.h"

namespace fidelis {

/// `position` and `end` are the record's.
NormalizedAllele normalize_allele(int64_t position, int64_t end, std::string_view reference,
                                  std::string_view alternate, std::string_view sv_lengths);

/// Sums the counts of records by normalized allele, across rows and batches. An allele that one
/// batch lists twice stays two results, since its samples must not count twice; such duplicates
/// pair up between batches in input order. Not thread-safe.
class AlleleMerger {
 public:
  /// Alleles that lie outside `regions` once normalized are dropped, since other records of them
  /// may not have been scanned. Both arguments must outlive the merger.
  AlleleMerger(const ScanSnapshot& snapshot, const std::optional<RegionSet>& regions);

  /// Takes consecutive blocks and the result of NodeCounter::count_blocks() for them. Appends the
  /// alleles that no later block can add to, in position order.
  void add_blocks(std::span<const RowBlock> blocks, std::span<const GenotypeCounts> counts,
                  std::vector<AlleleCount>& output);
  /// Appends the remaining alleles.
  void flush_alleles(std::vector<AlleleCount>& output);

 private:
  struct ListingBatch {
    size_t batch_index;
    size_t carrier_count;
  };
  struct PendingAllele {
    AlleleCount count;
    /// Ascending.
    std::vector<ListingBatch> batches;
  };

  void flush_before(int64_t position, std::vector<AlleleCount>& output);
  void add_site(size_t batch_index, const SiteBlock& sites, uint32_t site_index,
                const GenotypeCounts& counts, uint32_t count_index);
  PendingAllele& find_or_add_allele(NormalizedAllele allele, size_t batch_index);
  void add_batch(PendingAllele& pending, size_t batch_index,
                 std::span<const uint32_t> carriers) const;

  const ScanSnapshot& snapshot_;
  const std::optional<RegionSet>& regions_;
  uint32_t sample_count_ = 0;
  std::string_view contig_;
  std::span<const PositionRange> contig_regions_;
  /// Ascending by position. Trimming only moves an allele forwards.
  std::deque<PendingAllele> pending_alleles_;
};

}  // namespace fidelis
