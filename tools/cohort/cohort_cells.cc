// The cells of a Cohort: genotypes, simulated reads and imputed dosages.
#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/byte_io.h"
#include "tools/cohort/cohort.h"
#include "tools/cohort/random_stream.h"

namespace fidelis::bench {
namespace {

/// Sites between two recombinations of a haplotype.
constexpr uint32_t kLinkageBlockSites = 1024;
/// Bases over which a sample's depth is correlated: about one read.
constexpr int64_t kReadLength = 128;
constexpr int kMaxDepth = 120;
constexpr int8_t kMissingInt8 = INT8_MIN;
constexpr int16_t kMissingInt16 = INT16_MIN;

struct Call {
  uint64_t sample_seed;
  /// Independent random bits of this cell.
  uint64_t bits;
  std::array<uint8_t, 2> alleles;
  bool may_be_missing = true;
};

uint8_t find_allele(const Site& site, uint64_t haplotype_seed) {
  const uint64_t block = (site.index + haplotype_seed % kLinkageBlockSites) / kLinkageBlockSites;
  const auto rank = static_cast<uint32_t>(mix_bits(haplotype_seed + block));
  for (size_t index = 0; index + 1 < site.alleles.size(); ++index) {
    if (rank - site.rank_starts[index] < site.rank_widths[index]) return index + 1;
  }
  return 0;
}

Call make_call(const Site& site, uint64_t cohort_seed, uint32_t sample_index) {
  const uint64_t sample_seed = mix_bits(~cohort_seed * 0x9e3779b97f4a7c15ULL + sample_index);
  Call call{sample_seed,
            mix_bits(sample_seed ^ site.seed),
            {find_allele(site, sample_seed), find_allele(site, std::rotl(sample_seed, 32))}};
  for (size_t index = 0; index + 1 < site.alleles.size(); ++index) {
    const std::optional<uint64_t>& haplotype = site.carrier_haplotypes[index];
    if (!haplotype || *haplotype / 2 != sample_index) continue;
    call.alleles[*haplotype % 2] = index + 1;
    call.may_be_missing = false;
  }
  return call;
}

/// Writes the cells of GT:AD:DP:GQ:PL as a joint caller does at about 30x coverage.
class ReadSimulator {
 public:
  ReadSimulator(const Site& site, std::vector<FieldRow>& rows)
      : rows_(rows),
        allele_count_(site.alleles.size()),
        knot_((int64_t{site.contig_index} << 32) + site.position / kReadLength),
        knot_weight_(static_cast<float>(site.position % kReadLength) / kReadLength),
        site_depth_(30 * (1 + 0.15F * interpolate_noise(0)) *
                    (1 + 0.04F * convert_to_normal(site.seed))),
        base_quality_(33 + 2.5F * convert_to_normal(site.seed >> 32)),
        missing_threshold_(site.seed % 16 == 0 ? 3000 : 130) {}

  bool is_missing(const Call& call) const {
    return call.may_be_missing && (call.bits & 0xffff) < missing_threshold_;
  }

  void write_reads(const Call& call, size_t output_index) {
    uint8_t* const depths = &rows_[1].values[output_index * allele_count_];
    const size_t genotype_count = rows_[4].shape.value_count;
    uint8_t* const likelihoods = &rows_[4].values[output_index * genotype_count * 2];
    std::fill_n(depths, allele_count_, 0);
    if (is_missing(call)) {
      rows_[2].values[output_index] = 0;
      rows_[3].values[output_index] = kMissingInt8;
      for (size_t index = 0; index < genotype_count; ++index) {
        store_unaligned<int16_t>(likelihoods + 2 * index, kMissingInt16 + (index > 0));
      }
      return;
    }
    const int depth = draw_depth(call);
    const uint64_t bits = mix_bits(call.bits);
    split_reads(call, depth, bits, depths);
    rows_[2].values[output_index] = depth + ((call.bits >> 16 & 0xff) < 10);
    rows_[3].values[output_index] = write_likelihoods(call, depth, depths, bits, likelihoods);
  }

 private:
  float interpolate_noise(uint64_t seed) const {
    return convert_to_normal(mix_bits(seed + knot_)) * (1 - knot_weight_) +
           convert_to_normal(mix_bits(seed + knot_ + 1)) * knot_weight_;
  }

  int draw_depth(const Call& call) const {
    const float mean = site_depth_ * (1 + 0.18F * convert_to_normal(call.sample_seed >> 16));
    const float noise =
        interpolate_noise(call.sample_seed) + 0.35F * convert_to_normal(call.bits >> 32);
    return std::clamp(static_cast<int>(mean + std::sqrt(std::max(mean, 1.0F)) * noise), 1,
                      kMaxDepth);
  }

  void split_reads(const Call& call, int depth, uint64_t bits, uint8_t* depths) const {
    const auto [first, second] = call.alleles;
    const int second_depth = std::clamp(
        static_cast<int>(
            0.5F * (depth + 1 + std::sqrt(static_cast<float>(depth)) * convert_to_normal(bits))),
        0, depth);
    const bool has_error_read = first == second && (call.bits >> 24 & 0xff) < 8;
    depths[first] += first == second ? depth - has_error_read : depth - second_depth;
    depths[first == second ? first == 0 : second] +=
        first == second ? has_error_read : second_depth;
  }

