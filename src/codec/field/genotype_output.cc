#include "codec/field/genotype_output.h"

#include <cstring>

#include "codec/alternate_count.h"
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
    for (size_t offset = first / 8; index + kByteLaneCount <= count;
         index += kByteLaneCount, offset += kByteLaneCount / 8) [[clang::always_inline]]
      visit(AlignedSample{offset}, index);
    if (index == count) return;
    index = count - kByteLaneCount;
    [[clang::always_inline]] visit(UnalignedSample{first + index}, index);
  }
};

/// Builds the words of the cells of one site at a time. kIsPlain is GenotypeBits::is_plain().
template <bool kIsPlain>
class WordBuilder {
 public:
  HWY_INLINE WordBuilder(const Grid& grid, const GenotypeBits& bits)
      : grid_(grid),
        locator_(bits),
        irregular_words_(bits.irregular_words.data()),
        sample_cells_(bits.sample_cells.data()),
        constant_phases_(bits.has_flag(kFirstPhaseFlag) | bits.has_flag(kSecondPhaseFlag) << 8) {}

  /// Irregular cells get arbitrary words. Prefetches as many bytes from `next_output` on.
  HWY_INLINE void store_run(size_t site, SampleRun run, uint8_t* output,
                            const uint8_t* next_output) const {
    visit_site(locator_.locate_site(site), [&](SiteBits bits) HWY_ATTR {
      run.visit_vectors([&](auto sample, size_t index) HWY_ATTR {
        prefetch_output(next_output + index * 2, kByteLaneCount * 2);
        const CellBytes cells = build_cells(bits, sample);
        hn::StoreInterleaved2(cells.first, cells.second, ByteTag(), output + index * 2);
      });
    });
  }

  /// Writes the words of all lanes of a row.
  HWY_INLINE void build_words(size_t site, uint16_t* words) const {
    if (grid_.pitch == 1) {
      *words = build_word(site);
      return;
    }
    auto* bytes = reinterpret_cast<uint8_t*>(words);
    store_run(site, {0, grid_.pitch}, bytes, bytes);
    if (kIsPlain) return;
    visit_set_samples(
        locator_.locate_site(site).flag_words[kIrregularFlag], grid_.sample_count,
        [&](size_t sample) { words[sample] = irregular_words_[site * grid_.pitch + sample]; });
  }

  /// For a grid of one sample.
  HWY_INLINE uint16_t build_word(size_t site) const {
    if (!kIsPlain && get_cell_flag(sample_cells_[site], kIrregularFlag) != 0)
      return irregular_words_[site];
    return build_regular_word(sample_cells_[site]);
  }

 private:
  template <typename Sample>
  HWY_INLINE CellBytes build_cells(const SiteBits& bits, Sample sample) const {
    const ByteTag tag;
    const auto load_flag = [&](CellFlag flag)
                               HWY_ATTR { return sample.load_mask(bits.flag_words[flag]); };
    const CellBytes codes{load_alleles(bits, 0, sample, get_allele_code),
                          load_alleles(bits, 1, sample, get_allele_code)};
    if constexpr (kIsPlain) {
      const CellBytes phases{hn::Set(tag, constant_phases_), hn::Set(tag, constant_phases_ >> 8)};
      return join_cells(codes, {load_flag(kMissingFlag), phases});
    }
    const CellBytes phases{hn::IfThenElseZero(load_flag(kFirstPhaseFlag), hn::Set(tag, 1)),
                           hn::IfThenElseZero(load_flag(kSecondPhaseFlag), hn::Set(tag, 1))};
    return end_haploid_cells(join_cells(codes, {load_flag(kMissingFlag), phases}),
                             load_flag(kHaploidFlag));
  }

