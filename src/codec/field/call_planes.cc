#include "codec/field/call_planes.h"

#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/call_planes.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/field/genotype_cells-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

struct CallLanes {
  uint8_t* states;
  uint8_t* low_alleles;
  uint8_t* high_alleles;
};

/// kIsPlain is GenotypeBits::is_plain(), under which no cell is haploid.
template <bool kIsPlain>
HWY_INLINE void store_calls(CellBytes alleles, ByteMask is_missing, ByteMask is_haploid,
                            CallLanes calls, size_t lane) {
  const ByteTag tag;
  ByteVector states = hn::Min(alleles.first | alleles.second, hn::Set(tag, kAlternateCall));
  if constexpr (!kIsPlain) {
    alleles.second = hn::IfThenElse(is_haploid, alleles.first, alleles.second);
    states = hn::IfThenElse(is_haploid, hn::Set(tag, kHaploidCall), states);
  }
  hn::Store(hn::IfThenElse(is_missing, hn::Set(tag, kMissingCall), states), tag,
            calls.states + lane);
  hn::Store(hn::IfThenZeroElse(is_missing, hn::Min(alleles.first, alleles.second)), tag,
            calls.low_alleles + lane);
  hn::Store(hn::IfThenZeroElse(is_missing, hn::Max(alleles.first, alleles.second)), tag,
            calls.high_alleles + lane);
}

template <bool kIsPlain>
HWY_INLINE void summarize_row(const SiteBits& site, size_t pitch, CallLanes calls,
                              size_t first_lane) {
  const auto get_number = [](uint32_t allele) { return allele; };
#pragma clang loop unroll(disable)
  for (size_t offset = 0; offset < pitch / 8; offset += kByteLaneCount / 8) {
    const AlignedSample sample{offset};
    ByteMask is_missing = sample.load_mask(site.flag_words[kMissingFlag]);
    if (!kIsPlain)
      is_missing = hn::Or(is_missing, sample.load_mask(site.flag_words[kIrregularFlag]));
    store_calls<kIsPlain>(
        {load_alleles(site, 0, sample, get_number), load_alleles(site, 1, sample, get_number)},
        is_missing, sample.load_mask(site.flag_words[kHaploidFlag]), calls,
        first_lane + offset * 8);
  }
}

/// As summarize_row(), for all rows of a grid of one sample. A scalar loop only gathers the cells.
template <bool kIsPlain>
HWY_NOINLINE void summarize_cells(std::span<const uint32_t> sites, GenotypeSource source,
                                  CallLanes calls) {
  const size_t row_count = sites.size();
  const Plane<uint32_t> site_cells(row_count);
  visit_lanes<kIntegerLoop>(
      row_count,
      [output = site_cells.data(), ploidies = &source.field.numeric_counts[source.first_site],
       cells = &source.field.genotypes.sample_cells[source.first_site]](size_t site) HWY_ATTR {
        const uint32_t cell = cells[site];
        const uint32_t is_missing =
            get_cell_flag(cell, kMissingFlag) | get_cell_flag(cell, kIrregularFlag);
        const uint32_t call =
            (cell & 0xffff) | is_missing << 16 | get_cell_flag(cell, kHaploidFlag) << 24;
        output[site] = ploidies[site] != 0 ? call : 1U << 16;
      });
  const Plane<uint32_t> cell_plane(row_count);
  uint32_t* cells = cell_plane.data();
#pragma clang loop vectorize(disable) unroll_count(8)
  for (size_t row = 0; row < row_count; ++row) cells[row] = site_cells[sites[row]];
  for (size_t row = 0; row < row_count; row += kByteLaneCount) {
    std::array<ByteVector, 4> bytes;
    hn::LoadInterleaved4(ByteTag(), reinterpret_cast<const uint8_t*>(cells + row), bytes[0],
                         bytes[1], bytes[2], bytes[3]);
    const ByteVector one = hn::Set(ByteTag(), 1);
    store_calls<kIsPlain>({bytes[0], bytes[1]}, hn::Eq(bytes[2], one), hn::Eq(bytes[3], one), calls,
                          row);
  }
}

void clear_calls(CallLanes calls, size_t first_lane, size_t count) {
  std::fill_n(calls.states + first_lane, count, kMissingCall);
  std::fill_n(calls.low_alleles + first_lane, count, 0);
  std::fill_n(calls.high_alleles + first_lane, count, 0);
}

template <bool kIsPlain>
HWY_INLINE void summarize_rows_as(size_t pitch, std::span<const uint32_t> sites,
                                  GenotypeSource source, CallLanes calls) {
  if (pitch == 1) return summarize_cells<kIsPlain>(sites, source, calls);
  const SiteLocator locator(source.field.genotypes);
  const int32_t* ploidies = source.field.numeric_counts.data();
  for (size_t row = 0, row_count = sites.size(); row < row_count; ++row) {
    const size_t site = source.first_site + sites[row];
    if (ploidies[site] == 0) {
      clear_calls(calls, row * pitch, pitch);
    } else {
      visit_site(locator.locate_site(site), [=](SiteBits bits) HWY_ATTR {
        summarize_row<kIsPlain>(bits, pitch, calls, row * pitch);
      });
    }
  }
}

void summarize_rows(const Grid& grid, std::span<const uint32_t> sites, GenotypeSource source,
                    const CallPlanes& planes) {
  const CallLanes calls{planes.states.data(), planes.low_alleles.data(),
                        planes.high_alleles.data()};
  if (!source.field.has_genotype_bits())
    return clear_calls(calls, 0, grid.get_lane_count(sites.size()));
  if (source.field.genotypes.is_plain())
    return summarize_rows_as<true>(grid.pitch, sites, source, calls);
  summarize_rows_as<false>(grid.pitch, sites, source, calls);
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {
namespace {

CallPlanes allocate_calls(const Grid& grid, uint32_t row_count) {
  return {grid.allocate_plane<uint8_t>(row_count), grid.allocate_plane<uint8_t>(row_count),
          grid.allocate_plane<uint8_t>(row_count)};
}

}  // namespace

CallPlanes summarize_calls(const Grid& grid, std::span<const uint32_t> sites,
                           GenotypeSource source) {
  CallPlanes calls = allocate_calls(grid, sites.size());
  FIDELIS_DISPATCH(summarize_rows)(grid, sites, source, calls);
  return calls;
}

CallPlanes localize_calls(const Grid& grid, uint32_t row_count, const CallPlanes& calls) {
  CallPlanes local = allocate_calls(grid, row_count);
  std::copy_n(calls.states.data(), grid.get_lane_count(row_count), local.states.data());
  for_each_lane<kByteLoop>(grid, row_count,
                           [lows = calls.low_alleles.data(), highs = calls.high_alleles.data(),
                            local_lows = local.low_alleles.data(),
                            local_highs = local.high_alleles.data()](size_t lane) {
                             local_lows[lane] = lows[lane] != 0;
                             local_highs[lane] = (lows[lane] != 0) + (highs[lane] != lows[lane]);
                           });
  return local;
}

}  // namespace fidelis::codec
#endif