  /// Returns GQ.
  int write_likelihoods(const Call& call, int depth, const uint8_t* depths, uint64_t bits,
                        uint8_t* likelihoods) const {
    const size_t low = std::min(call.alleles[0], call.alleles[1]);
    const size_t high = std::max(call.alleles[0], call.alleles[1]);
    // Reads that inform the likelihoods but are not counted in AD.
    const int extra_reads = std::countr_zero(bits >> 32 | 0x10);
    const float quality = base_quality_ + 1.5F * convert_to_normal(call.sample_seed >> 24);
    int quality_score = 99;
    for (size_t second = 0; second < allele_count_; ++second) {
      for (size_t first = 0; first <= second; ++first, likelihoods += 2) {
        const int explained_reads = depths[first] + (first == second ? 0 : depths[second]);
        const int unexplained_reads = depth - explained_reads;
        float score = first != second && low == high ? 3.01F * (explained_reads + extra_reads) : 0;
        if (unexplained_reads > 0) {
          const float noise = convert_to_normal(mix_bits(bits + explained_reads));
          score += quality * unexplained_reads +
                   5 * std::sqrt(static_cast<float>(unexplained_reads)) * noise;
        }
        const bool is_called = first == low && second == high;
        const int likelihood = is_called ? 0 : std::max(static_cast<int>(score), 1);
        if (!is_called) quality_score = std::min(quality_score, likelihood);
        store_unaligned(likelihoods, static_cast<int16_t>(likelihood));
      }
    }
    return quality_score;
  }

  std::vector<FieldRow>& rows_;
  const size_t allele_count_;
  const int64_t knot_;
  const float knot_weight_;
  const float site_depth_;
  const float base_quality_;
  const uint32_t missing_threshold_;
};

/// Writes DS with three decimals: exact for most calls, and uncertain more often at common sites.
void write_dosages(const Site& site, const Call& call, uint8_t* output) {
  for (size_t allele = 1; allele < site.alleles.size(); ++allele, output += sizeof(float)) {
    const int copies = (call.alleles[0] == allele) + (call.alleles[1] == allele);
    const uint64_t bits = mix_bits(call.bits + allele);
    const uint32_t threshold = copies > 0 ? 0x90000000 : site.rank_widths[allele - 1] + 0x04000000;
    const int error = static_cast<uint32_t>(bits) < threshold
                          ? (1 + (bits >> 32 & 0x1ff) % 400) >> (bits >> 61)
                          : 0;
    const int thousandths = 1000 * copies + (copies == 0 ? error : -error);
    store_unaligned(output, static_cast<float>(thousandths / 1000.0));
  }
}

std::vector<FieldShape> get_shapes(Profile profile, uint32_t allele_count) {
  constexpr FieldShape kGenotype{ValueType::kInt8, 2};
  constexpr FieldShape kScalar{ValueType::kInt8, 1};
  if (profile == Profile::kGenotypes) return {kGenotype};
  if (profile == Profile::kDosages) return {kGenotype, {ValueType::kFloat, allele_count - 1}};
  return {kGenotype,
          {ValueType::kInt8, allele_count},
          kScalar,
          kScalar,
          {ValueType::kInt16, allele_count * (allele_count + 1) / 2}};
}

}  // namespace

void Cohort::generate_rows(const Site& site, std::span<const uint32_t> sample_indexes,
                           bool genotypes_only, std::vector<FieldRow>& rows) const {
  const Profile profile = genotypes_only ? Profile::kGenotypes : options_.profile;
  const std::vector<FieldShape> shapes = get_shapes(profile, site.alleles.size());
  rows.resize(shapes.size());
  for (size_t field = 0; field < shapes.size(); ++field) {
    rows[field].shape = shapes[field];
    rows[field].values.resize(shapes[field].get_cell_size() * sample_indexes.size());
  }
  ReadSimulator reads(site, rows);
  const bool is_phased = options_.profile != Profile::kAllFields;
  for (size_t index = 0; index < sample_indexes.size(); ++index) {
    Call call = make_call(site, options_.seed, sample_indexes[index]);
    if (!is_phased && call.alleles[0] > call.alleles[1])
      std::swap(call.alleles[0], call.alleles[1]);
    const bool is_missing = !is_phased && reads.is_missing(call);
    rows[0].values[2 * index] = is_missing ? 0 : (call.alleles[0] + 1) << 1;
    rows[0].values[2 * index + 1] = is_missing ? 0 : (call.alleles[1] + 1) << 1 | is_phased;
    if (profile == Profile::kAllFields) reads.write_reads(call, index);
    if (profile == Profile::kDosages) {
      write_dosages(site, call, &rows[1].values[index * shapes[1].get_cell_size()]);
    }
  }
}

}  // namespace fidelis::bench
