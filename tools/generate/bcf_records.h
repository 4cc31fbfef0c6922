#pragma once

#include <span>
#include <string>

#include "base/bytes.h"
#include "tools/cohort/cohort.h"

namespace fidelis::bench {

/// Returns the VCF header of a batch.
std::string format_header(const Cohort& cohort, std::span<const uint32_t> sample_indexes);

/// Reduces a batch to one sample, as `fidelis view -s` does: with AC, AN and AF of that sample.
struct SampleView {
  /// In the batch.
  uint32_t sample_index = 0;
  bool is_non_reference_only = false;
};

/// Returns the batch's uncompressed BCF records of the sites [`first_site`, `end_site`).
Bytes generate_records(const Cohort& cohort, uint32_t batch_index,
                       std::span<const uint32_t> sample_indexes, uint32_t first_site,
                       uint32_t end_site, std::optional<SampleView> view);

}  // namespace fidelis::bench
