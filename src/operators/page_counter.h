#pragma once

#include <vector>

#include "codec/sparse/counts_page.h"
#include "matrix/derivation.h"
#include "operators/genotype_counts.h"

namespace fidelis {

bool is_mask_in_grid(const CallMask& mask, const MaskGrid& grid);

/// Whether the tally of `derivation` follows from the histogram of one record. Otherwise it depends
/// on which sample has which call.
bool is_derivable_from_histogram(const Derivation& derivation);

/// Computes from a counts page what Counts tasks return for all of its samples. Not thread-safe.
class PageCounter {
 public:
  /// `page` must outlive the counter. It has histograms, and its grid has `fields.mask`.
  PageCounter(const CountsPage& page, const CallFields& fields);

  /// Adds the page's site `site_index` to site `output_index` of `counts`, without carriers.
  void add_site(uint32_t site_index, uint32_t output_index, GenotypeCounts& counts);

  /// `derivation` satisfies is_derivable_from_histogram(), and its evidence is the page's site
  /// `site_index`. `sample_count` leaves out the erased samples, which have no call.
  SiteTally tally_derivation(const Derivation& derivation, uint32_t site_index,
                             uint32_t sample_count);

 private:
  /// A genotype is the `alleles` of a class.
  struct ClassRule {
    /// Of the first class with the same genotype.
    uint32_t genotype_index = 0;
    bool is_masked = false;
    bool is_masked_as_evidence = false;
    bool is_masked_as_monomorphic_evidence = false;
  };
  struct GenotypeCalls {
    uint32_t genotype_index = 0;
    bool is_masked = false;
    uint32_t call_count = 0;
  };

  /// Sets `site_calls_`.
  void sum_classes(uint32_t site_index, bool ClassRule::* is_masked);

  const CountsPage& page_;
  std::vector<ClassRule> rules_;
  std::vector<GenotypeCalls> site_calls_;
  /// By genotype index and then `is_masked`; zero between calls.
  std::vector<uint32_t> sums_;
};

}  // namespace fidelis
