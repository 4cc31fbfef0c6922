#include "tools/cohort/cohort.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <bit>
#include <cmath>

#include "base/random.h"
#include "tools/cohort/random_stream.h"

namespace fidelis::bench {
namespace {

/// GRCh38 chr1 to chr22.
constexpr int64_t kContigLengths[] = {
    248956422, 242193529, 198295559, 190214555, 181538259, 170805979, 159345973, 145138636,
    138394717, 133797422, 135086622, 133275309, 114364328, 107043718, 101991189, 90338345,
    83257441,  80373285,  58617616,  64444167,  46709983,  50818468};
constexpr uint32_t kContigCount = std::size(kContigLengths);
constexpr uint32_t kMaxGeneCount = 3000;
constexpr double kRankCount = 0x1p32;

char get_reference_base(uint32_t contig_index, int64_t position) {
  return "ACGT"[mix_bits(position * kContigCount + contig_index) & 3];
}

std::vector<std::string> draw_alleles(const Site& site, RandomStream& random) {
  const char base = get_reference_base(site.contig_index, site.position);
  std::vector<std::string> alleles = {std::string(1, base)};
  const double kind = random.draw_uniform();
  if (kind < 0.08) {
    alleles.push_back(alleles[0]);
    const auto length = 1 + static_cast<int64_t>(8 * std::pow(random.draw_uniform(), 3));
    for (int64_t offset = 1; offset <= length; ++offset) {
      alleles[kind < 0.045 ? 0 : 1] +=
          get_reference_base(site.contig_index, site.position + offset);
    }
    return alleles;
  }
  std::string others = "ACGT";
  others.erase(others.find(base), 1);
  const size_t first_other = random.draw_below(3);
  const size_t alternate_count = kind < 0.085 ? 3 : kind < 0.13 ? 2 : 1;
  for (size_t index = 0; index < alternate_count; ++index) {
    alleles.emplace_back(1, others[(first_other + index) % 3]);
  }
  return alleles;
}

}  // namespace

void add_cohort_options(CLI::App& application, CohortOptions& options) {
  application.add_option("--seed", options.seed, "Seed of the cohort")->capture_default_str();
  application.add_option("--samples", options.samples_per_batch, "Samples per batch")
      ->capture_default_str();
  application.add_option("--sites", options.site_count, "Distinct sites; a batch lists about 90%")
      ->capture_default_str();
  application.add_option("--genes", options.gene_count, "Windows of 200 kb that hold the sites");
  const std::map<std::string, Profile> profiles = {
      {"all", Profile::kAllFields}, {"gt", Profile::kGenotypes}, {"dosage", Profile::kDosages}};
  application
      .add_option_function<std::string>(
          "--profile",
          [&options, profiles](const std::string& name) { options.profile = profiles.at(name); },
          "all (GT:AD:DP:GQ:PL), gt (phased GT) or dosage (GT:DS)")
      ->check(CLI::IsMember(profiles));
}

Result<Cohort> Cohort::create_cohort(const CohortOptions& options) {
  const uint32_t gene_count = options.gene_count > 0
                                  ? options.gene_count
                                  : std::clamp(options.site_count / 4000, 1U, kMaxGeneCount);
  if (options.samples_per_batch == 0 || gene_count > std::min(kMaxGeneCount, options.site_count) ||
      options.site_count / gene_count >= Gene::kLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected at least 1 sample, at most {} genes and 1 to {} sites per gene: "
                      "samples={} genes={} sites={}",
                      kMaxGeneCount, Gene::kLength - 1, options.samples_per_batch, gene_count,
                      options.site_count);
  }
  std::vector<Gene> genes;
  for (uint32_t index = 0; index < gene_count; ++index) {
    genes.push_back(
        {(16 + index) % kContigCount, 43'000'000 - 300'000 * int64_t{index / kContigCount}});
  }
  std::ranges::sort(genes, {},
                    [](const Gene& gene) { return std::pair(gene.contig_index, gene.start); });
  for (uint64_t index = 0; index < gene_count; ++index) {
    genes[index].first_site_index = index * options.site_count / gene_count;
    genes[index].site_count =
        (index + 1) * options.site_count / gene_count - genes[index].first_site_index;
  }
  return Cohort(options, std::move(genes));
}

std::string Cohort::get_contig_name(uint32_t contig_index) {
  return fmt::format("chr{}", contig_index + 1);
}

std::span<const int64_t> Cohort::get_contig_lengths() { return kContigLengths; }

std::string Cohort::get_sample_name(uint32_t sample_index) {
  return fmt::format("S{:07}", sample_index);
}

std::vector<std::string> Cohort::get_field_names() const {
  if (options_.profile == Profile::kAllFields) return {"GT", "AD", "DP", "GQ", "PL"};
  if (options_.profile == Profile::kDosages) return {"GT", "DS"};
  return {"GT"};
}

Site Cohort::make_site(uint32_t site_index) const {
  const Gene& gene =
      *std::prev(std::ranges::upper_bound(genes_, site_index, {}, &Gene::first_site_index));
  Site site{.index = site_index,
            .contig_index = gene.contig_index,
            .seed = mix_bits(mix_bits(options_.seed) + site_index)};
  RandomStream random(site.seed);
  const int64_t rank = site_index - gene.first_site_index;
  site.position = gene.start + rank * Gene::kLength / gene.site_count +
                  static_cast<int64_t>(random.draw_below(Gene::kLength / gene.site_count));
  site.alleles = draw_alleles(site, random);

  // From 50% down to one copy per batch, with the excess of rare alleles of a growing population.
  const double log_range = std::log(std::max<double>(options_.samples_per_batch, 2));
  for (size_t index = 0; index + 1 < site.alleles.size(); ++index) {
    const double frequency = 0.5 * std::exp(-log_range * std::pow(random.draw_uniform(), 0.45));
    const auto width = static_cast<uint32_t>(frequency * kRankCount);
    // Aligned intervals nest like the clades of a genealogy, which links neighbouring sites.
    site.rank_starts[index] =
        static_cast<uint32_t>(random.draw_bits()) & (0 - std::bit_floor(width));
    site.rank_widths[index] = width;
  }
  return site;
}

bool Cohort::is_site_listed(const Site& site, uint32_t batch_index) const {
  const double expected_copies =
      2.0 * options_.samples_per_batch * site.rank_widths[0] / kRankCount;
  return RandomStream(~site.seed + batch_index).draw_uniform() >= std::exp(-expected_copies);
}

}  // namespace fidelis::bench
