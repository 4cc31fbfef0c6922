#include "tools/cohort/cohort.h"

#include <fmt/format.h>
#include <openssl/sha.h>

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
/// This many genes lie at and before kFirstGeneStart, and any further ones after it.
constexpr uint32_t kSpacedGeneCount = 3000;
constexpr int64_t kFirstGeneStart = 43'000'000;
constexpr uint32_t kMaxGeneSiteCount = Gene::kLength - 1;
constexpr double kRankCount = 0x1p32;
/// The BCF writer and the expected answers rely on this.
constexpr int64_t kMaxIndelLength = 9;

char get_reference_base(uint32_t contig_index, int64_t position) {
  return "ACGT"[mix_bits(position * kContigCount + contig_index) & 3];
}

std::vector<std::string> draw_alleles(const Site& site, bool is_realistic, RandomStream& random) {
  const char base = get_reference_base(site.contig_index, site.position);
  std::vector<std::string> alleles = {std::string(1, base)};
  const double kind = random.draw_uniform();
  if (kind < 0.08) {
    auto length = 1 + static_cast<int64_t>(8 * std::pow(random.draw_uniform(), 3));
    // An indel that ends with its padding base is not left-aligned.
    while (get_reference_base(site.contig_index, site.position + length) == base) ++length;
    if (length <= kMaxIndelLength) {
      alleles.push_back(alleles[0]);
      for (int64_t offset = 1; offset <= length; ++offset) {
        alleles[kind < 0.045 ? 0 : 1] +=
            get_reference_base(site.contig_index, site.position + offset);
      }
      return alleles;
    }
  }
  std::string others = "ACGT";
  others.erase(others.find(base), 1);
  const size_t first_other = random.draw_below(3);
  const size_t alternate_count =
      1 + (kind < (is_realistic ? 0.25 : 0.13)) + (kind < (is_realistic ? 0.10 : 0.085));
  for (size_t index = 0; index < alternate_count; ++index) {
    alleles.emplace_back(1, others[(first_other + index) % 3]);
  }
  return alleles;
}

double draw_frequency(const CohortOptions& options, RandomStream& random) {
  if (!options.is_realistic) {
    // From 50% down to one copy per batch, with the excess of rare alleles of a growing population.
    const double log_range = std::log(std::max<double>(options.samples_per_batch, 2));
    return 0.5 * std::exp(-log_range * std::pow(random.draw_uniform(), 0.45));
  }
  constexpr double kCommonAlleleShare = 0.03;
  if (random.draw_uniform() < kCommonAlleleShare)
    return 0.5 * std::pow(0.002, random.draw_uniform());
  // A power law that starts at one copy in 25 batches.
  const double copies_per_batch = 0.04 * std::pow(1 - random.draw_uniform(), -1.25);
  return std::min(0.5, copies_per_batch / (2.0 * options.samples_per_batch));
}

