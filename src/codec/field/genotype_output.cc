#include "codec/field/genotype_output.h"

#include <cstring>

#include "codec/simd/highway_targets.h"
#include "codec/tile_reader.h"
#include "codec/typed_value.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/genotype_output.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/field/genotype_cells-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

/// Consecutive samples that vectors can write with no byte outside them.
struct SampleRun {
  size_t first;
  /// 0 if the samples are not such a run.
  size_t count;

  static SampleRun find_run(std::span<const uint32_t> samples) {
    const bool is_run =
        is_range(samples) && samples[0] % 8 == 0 && samples.size() >= kByteLaneCount;
    return {samples[0], is_run ? samples.size() : 0};
  }

  /// Calls `visit(sample, index)` with the first sample of each vector, and its index in the run.
  /// The last vector may overlap the one before it.
  template <typename Visitor>
  HWY_INLINE void visit_vectors(Visitor visit) const {
    size_t index = 0;
#pragma clang loop unroll(disable)
    for (; index + kByteLaneCount <= count; index += kByteLaneCount) [[clang::always_inline]]
      visit(AlignedSample{first + index}, index);
    if (index == count) return;
    index = count - kByteLaneCount;
    [[clang::always_inline]] visit(UnalignedSample{first + index}, index);
  }
};

/// Builds the words of the cells of one site at a time.
template <bool kIsPlain>
class WordBuilder {
 public:
  HWY_INLINE WordBuilder(const Grid& grid, const GenotypeBits& bits)
      : grid_(grid),
        bits_(bits),
        site_(bits),
        constant_phases_{hn::Set(ByteTag(), bits.has_flag(kFirstPhaseFlag)),
                         hn::Set(ByteTag(), bits.has_flag(kSecondPhaseFlag))},
        words_(grid.pitch) {}

  /// Irregular cells get arbitrary words.
  HWY_INLINE void store_run(size_t site, SampleRun run, uint8_t* output) {
    site_.select_site(site);
    run.visit_vectors([&](auto sample, size_t index) HWY_ATTR {
      const CellBytes cells = build_cells(sample);
      hn::StoreInterleaved2(cells.first, cells.second, ByteTag(), output + index * 2);
    });
  }

  /// Returns the words of all samples, which are valid until the next call.
  HWY_INLINE const uint16_t* build_words(size_t site) {
    if (grid_.pitch == 1) {
      words_[0] = build_word(site);
      return words_.data();
    }
    store_run(site, {0, grid_.pitch}, reinterpret_cast<uint8_t*>(words_.data()));
    if (!kIsPlain && bits_.has_flag(kIrregularFlag)) {
      visit_set_samples(site_.get_flag_words(kIrregularFlag), grid_.sample_count,
                        [&](size_t sample) {
                          words_[sample] = bits_.irregular_words[site * grid_.pitch + sample];
                        });
    }
    return words_.data();
  }

  /// For a grid of one sample.
  HWY_INLINE uint16_t build_word(size_t site) {
    site_.select_site(site);
    const uint32_t codes =
        get_allele_code(site_.get_allele(0)) | get_allele_code(site_.get_allele(1)) << 8;
    const uint32_t word = (site_.has_flag(kMissingFlag) ? 0 : codes) | get_flag(kFirstPhaseFlag) |
                          get_flag(kSecondPhaseFlag) << 8;
    if (kIsPlain) return word;
    if (site_.has_flag(kIrregularFlag)) return bits_.irregular_words[site];
    return site_.has_flag(kHaploidFlag) ? (word & 0xff) | kEndOfVectorByte << 8 : word;
  }

 private:
  HWY_INLINE uint32_t get_flag(CellFlag flag) const {
    return kIsPlain ? constant_flags_ >> flag & 1 : site_.has_flag(flag);
  }

  template <typename Sample>
  HWY_INLINE CellBytes build_cells(Sample sample) const {
    const auto load_flag = [&](CellFlag flag)
                               HWY_ATTR { return sample.load_mask(site_.get_flag_words(flag)); };
    const CellBytes codes{load_alleles(site_, 0, sample, get_allele_code),
                          load_alleles(site_, 1, sample, get_allele_code)};
    if constexpr (kIsPlain) return join_cells(codes, {load_flag(kMissingFlag), constant_phases_});
    const ByteVector one = hn::Set(ByteTag(), 1);
    const CellBytes phases{hn::IfThenElseZero(load_flag(kFirstPhaseFlag), one),
                           hn::IfThenElseZero(load_flag(kSecondPhaseFlag), one)};
    return end_haploid_cells(join_cells(codes, {load_flag(kMissingFlag), phases}),
                             load_flag(kHaploidFlag));
  }

  Grid grid_;
  const GenotypeBits& bits_;
  uint32_t constant_flags_ = bits_.constant_flags;
  SiteBits site_;
  CellBytes constant_phases_;
  Plane<uint16_t> words_;
};

template <typename Cell>
HWY_INLINE void store_selected_cells(const uint16_t* words, std::span<const uint32_t> samples,
                                     uint8_t* output) {
  if (is_range(samples)) {
    return visit_lanes(samples.size(), [=, first = words + samples[0]](size_t index) {
      store_unaligned(output + index * sizeof(Cell), static_cast<Cell>(first[index]));
    });
  }
#pragma clang loop vectorize(disable) unroll(disable)
  for (size_t index = 0; index < samples.size(); ++index)
    store_unaligned(output + index * sizeof(Cell), static_cast<Cell>(words[samples[index]]));
}

