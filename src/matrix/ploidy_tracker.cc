#include "matrix/ploidy_tracker.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/compression.h"
#include "codec/simd/dispatch.h"
#include "matrix/genotype_code.h"
#include "matrix/local_alleles.h"

namespace fidelis {
namespace {

/// A sample has a ploidy if this percentage of its calls has it. The others are such as haploid
/// calls inside a deletion.
constexpr int64_t kMinAgreementPercent = 90;

/// Returns 0 for a cell without a called allele.
size_t measure_ploidy(const TypedValue& codes, size_t sample_index) {
  const size_t width = codes.shape.value_count;
  size_t ploidy = 0;
  bool is_called = false;
  for (; ploidy < width; ++ploidy) {
    const int32_t code = codes.get_integer((sample_index * width) + ploidy);
    if (code == kEndOfVectorInt32) break;
    is_called |= decode_allele(code) >= 0;
  }
  return is_called ? ploidy : 0;
}

/// Writes the ploidy of each cell, and kUnknownPloidy for one without a called allele.
void measure_ploidies(const TypedValue& codes, std::span<uint8_t> ploidies) {
  if (codes.shape == FieldShape{ValueType::kInt8, 2}) {
    // The same result, in a form that is vectorized.
    const auto* __restrict const input = reinterpret_cast<const int8_t*>(codes.data.data());
    uint8_t* __restrict const output = ploidies.data();
    for (size_t sample = 0, count = ploidies.size(); sample < count; ++sample) {
      const int8_t second = input[(2 * sample) + 1];
      const uint8_t ploidy = static_cast<uint8_t>(second) == kEndOfVectorInt8 ? 1 : 2;
      output[sample] = std::max(input[2 * sample], second) >= encode_allele(0) ? ploidy : 0;
    }
    return;
  }
  for (size_t sample = 0; sample < ploidies.size(); ++sample)
    ploidies[sample] = measure_ploidy(codes, sample);
}

/// False may also mean that the codes are wider than int8.
bool has_only_called_alleles(const TypedValue& codes) {
  if (codes.shape.type != ValueType::kInt8) return false;
  return codec::run_vectorized([data = codes.data] {
    int8_t min_code = INT8_MAX;
    for (const uint8_t code : data) min_code = std::min(min_code, static_cast<int8_t>(code));
    return min_code >= encode_allele(0);
  });
}

template <typename Integer>
std::string compress_integers(const std::vector<Integer>& values) {
  const Bytes frame = compress_zstd(
      {reinterpret_cast<const uint8_t*>(values.data()), values.size() * sizeof(Integer)});
  return {frame.begin(), frame.end()};
}

template <typename Integer>
std::vector<Integer> decompress_integers(std::string_view frame, size_t count) {
  std::vector<Integer> values(count);
  FIDELIS_CHECK(
      decompress_zstd_into(view_as_bytes(frame),
                           {reinterpret_cast<uint8_t*>(values.data()), count * sizeof(Integer)})
          .is_ok());
  return values;
}

}  // namespace

PloidyTracker::PloidyTracker(const PloidyZones& zones, PositionRange zone, uint32_t sample_count)
    : zones_(zones),
      zone_(zone),
      sample_count_(sample_count),
      sample_runs_(zones.has_unknown_borders() ? sample_count : 0) {}

void PloidyTracker::add_genotypes(int64_t position, const TypedValue& codes) {
  if (codes.data.empty()) return;
  if (record_count_++ == 0) first_position_ = position;
  if (codes.shape.value_count > UINT8_MAX) return add_wide_genotypes(position, codes);
  const auto record_ploidy = static_cast<uint8_t>(codes.shape.value_count);
  ++cell_counts_[record_ploidy].common_count;
  if (zones_.is_autosome() && has_only_called_alleles(codes)) return;
  ploidies_.resize(sample_count_);
  measure_ploidies(codes, ploidies_);
  correct_counts(record_ploidy);
  extend_runs(position);
}

void PloidyTracker::add_wide_genotypes(int64_t position, const TypedValue& codes) {
  ploidies_.resize(sample_count_);
  for (size_t sample = 0; sample < sample_count_; ++sample) {
    const size_t ploidy = measure_ploidy(codes, sample);
    ploidies_[sample] = ploidy > UINT8_MAX ? kUnknownPloidy : ploidy;
    if (ploidy == 0) continue;
    // Unlike a no-call, a call of a higher ploidy counts against the default.
    std::vector<int32_t>& corrections = cell_counts_[ploidies_[sample]].corrections;
    corrections.resize(sample_count_);
    ++corrections[sample];
  }
  extend_runs(position);
}

void PloidyTracker::add_record(int64_t position, const CellBlock& cells, uint32_t site_index,
                               const CallFields& fields, ScratchArena& arena) {
  arena.release_bytes();
  // An LGT that cannot be read is stored, and fails only the queries that need its call.
  const Result<FieldCells> genotypes = read_genotypes(cells, site_index, fields, arena);
  if (genotypes && genotypes->has_integers())
    add_genotypes(position, genotypes->get_cells(sample_count_));
}

void PloidyTracker::correct_counts(uint8_t record_ploidy) {
  const std::string_view ploidies = view_as_text(ploidies_);
  if (ploidies.find_first_not_of(static_cast<char>(record_ploidy)) == std::string::npos) return;
  for (int ploidy = 1; ploidy <= record_ploidy; ++ploidy) {
    if (ploidy != record_ploidy && ploidies.find(static_cast<char>(ploidy)) == std::string::npos)
      continue;
    std::vector<int32_t>& corrections = cell_counts_[ploidy].corrections;
    corrections.resize(sample_count_);
    const int common_count = ploidy == record_ploidy ? 1 : 0;
    std::ranges::transform(corrections, ploidies_, corrections.begin(),
                           [=](int32_t correction, uint8_t cell_ploidy) {
                             return correction + (cell_ploidy == ploidy ? 1 : 0) - common_count;
                           });
  }
}

void PloidyTracker::extend_runs(int64_t position) {
  if (position < std::exchange(last_position_, position)) sample_runs_ = {};
  for (size_t sample = 0; sample < sample_runs_.size(); ++sample) {
    if (ploidies_[sample] == kUnknownPloidy) continue;
    sample_runs_[sample].append_run({{position, position + 1}, ploidies_[sample]});
  }
}

void PloidyTracker::SampleRuns::append_run(const Run& run) {
  if (run_count > kMaxRunCount) return;
  if (run_count != 0 && runs[run_count - 1].ploidy == run.ploidy) {
    runs[run_count - 1].range.end = run.range.end;
  } else if (++run_count <= kMaxRunCount) {
    runs[run_count - 1] = run;
  }
}

proto::PloidyCounts PloidyTracker::export_counts() const {
  proto::PloidyCounts counts;
  counts.set_zone_start(zone_.start);
  counts.set_record_count(record_count_);
  counts.set_first_position(first_position_);
  counts.set_last_position(last_position_);
  for (const auto& [ploidy, cells] : cell_counts_) {
    proto::PloidyCounts::CellCounts& added = *counts.add_cell_counts();
    added.set_ploidy(ploidy);
    added.set_common_count(cells.common_count);
    if (cells.corrections.empty()) continue;
    added.set_compressed_corrections(compress_integers(cells.corrections));
  }
  if (sample_runs_.empty()) return counts;
  std::vector<int64_t> values(sample_count_);
  for (size_t sample = 0; sample < sample_count_; ++sample) {
    values[sample] = static_cast<int64_t>(sample_runs_[sample].run_count);
    for (const Run& run : sample_runs_[sample].runs) {
      values.insert(values.end(), {run.range.start, run.range.end, int64_t{run.ploidy}});
    }
  }
  counts.set_compressed_runs(compress_integers(values));
  return counts;
}

void PloidyTracker::add_counts(const proto::PloidyCounts& counts) {
  if (counts.record_count() == 0) return;
  if (record_count_ == 0) first_position_ = counts.first_position();
  record_count_ += counts.record_count();
  for (const proto::PloidyCounts::CellCounts& added : counts.cell_counts()) {
    CellCounts& cells = cell_counts_[added.ploidy()];
    cells.common_count += added.common_count();
    std::vector<int32_t> corrections(added.corrections().begin(), added.corrections().end());
    if (!added.compressed_corrections().empty()) {
      corrections = decompress_integers<int32_t>(added.compressed_corrections(), sample_count_);
    }
    if (corrections.empty()) continue;
    cells.corrections.resize(sample_count_);
    std::ranges::transform(cells.corrections, corrections, cells.corrections.begin(), std::plus());
  }
  constexpr size_t kValuesPerRun = 3;
  std::vector<int64_t> values(counts.run_counts().begin(), counts.run_counts().end());
  values.insert(values.end(), counts.runs().begin(), counts.runs().end());
  if (!counts.compressed_runs().empty()) {
    values = decompress_integers<int64_t>(counts.compressed_runs(),
                                          sample_count_ * (1 + (kMaxRunCount * kValuesPerRun)));
  }
  if (counts.first_position() < std::exchange(last_position_, counts.last_position()) ||
      values.empty()) {
    sample_runs_ = {};
  }
  for (size_t sample = 0; sample < sample_runs_.size(); ++sample) {
    const size_t run_count = values.at(sample);
    if (run_count > kMaxRunCount) sample_runs_[sample].run_count = run_count;
    for (size_t index = 0; index < std::min(run_count, kMaxRunCount); ++index) {
      const size_t offset = sample_count_ + (((sample * kMaxRunCount) + index) * kValuesPerRun);
      sample_runs_[sample].append_run({{values.at(offset), values.at(offset + 1)},
                                       static_cast<uint8_t>(values.at(offset + 2))});
    }
  }
}

int64_t PloidyTracker::count_calls(uint32_t sample_index) const {
  int64_t call_count = 0;
  for (const auto& [ploidy, counts] : cell_counts_) call_count += counts.get_count(sample_index);
  return call_count;
}

bool PloidyTracker::has_sparse_calls(uint32_t sample_index) const {
  return 2 * count_calls(sample_index) < std::max<int64_t>(record_count_, 1);
}

uint8_t PloidyTracker::choose_ploidy(uint32_t sample_index) const {
  const int64_t call_count = count_calls(sample_index);
  // Mismapped reads give a sample without chrY a few calls there.
  if (call_count == 0 || (zones_.is_chromosome_y() && has_sparse_calls(sample_index))) {
    return zones_.get_default_ploidy(zone_);
  }
  for (const auto& [ploidy, counts] : cell_counts_) {
    if (100 * counts.get_count(sample_index) >= kMinAgreementPercent * call_count) return ploidy;
  }
  return kUnknownPloidy;
}

bool PloidyTracker::add_exceptions(uint32_t sample_index, proto::PloidyZone& zone) const {
  if (sample_runs_.empty()) return false;
  const auto& [runs, run_count] = sample_runs_[sample_index];
  if (run_count < 2 || run_count > kMaxRunCount) return false;
  for (size_t index = 0; index < run_count; ++index) {
    proto::PloidyException& exception = *zone.add_exceptions();
    exception.set_sample_index(sample_index);
    exception.set_start(index == 0 ? zone_.start : runs[index].range.start);
    exception.set_end(index + 1 == run_count ? zone_.end : runs[index].range.end);
    exception.set_ploidy(runs[index].ploidy);
  }
  return true;
}

std::optional<proto::PloidyZone> PloidyTracker::describe_zone() const {
  proto::PloidyZone zone;
  zone.set_start(zone_.start);
  std::string& ploidies = *zone.mutable_ploidies();
  for (uint32_t sample = 0; sample < sample_count_; ++sample) {
    ploidies.push_back(
        static_cast<char>(add_exceptions(sample, zone) ? kUnknownPloidy : choose_ploidy(sample)));
  }
  return compact_zone(std::move(zone), zones_.get_default_ploidy(zone_));
}

std::optional<proto::PloidyZone> compact_zone(proto::PloidyZone zone, uint8_t default_ploidy) {
  std::string& ploidies = *zone.mutable_ploidies();
  if (ploidies.find_first_not_of(ploidies[0]) != std::string::npos) return zone;
  ploidies.resize(1);
  const bool is_default = static_cast<uint8_t>(ploidies[0]) == default_ploidy;
  if (is_default && zone.exceptions().empty()) return std::nullopt;
  return zone;
}

}  // namespace fidelis
