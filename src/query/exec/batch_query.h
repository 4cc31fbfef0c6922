#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "matrix/derivation.h"
#include "operators/tile_counts.h"

namespace fidelis {

/// Identifies a record within its batch.
constexpr uint64_t make_site_key(uint32_t site_group_index, uint32_t site_index) {
  return (uint64_t{site_group_index} << 32) | site_index;
}

struct CountedSite {
  uint64_t key = 0;
  uint16_t allele_count = 0;
};

/// What to count in the selected samples of one batch.
struct BatchQuery {
  /// Strictly ascending by key.
  std::vector<CountedSite> sites;
  /// Each has evidence, which is among `sites`.
  std::vector<Derivation> derivations;
  /// The records of their length ranges, which are among `sites` too.
  std::vector<Evidence> length_records;

  size_t find_site_index(uint64_t key, size_t likely_index = 0) const {
    if (likely_index < sites.size() && sites[likely_index].key == key) return likely_index;
    return std::ranges::lower_bound(sites, key, {}, &CountedSite::key) - sites.begin();
  }
};

/// Parallel to a BatchQuery. Carriers index ScanBatch::sample_indexes, in ascending order.
struct BatchCounts {
  GenotypeCounts sites;
  std::vector<SiteTally> derivations;
  /// The same for each subset of the batch, whose carriers index its own samples.
  std::vector<BatchCounts> groups;
};

/// Ascending sites of one site group.
struct GroupSites {
  uint32_t site_group_index = 0;
  std::vector<uint32_t> site_indexes;
  /// The sites are consecutive in a GenotypeCounts, from this index.
  uint32_t first_output_index = 0;
};

/// A part of a BatchQuery.
struct CountTask {
  std::vector<GroupSites> site_groups;
  /// The derivations whose evidence is among those sites, and the query's index of each.
  std::vector<Derivation> derivations;
  std::vector<uint32_t> derivation_indexes;
  std::vector<Evidence> length_records;

  /// Returns DerivationCounter::get_site_count() for the derivations.
  size_t count_evidence_sites() const;
  /// Adds one tally per derivation to `counts`.
  void add_tallies(std::span<const SiteTally> tallies, BatchCounts& counts) const;
};

struct CountTasks {
  /// Each has sites of one site group, so that the node of a tile can run it. Together they have
  /// all sites.
  std::vector<CountTask> tile_tasks;
  /// The derivations whose evidence is in several of those tasks or would make a request too large,
  /// with only that evidence.
  CountTask spanning_task;
};

/// Returns a CountTasks::spanning_task that has all `derivations`, which have no length range.
CountTask make_spanning_task(std::vector<Derivation> derivations);

CountTasks divide_query(const BatchQuery& query, const GroupTallyLimit& limit);

}  // namespace fidelis