template <bool kIsPlain>
HWY_INLINE bool store_cells_as(const Grid& grid, const FieldPlanes& field,
                               const RowDestination destination) {
  constexpr FieldShape kDiploidShape{ValueType::kInt8, 2};
  WordBuilder<kIsPlain> builder(grid, field.genotypes);
  const SampleRun run = SampleRun::find_run(destination.samples);
  const bool is_direct = run.count != 0 && !field.genotypes.has_flag(kIrregularFlag);
  const bool has_one_sample = grid.pitch == 1;
  const int32_t* ploidies = field.numeric_counts.data();
  for (size_t index = 0; index < destination.rows.size(); ++index) {
    const size_t site = destination.rows[index];
    uint8_t* row = destination.output_rows[index];
    if (ploidies[site] == 2 && destination.output_shapes[index] == kDiploidShape) [[likely]] {
      uint8_t* output = row + size_t{destination.first_output_sample} * 2;
      if (is_direct) {
        builder.store_run(site, run, output);
      } else if (has_one_sample) {
        store_unaligned(output, builder.build_word(site));
      } else {
        store_selected_cells<uint16_t>(builder.build_words(site), destination.samples, output);
      }
    } else if (destination.output_shapes[index] != field.get_shape(site)) {
      return false;
    } else if (ploidies[site] == 1) {
      store_selected_cells<uint8_t>(builder.build_words(site), destination.samples,
                                    row + destination.first_output_sample);
    } else {
      store_opaque_row(field, destination, index);
    }
  }
  return true;
}

bool store_cells(const Grid& grid, const FieldPlanes& field, const RowDestination& destination) {
  return field.genotypes.is_plain() ? store_cells_as<true>(grid, field, destination)
                                    : store_cells_as<false>(grid, field, destination);
}

int8_t count_cell_alternates(const TypedValue& cell) {
  if (!cell.is_integer()) return kMissingAlternateCount;
  uint32_t count = 0;
  uint32_t ploidy = 0;
  for (; ploidy < cell.shape.value_count && cell.get_integer(ploidy) != kEndOfVectorInt32;
       ++ploidy) {
    if (cell.get_integer(ploidy) < get_allele_code(0)) return kMissingAlternateCount;
    count += cell.get_integer(ploidy) >= get_allele_code(1);
  }
  return ploidy == 0 ? kMissingAlternateCount
                     : static_cast<int8_t>(std::min<uint32_t>(count, INT8_MAX));
}

void store_opaque_counts(const FieldPlanes& field, size_t site, std::span<const uint32_t> samples,
                         int8_t* output) {
  const FieldShape shape = field.get_shape(site);
  const size_t cell_size = shape.get_cell_size();
  for (const uint32_t sample : samples) {
    *output++ =
        cell_size == 0
            ? kMissingAlternateCount
            : count_cell_alternates({shape, {field.cells[site] + sample * cell_size, cell_size}});
  }
}

/// As count_cell_alternates(), for two bytes.
HWY_INLINE int8_t count_word_alternates(uint16_t word) {
  const auto first = static_cast<int8_t>(word);
  const auto second =
      static_cast<int8_t>(word >> 8 == kEndOfVectorByte ? get_allele_code(0) : word >> 8);
  const auto count =
      static_cast<int8_t>((first >= get_allele_code(1)) + (second >= get_allele_code(1)));
  return std::min(first, second) < get_allele_code(0) ? kMissingAlternateCount : count;
}

/// For cells that are diploid and regular.
HWY_INLINE void store_count_run(const SiteBits& site, SampleRun run, int8_t* output) {
  const auto is_alternate = [](uint32_t allele) { return allele != 0; };
  run.visit_vectors([&](auto sample, size_t index) HWY_ATTR {
    const ByteVector counts =
        load_alleles(site, 0, sample, is_alternate) + load_alleles(site, 1, sample, is_alternate);
    hn::StoreU(hn::IfThenElse(sample.load_mask(site.get_flag_words(kMissingFlag)),
                              hn::Set(ByteTag(), kMissingAlternateCount), counts),
               ByteTag(), reinterpret_cast<uint8_t*>(output + index));
  });
}

void store_counts(const Grid& grid, const FieldPlanes& field, const CountDestination& destination) {
  const auto [sites, samples, first_output, row_stride] = destination;
  if (!field.has_genotype_bits()) {
    for (size_t index = 0; index < sites.size(); ++index)
      store_opaque_counts(field, sites[index], samples, first_output + index * row_stride);
    return;
  }
  const GenotypeBits& bits = field.genotypes;
  WordBuilder<false> builder(grid, bits);
  SiteBits site_bits(bits);
  const SampleRun run = SampleRun::find_run(samples);
  const bool is_direct =
      run.count != 0 && !bits.has_flag(kHaploidFlag) && !bits.has_flag(kIrregularFlag);
  const int32_t* ploidies = field.numeric_counts.data();
  int8_t* output = first_output;
  for (const uint32_t site : sites) {
    if (ploidies[site] == 0) [[unlikely]] {
      store_opaque_counts(field, site, samples, output);
    } else if (is_direct) [[likely]] {
      site_bits.select_site(site);
      store_count_run(site_bits, run, output);
    } else if (const uint16_t* words = builder.build_words(site); is_range(samples)) {
      visit_lanes(samples.size(), [=, first = words + samples[0]](size_t index) {
        output[index] = count_word_alternates(first[index]);
      });
    } else {
      for (size_t index = 0; index < samples.size(); ++index)
        output[index] = count_word_alternates(words[samples[index]]);
    }
    output += row_stride;
  }
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

bool store_genotypes(const Grid& grid, const FieldPlanes& field,
                     const RowDestination& destination) {
  return FIDELIS_DISPATCH(store_cells)(grid, field, destination);
}

void store_alternate_counts(const Grid& grid, const FieldPlanes& field,
                            const CountDestination& destination) {
  FIDELIS_DISPATCH(store_counts)(grid, field, destination);
}

}  // namespace fidelis::codec
#endif
