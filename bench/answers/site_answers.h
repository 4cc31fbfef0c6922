#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "tools/cohort/cohort.h"

namespace fidelis::bench {

/// The thresholds of the masked and the rare forms.
inline constexpr int kMinQuality = 20;
inline constexpr int kMinDepth = 10;
inline constexpr double kMaxFrequency = 0.01;

struct FieldChecksums {
  uint64_t genotypes = 0;
  uint64_t all_fields = 0;

  void add_hash(size_t field_index, uint64_t hash) {
    if (field_index == 0) genotypes += hash;
    all_fields += hash;
  }
};

/// One site's part of the checksum of each query that selects it.
struct SiteAnswers {
  /// By "gt" and "all" for a scan, "bcf", and sparse forms such as "calls/masked-rare".
  std::map<std::string, uint64_t> forms;
  /// For a scan of all fields of one batch.
  std::vector<uint64_t> batches;
  /// For a scan that names samples. Element i is sample i * sample_stride.
  std::vector<FieldChecksums> samples;
  uint64_t cell_count = 0;
  /// Of the allele indexes and all other values that are not missing.
  uint64_t value_sum = 0;
};

/// A model of docs/reference/matrix.md for the generator's batches with `--unlisted reference`. It
/// shares no code with the queries. Thread-safe.
class MatrixModel {
 public:
  MatrixModel(const Cohort& cohort, uint32_t batch_count, uint32_t sample_stride);

  SiteAnswers compute_answers(const Site& site) const;

 private:
  struct BatchRecord;
  struct BatchSite;

  std::optional<BatchRecord> make_record(const Site& site, uint32_t batch_index) const;
  std::vector<BatchSite> make_batch_sites(const Site& site) const;
  void add_stored_cells(const std::vector<BatchSite>& batches, SiteAnswers& answers) const;
  void add_rows(const std::vector<BatchSite>& batches, SiteAnswers& answers) const;
  void add_allele(const Site& site, const std::string& alternate,
                  const std::vector<BatchSite>& batches, bool is_masked,
                  SiteAnswers& answers) const;

  const Cohort& cohort_;
  const uint32_t batch_count_;
  const uint32_t samples_per_batch_;
  const uint32_t sample_stride_;
  std::vector<std::string> sample_names_;
};

}  // namespace fidelis::bench
