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
constexpr auto kFirstCountColumn = static_cast<size_t>(SampleColumn::kHeterozygous);
constexpr size_t kCountColumnCount =
    static_cast<size_t>(SampleColumn::kSingleton) + 1 - kFirstCountColumn;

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
      counters_(computes_scores ? 0 : kCountColumnCount * word_count_) {}

void TileSummer::count_samples(SampleColumn column, size_t word_index, uint64_t sample_bits) {
  BitCounters& counters =
      counters_[((static_cast<size_t>(column) - kFirstCountColumn) * word_count_) + word_index];
  // A task has fewer than 2^32 rows, so the carry ends within the array.
  for (uint64_t* plane = counters.data(); sample_bits != 0; ++plane)
    sample_bits &= std::exchange(*plane, *plane ^ sample_bits);
}

void TileSummer::count_carriers(size_t word_index, uint64_t heterozygous, uint64_t homozygous,
                                uint64_t hemizygous, uint32_t allele_flags) {
  count_samples(SampleColumn::kHeterozygous, word_index, heterozygous);
  count_samples(SampleColumn::kHomozygous, word_index, homozygous);
  count_samples(SampleColumn::kHemizygous, word_index, hemizygous);
  for (uint32_t flags = allele_flags & ((2 * kSingletonFlag) - 1); flags != 0; flags &= flags - 1) {
    const int column = static_cast<int>(SampleColumn::kTransition) + std::countr_zero(flags);
    count_samples(static_cast<SampleColumn>(column), word_index, heterozygous | homozygous);
  }
}

void TileSummer::add_row(const PackedRow& row, uint32_t allele_index, uint32_t allele_count,
                         const RowWeight& weight) {
  if (row.words.empty()) return;
  reference_call_weight_ += weight.call_weight;
  reference_score_ += weight.reference_score;
  // The calls of ALT 1 are reference in the row of another allele.
  const uint64_t allele_mask = allele_index == 1 ? UINT64_MAX : 0;
  for (size_t index = 0; index < row.words.size(); ++index) {
    const GenotypeWord& word = row.words[index];
    const size_t first_sample = index * kWordSampleCount;
    const uint64_t missing = ~word.get_called() & get_sample_mask(row.word_sample_counts[index]);
    add_to_samples(&called_[first_sample], missing, 0 - uint64_t{weight.call_weight});
    if (weight.reference_score != 0) {
      add_to_samples(&scores_[first_sample], missing,
                     0 - static_cast<uint64_t>(weight.reference_score));
    }
    const uint64_t one_copy = (word.first_alternates ^ word.last_alternates) & allele_mask;
    const uint64_t all_copies = word.first_alternates & word.last_alternates & allele_mask;
    if ((one_copy | all_copies) == 0) continue;
    if (computes_scores_) {
      const auto score = static_cast<uint64_t>(weight.alternate_score);
      add_to_samples(&scores_[first_sample], one_copy, score);
      add_to_samples(&scores_[first_sample], all_copies, 2 * score);
    } else {
      count_carriers(index, one_copy, all_copies & word.diploid, all_copies & ~word.diploid,
                     weight.allele_flags);
    }
  }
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
  if (copy_count == 0) return;
  if (computes_scores_) {
    scores_[sample] +=
        static_cast<uint64_t>(__int128_t{weight.alternate_score} * 2 * copy_count / ploidy);
    return;
  }
  const auto select_sample_if = [&](bool condition) {
    return condition ? uint64_t{1} << (sample % kWordSampleCount) : 0;
  };
  count_carriers(sample / kWordSampleCount, select_sample_if(copy_count < ploidy),
                 select_sample_if(copy_count == ploidy && ploidy > 1),
                 select_sample_if(ploidy == 1), weight.allele_flags);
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
    const auto column = static_cast<SampleColumn>(kFirstCountColumn + (index / word_count_));
    uint64_t* const sums = &sums_.get_column(column)[index % word_count_ * kWordSampleCount];
    for (size_t bit = 0; bit < counters_[index].size(); ++bit)
      add_to_samples(sums, counters_[index][bit], uint64_t{1} << bit);
  }
  return std::move(sums_);
}

}  // namespace fidelis
