#pragma once

#include <fmt/format.h>

#include <array>
#include <bit>
#include <vector>

#include "base/random.h"
#include "codec/site_block.h"
#include "codec/typed_value.h"

namespace fidelis {

/// Draws from mix_bits(), so that the golden file does not depend on the standard library.
class SiteGenerator {
 public:
  explicit SiteGenerator(uint64_t seed) : state_(seed << 32) {}

  SiteBlock generate_page(uint32_t contig_index, uint32_t site_count) {
    SiteBlock sites{.contig_index = contig_index};
    int64_t position = static_cast<int64_t>(draw_below(3)) - 1;
    for (uint32_t site = 0; site < site_count; ++site) {
      sites.positions.push_back(position);
      position += static_cast<int64_t>(draw_below(draw_below(50) == 0 ? 1000000 : 40));
      append_variant(sites);
      append_info(sites);
    }
    return sites;
  }

  /// The keys have one order, and QUAL and most floats are short decimals, as from a variant
  /// caller.
  SiteBlock generate_caller_page(uint32_t contig_index, uint32_t site_count) {
    SiteBlock sites = generate_page(contig_index, site_count);
    sites.info = {};
    for (uint32_t site = 0; site < site_count; ++site) {
      sites.quality_bits[site] = draw_float(100);
      sites.info.pair_counts.push_back(0);
      for (const int32_t key : kCallerKeys) {
        if (key >= 9 && draw_below(key) > 6) continue;
        ++sites.info.pair_counts.back();
        append_typed_integer(sites.info.pairs.bytes, key);
        append_caller_value(sites.info.pairs.bytes, key, site, sites.allele_counts[site]);
      }
      sites.info.pairs.finish_value();
    }
    return sites;
  }

  /// 3 and 35 share a key column. Those from 9 on are optional.
  static constexpr std::array<int32_t, 9> kCallerKeys = {2, 3, 5, 4, 9, 35, 10, 12, 200};

 private:
  uint32_t draw_below(uint32_t limit) { return mix_bits(++state_) % limit; }

  uint32_t draw_float(double scale) {
    constexpr std::array<uint32_t, 4> kSpecialBits = {0x7f800001, 0x80000000, 0x7f800000, 1};
    if (draw_below(40) == 0) return kSpecialBits[draw_below(kSpecialBits.size())];
    const double mantissa = draw_below(9000) - 4000.0;
    return std::bit_cast<uint32_t>(
        static_cast<float>(mantissa / (draw_below(50) == 0 ? 1e7 : scale)));
  }

  void append_caller_value(Bytes& bytes, int32_t key, uint32_t site, uint32_t allele_count) {
    if (key == 2) {
      append_type_descriptor(bytes, {ValueType::kInt16, allele_count});
      for (uint32_t index = 0; index < allele_count; ++index)
        append_fixed(bytes, static_cast<int16_t>(draw_below(3) == 0 ? draw_below(1 << 16) : 1));
    } else if (key == 3 || key == 9) {
      append_type_descriptor(bytes, {ValueType::kFloat, 1});
      append_fixed(bytes, draw_float(1000));
    } else if (key == 4) {
      append_typed_integer(bytes, static_cast<int32_t>((site * 1000) + draw_below(9)));
    } else if (key == 5 || key == 35) {
      append_typed_integer(bytes, 2000 - static_cast<int32_t>(draw_below(1 + draw_below(9))));
    } else if (key == 10) {
      append_type_descriptor(bytes, {});
    } else {
      const std::string text =
          key == 12 ? fmt::format("gene{:03}", draw_below(150)) : std::string(draw_below(300), 'x');
      append_typed_string(bytes, view_as_bytes(text));
    }
  }

  void append_variant(SiteBlock& sites) {
    const uint32_t allele_count = 1 + draw_below(3);
    sites.allele_counts.push_back(allele_count);
    sites.reference_lengths.push_back(draw_below(20) == 0 ? draw_below(3000000) : 1);
    for (uint32_t index = 0; index < allele_count; ++index) {
      const std::string allele(draw_below(10) == 0 ? 1 + draw_below(40) : 1, "ACGT"[draw_below(4)]);
      append_typed_string(sites.alleles.bytes, view_as_bytes(allele));
    }
    sites.alleles.finish_value();
    const std::string id = draw_below(2) == 0 ? "" : fmt::format("rs{}", draw_below(100000000));
    append_typed_string(sites.ids.bytes, view_as_bytes(id));
    sites.ids.finish_value();
    sites.quality_bits.push_back(draw_below(UINT32_MAX));
    sites.filters.append_value(draw_below(5) == 0 ? Bytes{0x21, 3, 4} : Bytes{0x11, 0});
    RecordFormat format = {{0, {ValueType::kInt8, 2}},
                           {300, {ValueType::kInt16, allele_count * 9}}};
    format.resize(draw_below(3));
    sites.format_indexes.push_back(sites.add_format(format));
  }

  void append_info(SiteBlock& sites) {
    const uint32_t pair_count = draw_below(4);
    for (uint32_t index = 0; index < pair_count; ++index) {
      const uint32_t key = draw_below(4) * 100;
      Bytes& bytes = sites.info.pairs.bytes;
      append_typed_integer(bytes, static_cast<int32_t>(key));
      if (key == 0) append_type_descriptor(bytes, {});
      if (key == 100) append_typed_integer(bytes, static_cast<int32_t>(draw_below(300)));
      if (key == 200) append_typed_string(bytes, view_as_bytes(std::string(draw_below(60), 'x')));
      if (key != 300) continue;
      append_type_descriptor(bytes, {ValueType::kFloat, 1});
      append_fixed(bytes, draw_below(UINT32_MAX));
    }
    sites.info.pair_counts.push_back(pair_count);
    sites.info.pairs.finish_value();
    const bool is_structural = draw_below(30) == 0;
    sites.sv_lengths.append_value(is_structural ? Bytes{9, 0, 0, 0} : Bytes());
    sites.structural_info.pair_counts.push_back(is_structural ? 1 : 0);
    sites.structural_info.pairs.append_value(is_structural ? Bytes{0x11, 7, 0x11, 9} : Bytes());
  }

  uint64_t state_;
};

inline std::vector<SiteBlock> generate_pages(uint64_t seed,
                                             const std::vector<uint32_t>& site_counts) {
  SiteGenerator generator(seed);
  std::vector<SiteBlock> pages;
  pages.reserve(site_counts.size());
  for (const uint32_t count : site_counts) {
    pages.push_back(generator.generate_page(static_cast<uint32_t>(pages.size()), count));
  }
  return pages;
}

/// As generate_pages(), and then a caller's page for each of `site_counts`.
inline std::vector<SiteBlock> generate_mixed_pages(uint64_t seed,
                                                   const std::vector<uint32_t>& site_counts) {
  std::vector<SiteBlock> pages = generate_pages(seed, site_counts);
  SiteGenerator generator(seed + 1000);
  for (const uint32_t count : site_counts)
    pages.push_back(generator.generate_caller_page(static_cast<uint32_t>(pages.size()), count));
  return pages;
}

}  // namespace fidelis