  Grid grid_;
  SiteLocator locator_;
  const int16_t* irregular_words_;
  const uint32_t* sample_cells_;
  uint32_t constant_phases_;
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

/// Calls `store_row(index, site, output)` from `index` on while rows are diploid, and returns the
/// index after them.
template <typename RowStore>
HWY_INLINE size_t store_diploid_rows(const FieldPlanes& field, const RowDestination destination,
                                     size_t index, RowStore store_row) {
  constexpr FieldShape kDiploidShape{ValueType::kInt8, 2};
  const int32_t* ploidies = field.numeric_counts.data();
  const size_t offset = size_t{destination.first_output_sample} * 2;
  for (; index < destination.rows.size(); ++index) {
    const size_t site = destination.rows[index];
    if (ploidies[site] != 2 || destination.output_shapes[index] != kDiploidShape) break;
    [[clang::always_inline]] store_row(index, site, destination.output_rows[index] + offset);
  }
  return index;
}

/// Stores the rows from `index` on that need no intermediate words, and returns the next index.
template <bool kIsPlain>
size_t store_direct_rows(const Grid& grid, const FieldPlanes& field,
                         const RowDestination& destination, size_t first_index) {
  const WordBuilder<kIsPlain> builder(grid, field.genotypes);
  if (grid.pitch == 1) {
    return store_diploid_rows(field, destination, first_index,
                              [&](size_t /*index*/, size_t site, uint8_t* output)
                                  HWY_ATTR { store_unaligned(output, builder.build_word(site)); });
  }
  const SampleRun run = SampleRun::find_run(destination.samples);
  if (run.count == 0 || field.genotypes.has_flag(kIrregularFlag)) return first_index;
  return store_diploid_rows(
      field, destination, first_index,
      [&, rows = destination.output_rows, last_index = destination.rows.size() - 1](
          size_t index, size_t site, uint8_t* output) HWY_ATTR {
        const uint8_t* next_row = rows[std::min(index + kPrefetchRowCount, last_index)];
        builder.store_run(site, run, output, next_row + (output - rows[index]));
      });
}

template <bool kIsPlain>
bool store_cells_as(const Grid& grid, const FieldPlanes& field, const RowDestination& destination) {
  const WordBuilder<kIsPlain> builder(grid, field.genotypes);
  const Plane<uint16_t> words(grid.pitch);
  const bool may_be_direct = grid.pitch == 1 || SampleRun::find_run(destination.samples).count != 0;
  for (size_t index = 0;; ++index) {
    if (may_be_direct) index = store_direct_rows<kIsPlain>(grid, field, destination, index);
    if (index == destination.rows.size()) return true;
    const size_t site = destination.rows[index];
    if (destination.output_shapes[index] != field.get_shape(site)) return false;
    const size_t ploidy = field.numeric_counts[site];
    if (ploidy == 0) {
      store_opaque_row(field, destination, index);
      continue;
    }
    builder.build_words(site, words.data());
    (ploidy == 2 ? store_selected_cells<uint16_t>
                 : store_selected_cells<uint8_t>)(words.data(), destination.samples,
                                                  destination.output_rows[index] +
                                                      destination.first_output_sample * ploidy);
  }
}

bool store_cells(const Grid& grid, const FieldPlanes& field, const RowDestination& destination) {
  return field.genotypes.is_plain() ? store_cells_as<true>(grid, field, destination)
                                    : store_cells_as<false>(grid, field, destination);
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
template <bool kHasMissingCells>
HWY_INLINE void store_count_run(const SiteBits& site, SampleRun run, int8_t* output,
                                size_t row_stride) {
  const auto is_alternate = [](uint32_t allele) { return allele != 0; };
  run.visit_vectors([&](auto sample, size_t index) HWY_ATTR {
    prefetch_output(output + kPrefetchRowCount * row_stride + index, kByteLaneCount);
    ByteVector counts =
        load_alleles(site, 0, sample, is_alternate) + load_alleles(site, 1, sample, is_alternate);
    if constexpr (kHasMissingCells) {
      counts = hn::IfThenElse(sample.load_mask(site.flag_words[kMissingFlag]),
                              hn::Set(ByteTag(), kMissingAlternateCount), counts);
    }
    hn::StoreU(counts, ByteTag(), reinterpret_cast<uint8_t*>(output + index));
  });
}

/// Writes arbitrary counts for the rows that are not numeric.
template <bool kHasMissingCells>
void store_count_runs(const GenotypeBits& bits, SampleRun run, const CountDestination destination) {
  const SiteLocator locator(bits);
  int8_t* output = destination.output;
  for (const uint32_t site : destination.rows) {
    visit_site(locator.locate_site(site), [&](SiteBits site_bits) HWY_ATTR {
      store_count_run<kHasMissingCells>(site_bits, run, output, destination.row_stride);
    });
    output += destination.row_stride;
  }
}

/// As store_count_runs(), for any cells and samples.
void store_word_counts(const Grid& grid, const GenotypeBits& bits,
                       const CountDestination& destination) {
  const WordBuilder<false> builder(grid, bits);
  const Plane<uint16_t> words(grid.pitch);
  const std::span<const uint32_t> samples = destination.samples;
  int8_t* output = destination.output;
  for (const uint32_t site : destination.rows) {
    builder.build_words(site, words.data());
    if (is_range(samples)) {
      visit_lanes(samples.size(), [=, first = &words[samples[0]]](size_t index) {
        output[index] = count_word_alternates(first[index]);
      });
    } else {
      std::ranges::transform(samples, output, [&](uint32_t sample) HWY_ATTR {
        return count_word_alternates(words[sample]);
      });
    }
    output += destination.row_stride;
  }
}

void store_numeric_counts(const Grid& grid, const GenotypeBits& bits,
                          const CountDestination& destination) {
  const SampleRun run = SampleRun::find_run(destination.samples);
  if (run.count == 0 || bits.has_flag(kHaploidFlag) || bits.has_flag(kIrregularFlag))
    return store_word_counts(grid, bits, destination);
  (bits.has_flag(kMissingFlag) ? store_count_runs<true> : store_count_runs<false>)(bits, run,
                                                                                   destination);
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {
namespace {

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

}  // namespace

int8_t count_cell_alternates(const TypedValue& cell) {
  if (!cell.is_integer()) return kMissingAlternateCount;
  uint32_t count = 0;
  uint32_t ploidy = 0;
  for (; ploidy < cell.shape.value_count && cell.get_integer(ploidy) != kEndOfVectorInt32;
       ++ploidy) {
    if (cell.get_integer(ploidy) < get_allele_code(0)) return kMissingAlternateCount;
    count += cell.get_integer(ploidy) >= get_allele_code(1);
  }
  if (count > INT8_MAX) return kExcessiveAlternateCount;
  return ploidy == 0 ? kMissingAlternateCount : static_cast<int8_t>(count);
}

Plane<uint16_t> build_sample_words(const FieldPlanes& field, uint32_t site_count) {
  const GenotypeBits& bits = field.genotypes;
  Plane<uint16_t> words(site_count);
  for_each_lane(Grid(1), site_count,
                [output = words.data(), cells = bits.sample_cells.data()](size_t site) {
                  output[site] = build_regular_word(cells[site]);
                });
  for (size_t site = 0; bits.has_flag(kIrregularFlag) && site < site_count; ++site) {
    if (get_cell_flag(bits.sample_cells[site], kIrregularFlag) != 0)
      words[site] = bits.irregular_words[site];
  }
  return words;
}

bool store_genotypes(const Grid& grid, const FieldPlanes& field,
                     const RowDestination& destination) {
  return FIDELIS_DISPATCH(store_cells)(grid, field, destination);
}

void store_alternate_counts(const Grid& grid, const FieldPlanes& field,
                            const CountDestination& destination) {
  if (field.has_genotype_bits())
    FIDELIS_DISPATCH(store_numeric_counts)(grid, field.genotypes, destination);
  const int32_t* first_count = &field.numeric_counts[destination.rows.front()];
  const int32_t* last_count = &field.numeric_counts[destination.rows.back()];
  if (run_vectorized([=] { return std::count(first_count, last_count + 1, 0); }) == 0) return;
  for (size_t index = 0; index < destination.rows.size(); ++index) {
    if (field.numeric_counts[destination.rows[index]] != 0) continue;
    store_opaque_counts(field, destination.rows[index], destination.samples,
                        destination.output + index * destination.row_stride);
  }
}

}  // namespace fidelis::codec
#endif