/// Appends as many contigs as GRCh38 with decoys and HLA has beyond its autosomes, with invented
/// accessions and lengths.
void append_other_contigs(std::vector<Contig>& contigs) {
  contigs.insert(contigs.end(),
                 {{"chrX", 156040895}, {"chrY", 57227415}, {"chrM", 16569}, {"chrEBV", 171823}});
  const auto append_contigs = [&](uint32_t count, std::string_view name_format) {
    for (uint32_t index = 0; index < count; ++index) {
      contigs.push_back(
          {fmt::format(fmt::runtime(name_format), contigs.size(), 1 + index % kContigCount),
           static_cast<int64_t>(1000 + mix_bits(contigs.size()) % 200'000)});
    }
  };
  append_contigs(42, "chr{1}_KI27{0:04}v1_random");
  append_contigs(127, "chrUn_KI27{0:04}v1");
  append_contigs(261, "chr{1}_KI27{0:04}v1_alt");
  append_contigs(2385, "chrUn_JTFH0100{0:04}v1_decoy");
  append_contigs(525, "HLA-A*{1:02}:{0}:01");
}

/// Returns every possible gene, without sites. A cohort has a prefix of them.
std::vector<Gene> list_possible_genes() {
  std::vector<Gene> genes;
  for (uint32_t index = 0; index < kSpacedGeneCount; ++index) {
    genes.push_back(
        {(16 + index) % kContigCount, kFirstGeneStart - 300'000 * int64_t{index / kContigCount}});
  }
  // chr1 is the longest contig.
  for (int64_t start = kFirstGeneStart + Gene::kLength; start < kContigLengths[0];
       start += Gene::kLength) {
    for (uint32_t index = 0; index < kContigCount; ++index) {
      if (start + Gene::kLength < kContigLengths[index]) genes.push_back({index, start});
    }
  }
  return genes;
}

}  // namespace

void add_cohort_options(CLI::App& application, CohortOptions& options) {
  application.add_option("--seed", options.seed, "Seed of the cohort")->capture_default_str();
  application.add_option("--samples", options.samples_per_batch, "Samples per batch")
      ->capture_default_str();
  application
      .add_option("--sites", options.site_count,
                  "Distinct sites; by default a batch lists about 90%")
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
  application.add_flag("--realistic", options.is_realistic,
                       "Mostly rare alleles, a quarter of the sites per batch with its own ALT "
                       "lists, 15 INFO keys, 64-character sample names and 3,366 contigs");
}

Result<Cohort> Cohort::create_cohort(const CohortOptions& options) {
  std::vector<Gene> genes = list_possible_genes();
  const uint32_t gene_count =
      options.gene_count > 0 ? options.gene_count
                             : std::max(std::clamp(options.site_count / 4000, 1U, kSpacedGeneCount),
                                        (options.site_count / kMaxGeneSiteCount) + 1);
  if (options.samples_per_batch == 0 ||
      gene_count > std::min<size_t>(genes.size(), options.site_count) ||
      options.site_count / gene_count > kMaxGeneSiteCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected at least 1 sample, at most {} genes and 1 to {} sites per gene: "
                      "samples={} genes={} sites={}",
                      genes.size(), kMaxGeneSiteCount, options.samples_per_batch, gene_count,
                      options.site_count);
  }
  genes.resize(gene_count);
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

std::vector<Contig> Cohort::list_contigs() const {
  std::vector<Contig> contigs;
  for (const int64_t length : kContigLengths) {
    contigs.push_back({get_contig_name(contigs.size()), length});
  }
  if (options_.is_realistic) append_other_contigs(contigs);
  return contigs;
}

std::string Cohort::get_sample_name(uint32_t sample_index) const {
  if (!options_.is_realistic) return fmt::format("S{:07}", sample_index);
  const std::string number = std::to_string(sample_index);
  uint8_t digest[SHA256_DIGEST_LENGTH];
  SHA256(view_as_bytes(number).data(), number.size(), digest);
  return fmt::format("{:02x}", fmt::join(digest, ""));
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
  site.alleles = draw_alleles(site, options_.is_realistic, random);
  site.alternate_mask = (1U << (site.alleles.size() - 1)) - 1;
  for (size_t index = 0; index + 1 < site.alleles.size(); ++index) {
    const auto width = static_cast<uint32_t>(draw_frequency(options_, random) * kRankCount);
    // Aligned intervals nest like the clades of a genealogy, which links neighbouring sites.
    site.rank_starts[index] =
        static_cast<uint32_t>(random.draw_bits()) & (0 - std::bit_floor(width));
    site.rank_widths[index] = width;
  }
  return site;
}

std::optional<Site> Cohort::make_batch_site(const Site& site, uint32_t batch_index) const {
  const uint64_t haplotype_count = uint64_t{2} * options_.samples_per_batch;
  RandomStream random(~site.seed + batch_index);
  const auto draw_presence = [&](size_t alternate_index) {
    const double expected_copies =
        static_cast<double>(haplotype_count) * site.rank_widths[alternate_index] / kRankCount;
    return random.draw_uniform() >= std::exp(-expected_copies);
  };
  if (!options_.is_realistic) return draw_presence(0) ? std::optional(site) : std::nullopt;

  std::optional<Site> listed;
  const uint64_t first_carrier = random.draw_below(haplotype_count);
  for (size_t index = 0; index + 1 < site.alleles.size(); ++index) {
    if (!draw_presence(index)) continue;
    if (!listed) {
      listed = site;
      listed->alleles.resize(1);
      listed->alternate_mask = 0;
    }
    const size_t listed_index = listed->alleles.size() - 1;
    listed->alleles.push_back(site.alleles[index + 1]);
    listed->alternate_mask |= 1U << index;
    listed->rank_starts[listed_index] = site.rank_starts[index];
    listed->rank_widths[listed_index] = site.rank_widths[index];
    listed->carrier_haplotypes[listed_index] =
        batch_index * haplotype_count +
        (first_carrier + index * haplotype_count / (Site::kMaxAlleleCount - 1)) % haplotype_count;
  }
  return listed;
}

}  // namespace fidelis::bench
