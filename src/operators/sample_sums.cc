#include "operators/sample_sums.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/compression.h"
#include "matrix/genotype_code.h"
#include "proto/sample_sums.pb.h"

namespace fidelis {
namespace {

constexpr size_t kWordSampleCount = GenotypeWord::kSampleCount;
constexpr uint32_t kAlleleFlagSetCount = 2 * kSingletonFlag;
constexpr std::array kCarrierColumns = {SampleColumn::kHeterozygous, SampleColumn::kHomozygous};

/// Adds `value` to the element of `sums` for each bit of `sample_bits`.
void add_to_samples(uint64_t* sums, uint64_t sample_bits, uint64_t value) {
  for (; sample_bits != 0; sample_bits &= sample_bits - 1)
    sums[std::countr_zero(sample_bits)] += value;
}

/// The sentinels of a missing value and of the end of a vector are negative.
template <typename Integer>
void add_integer_depths(const uint8_t* cells, uint32_t row_count, std::span<uint64_t> sums,
                        std::span<uint64_t> counts) {
  for (size_t sample = 0; sample < sums.size(); ++sample) {
    const auto depth = load_unaligned<Integer>(cells + (sample * sizeof(Integer)));
    sums[sample] += uint64_t{static_cast<uint32_t>(std::max<Integer>(depth, 0))} * row_count;
    counts[sample] += depth >= 0 ? row_count : 0;
  }
}

}  // namespace

int64_t SampleSums::get_sum(SampleColumn column, size_t sample_index) const {
  const std::vector<uint64_t>& sums = columns_[static_cast<size_t>(column)];
  return sums.empty() ? 0 : static_cast<int64_t>(sums[sample_index]);
}

std::span<uint64_t> SampleSums::get_column(SampleColumn column) {
  std::vector<uint64_t>& sums = columns_[static_cast<size_t>(column)];
  sums.resize(sample_count_);
  return sums;
}

void SampleSums::add_derived_calls(std::span<const DerivedCall> calls, const RowWeight& weight,
                                   size_t first_sample_index) {
  const auto add_value = [&](SampleColumn column, uint64_t value) {
    if (value == 0) return;
    uint64_t* sum = get_column(column).data() + first_sample_index;
    for (const DerivedCall call : calls)
      *sum++ += call.called_count > 0 && call.called_count == call.ploidy ? value : 0;
  };
  add_value(SampleColumn::kCalled, weight.call_weight);
  add_value(SampleColumn::kScore, weight.reference_score);
}

Bytes SampleSums::encode_result() const {
  proto::SampleSumColumns encoded;
  for (const std::vector<uint64_t>& sums : columns_) {
    proto::SampleSumColumn& column = *encoded.add_columns();
    if (sums.empty()) continue;
    const auto [minimum, maximum] =
        std::ranges::minmax(sums, {}, [](uint64_t sum) { return static_cast<int64_t>(sum); });
    column.set_minimum(static_cast<int64_t>(minimum));
    if (minimum == maximum) continue;
    column.mutable_offsets()->Reserve(static_cast<int>(sums.size()));
    for (const uint64_t sum : sums) column.add_offsets(sum - minimum);
  }
  return compress_zstd(view_as_bytes(encoded.SerializeAsString()), 1);
}

Status SampleSums::add_result(ByteSpan result, size_t first_sample_index, size_t sample_count) {
  constexpr size_t kMaxVarintBytes = 10;
  constexpr size_t kMaxColumnHeaderBytes = 32;
  const Buffer serialized = FIDELIS_TRY(decompress_zstd(
      result, kSampleColumnCount * (kMaxColumnHeaderBytes + (sample_count * kMaxVarintBytes))));
  proto::SampleSumColumns encoded;
  const auto fits_samples = [&](const proto::SampleSumColumn& column) {
    return column.offsets().empty() || std::cmp_equal(column.offsets_size(), sample_count);
  };
  if (!encoded.ParseFromArray(serialized.data(), static_cast<int>(serialized.size())) ||
      encoded.columns_size() != kSampleColumnCount ||
      !std::ranges::all_of(encoded.columns(), fits_samples)) {
    return make_error(ErrorCode::kCorruption,
                      "a node's sums do not fit the request: size_bytes={} sample_count={}",
                      serialized.size(), sample_count);
  }
  for (int index = 0; index < encoded.columns_size(); ++index) {
    const proto::SampleSumColumn& column = encoded.columns(index);
    if (column.minimum() == 0 && column.offsets().empty()) continue;
    const std::span sums =
        get_column(static_cast<SampleColumn>(index)).subspan(first_sample_index, sample_count);
    for (uint64_t& sum : sums) sum += column.minimum();
    for (size_t sample = 0; const uint64_t offset : column.offsets()) sums[sample++] += offset;
  }
  return {};
}

TileSummer::TileSummer(size_t sample_count, bool computes_scores)
    : computes_scores_(computes_scores),
      word_count_(count_genotype_words(sample_count)),
      sums_(sample_count),
      called_(sums_.get_column(SampleColumn::kCalled)),
      scores_(sums_.get_column(SampleColumn::kScore)),
      counters_(computes_scores ? 0 : kAlleleFlagSetCount * word_count_) {}

void TileSummer::add_carriers(SampleColumn column, size_t word_index, uint64_t sample_bits,
                              uint32_t allele_flags, uint64_t count) {
  if (sample_bits == 0) return;
  const size_t first_sample = word_index * kWordSampleCount;
  add_to_samples(&sums_.get_column(column)[first_sample], sample_bits, count);
  for (uint32_t flags = allele_flags % kAlleleFlagSetCount; flags != 0; flags &= flags - 1) {
    const int flag_column = static_cast<int>(SampleColumn::kTransition) + std::countr_zero(flags);
    add_to_samples(&sums_.get_column(static_cast<SampleColumn>(flag_column))[first_sample],
                   sample_bits, count);
  }
}

void TileSummer::add_row_carriers(std::span<const GenotypeWord> words, uint32_t allele_flags) {
  CounterPlanes* const counters = &counters_[allele_flags % kAlleleFlagSetCount * word_count_];
  // Most words have no carrier, but a branch on that would be unpredictable.
  for (size_t index = 0; index < words.size(); ++index) {
    const auto [first_alternates, last_alternates, diploid, flags] = words[index];
    const uint64_t all_copies = first_alternates & last_alternates;
    std::array carries = {first_alternates ^ last_alternates, all_copies & diploid};
    for (auto& planes : counters[index]) {
      for (size_t kind = 0; kind < carries.size(); ++kind)
        carries[kind] &= std::exchange(planes[kind], planes[kind] ^ carries[kind]);
    }
    const uint64_t hemizygous = all_copies & ~diploid;
    if ((carries[0] | carries[1] | hemizygous) == 0) continue;
    add_carriers(SampleColumn::kHemizygous, index, hemizygous, 0, 1);
    for (size_t kind = 0; kind < carries.size(); ++kind) {
      add_carriers(kCarrierColumns[kind], index, carries[kind], allele_flags,
                   uint64_t{1} << std::tuple_size_v<CounterPlanes>);
    }
  }
}

void TileSummer::add_row_scores(std::span<const GenotypeWord> words, uint64_t score) {
  for (size_t index = 0; const GenotypeWord& word : words) {
    uint64_t* const sums = &scores_[index++ * kWordSampleCount];
    add_to_samples(sums, word.first_alternates ^ word.last_alternates, score);
    add_to_samples(sums, word.first_alternates & word.last_alternates, 2 * score);
  }
}

void TileSummer::subtract_missing_calls(const PackedRow& row, const RowWeight& weight) {
  for (size_t index = 0; index < row.words.size(); ++index) {
    for (uint64_t bits =
             ~row.words[index].get_called() & get_sample_mask(row.word_sample_counts[index]);
         bits != 0; bits &= bits - 1) {
      const size_t sample = (index * kWordSampleCount) + std::countr_zero(bits);
      called_[sample] -= weight.call_weight;
      scores_[sample] -= weight.reference_score;
    }
  }
}

void TileSummer::add_row(const PackedRow& row, uint32_t allele_index, uint32_t allele_count,
                         const RowWeight& weight) {
  if (row.words.empty()) return;
  reference_call_weight_ += weight.call_weight;
  reference_score_ += weight.reference_score;
  subtract_missing_calls(row, weight);
  // The calls of ALT 1 are reference in the row of another allele.
  if (allele_index == 1 && computes_scores_) add_row_scores(row.words, weight.alternate_score);
  if (allele_index == 1 && !computes_scores_) add_row_carriers(row.words, weight.allele_flags);
  for (std::span<const ListedCode> codes = row.listed_codes; !codes.empty();)
    add_listed_cell(take_listed_cell(codes), allele_index, allele_count, weight);
}

void TileSummer::add_listed_cell(std::span<const ListedCode> cell, uint32_t allele_index,
                                 uint32_t allele_count, const RowWeight& weight) {
  int64_t ploidy = 0;
  int64_t copy_count = 0;
  for (const ListedCode& value : cell) {
    if (value.code == kEndOfVectorInt32) break;
    const int32_t allele = decode_allele(value.code);
    if (allele < 0 || std::cmp_greater_equal(allele, allele_count)) return;
    ++ploidy;
    copy_count += std::cmp_equal(allele, allele_index) ? 1 : 0;
  }
  if (ploidy == 0) return;
  // The row's words have counted the call as missing.
  const uint32_t sample = cell[0].sample_index;
  called_[sample] += weight.call_weight;
  scores_[sample] += weight.reference_score;
  if (copy_count == 0 || allele_index == 0) return;
  if (computes_scores_) {
    scores_[sample] +=
        static_cast<uint64_t>(__int128_t{weight.alternate_score} * 2 * copy_count / ploidy);
    return;
  }
  const SampleColumn column =
      ploidy == 1 ? SampleColumn::kHemizygous : kCarrierColumns[copy_count == ploidy ? 1 : 0];
  add_carriers(column, sample / kWordSampleCount, uint64_t{1} << (sample % kWordSampleCount),
               ploidy == 1 ? 0 : weight.allele_flags, 1);
}

void TileSummer::add_depths(const FieldCells& depths, uint32_t row_count) {
  if (depths.shape.value_count == 0) return;
  const std::span sums = sums_.get_column(SampleColumn::kDepthSum);
  const std::span counts = sums_.get_column(SampleColumn::kDepthCount);
  if (depths.shape == FieldShape{ValueType::kInt8, 1})
    return add_integer_depths<int8_t>(depths.data, row_count, sums, counts);
  if (depths.shape == FieldShape{ValueType::kInt16, 1})
    return add_integer_depths<int16_t>(depths.data, row_count, sums, counts);
  for (size_t sample = 0; sample < sums.size(); ++sample) {
    const double depth = std::round(depths.read_number(sample));
    if (std::isnan(depth) || depth < 0 || depth > INT32_MAX) continue;
    sums[sample] += static_cast<uint64_t>(depth) * row_count;
    counts[sample] += row_count;
  }
}

SampleSums TileSummer::take_sums() {
  for (uint64_t& sum : called_) sum += reference_call_weight_;
  for (uint64_t& sum : scores_) sum += reference_score_;
  for (size_t index = 0; index < counters_.size(); ++index) {
    for (size_t bit = 0; bit < counters_[index].size(); ++bit) {
      for (size_t kind = 0; kind < kCarrierColumns.size(); ++kind) {
        add_carriers(kCarrierColumns[kind], index % word_count_, counters_[index][bit][kind],
                     index / word_count_, uint64_t{1} << bit);
      }
    }
  }
  return std::move(sums_);
}

}  // namespace fidelis
