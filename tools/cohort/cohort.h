#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "codec/cell_block.h"

namespace CLI {
class App;
}

namespace fidelis::bench {

enum class Profile : uint8_t { kAllFields, kGenotypes, kDosages };

struct CohortOptions {
  uint64_t seed = 1;
  uint32_t samples_per_batch = 1000;
  /// Distinct sites of all batches.
  uint32_t site_count = 10000;
  /// Zero for one gene per 4,000 sites up to 3,000 genes, and more only when those are full.
  uint32_t gene_count = 0;
  Profile profile = Profile::kAllFields;
  /// Resembles batches that were called separately: each lists only the alleles that it carries,
  /// and so about a quarter of the sites. Otherwise a batch lists about 90%, with all their
  /// alleles.
  bool is_realistic = false;
};

void add_cohort_options(CLI::App& application, CohortOptions& options);

/// A window of 200 kb. All sites lie in genes, and one gene is chr17:43000001-43200000.
struct Gene {
  static constexpr int64_t kLength = 200'000;

  uint32_t contig_index;
  /// Zero-based.
  int64_t start;
  uint32_t first_site_index;
  uint32_t site_count;
};

struct Contig {
  std::string name;
  int64_t length;
};

struct Site {
  static constexpr size_t kMaxAlleleCount = 4;

  uint32_t index;
  uint32_t contig_index;
  /// Zero-based.
  int64_t position;
  std::vector<std::string> alleles;
  /// Seeds everything that is random about the site.
  uint64_t seed;
  /// A haplotype carries ALT allele i + 1 when its rank lies in [starts[i], starts[i] + widths[i]).
  uint32_t rank_starts[kMaxAlleleCount - 1];
  uint32_t rank_widths[kMaxAlleleCount - 1];
  /// Bit i is set when `alleles` has the cohort's ALT allele i + 1.
  uint8_t alternate_mask = 0;
  /// In a realistic batch, haplotype 2 * sample_index + {0, 1} that carries ALT allele i + 1
  /// whatever its rank, and whose call is not missing.
  std::optional<uint64_t> carrier_haplotypes[kMaxAlleleCount - 1] = {};
};

/// One field of one site, in BCF's encoding.
struct FieldRow {
  FieldShape shape;
  Bytes values;
};

/// A synthetic cohort. Every cell is a pure function of the seed, the site and the sample, so any
/// answer of the store can be recomputed without the input files. Immutable.
class Cohort {
 public:
  static Result<Cohort> create_cohort(const CohortOptions& options);

  static std::string get_contig_name(uint32_t contig_index);
  /// Those of the header. Only the first 22 have sites.
  std::vector<Contig> list_contigs() const;
  /// Samples are numbered across the batches.
  std::string get_sample_name(uint32_t sample_index) const;

  const CohortOptions& get_options() const { return options_; }
  /// In genome order.
  const std::vector<Gene>& get_genes() const { return genes_; }
  std::vector<std::string> get_field_names() const;

  /// Site indexes ascend in genome order.
  Site make_site(uint32_t site_index) const;
  /// Returns `site` as the batch lists it, or nothing if it does not.
  std::optional<Site> make_batch_site(const Site& site, uint32_t batch_index) const;
  /// Fills one row per field of a batch's site. `genotypes_only` fills just the first, GT.
  void generate_rows(const Site& site, std::span<const uint32_t> sample_indexes,
                     bool genotypes_only, std::vector<FieldRow>& rows) const;

 private:
  Cohort(const CohortOptions& options, std::vector<Gene> genes)
      : options_(options), genes_(std::move(genes)) {}

  CohortOptions options_;
  std::vector<Gene> genes_;
};

}  // namespace fidelis::bench
