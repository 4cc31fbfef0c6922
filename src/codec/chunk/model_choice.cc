#include "codec/chunk/model_choice.h"

#include <numeric>

#include "codec/chunk/encoded_segment.h"
#include "codec/chunk/segment_encoder.h"
#include "codec/simd/scratch_memory.h"
#include "codec/tile_encoder.h"

namespace fidelis::codec {
namespace {

/// Returns a view of up to `site_count` sites.
CellBlock slice_sites(const CellBlock& cells, uint32_t first_site, uint32_t site_count) {
  site_count = std::min(site_count, cells.site_count - first_site);
  const auto slice = [&](const auto& values) {
    return std::vector(values.begin() + first_site, values.begin() + first_site + site_count);
  };
  CellBlock result{site_count, cells.sample_count, slice(cells.allele_counts)};
  for (const FieldColumn& column : cells.columns)
    result.columns.push_back({column.field_id, slice(column.shapes), slice(column.rows)});
  return result;
}

uint64_t choose_run_count(uint64_t candidate_count) {
  constexpr uint64_t kMinRunCount = 4;
  constexpr uint64_t kMaxRunCount = 16;
  return std::min(candidate_count, std::clamp(candidate_count / 32, kMinRunCount, kMaxRunCount));
}

ChunkHeader fit_quickly(ChunkHeader header, const CellBlock& cells) {
  ModelFitter fitter(header);
  fitter.add_cells(cells);
  fitter.fit_models(FitEffort::kFast);
  return header;
}

/// All samples share their streams, so that the padding of short ones does not count.
uint64_t measure_streams(ChunkHeader header, const CellBlock& cells) {
  header.unit_sample_count = header.sample_count;
  const Bytes segment = encode_segment(header, cells);
  return segment.size() - SegmentTable::get_table_size(segment);
}

}  // namespace

Status fit_chunk_models(const SegmentLoader& load_segment, ChunkHeader& header) {
  const ScratchScope scratch_scope;
  const uint32_t run_site_count = choose_block_site_count(header.sample_count);
  const uint64_t candidate_count = (header.fit_site_count + run_site_count - 1) / run_site_count;
  const uint64_t run_count = choose_run_count(candidate_count);
  ModelFitter fitter(header);
  std::optional<uint32_t> loaded_index;
  CellBlock cells;
  for (uint64_t run = 0; run < run_count; ++run) {
    const uint32_t first_site = (2 * run + 1) * candidate_count / (2 * run_count) * run_site_count;
    if (const uint32_t index = first_site / kSegmentSiteCount; index != loaded_index) {
      cells = {};
      cells = FIDELIS_TRY(load_segment(index));
      loaded_index = index;
    }
    fitter.add_cells(slice_sites(cells, first_site % kSegmentSiteCount, run_site_count));
  }
  fitter.fit_models(FitEffort::kThorough);
  return {};
}

std::vector<uint32_t> choose_probed_segments(std::span<const uint64_t> segment_sizes) {
  constexpr uint64_t kMaxProbeCount = 4;
  constexpr uint64_t kSegmentsPerProbe = 8;
  // The models come from the first segment.
  std::vector<uint32_t> indexes(segment_sizes.size() - 1);
  std::iota(indexes.begin(), indexes.end(), 1);
  std::ranges::sort(indexes, {},
                    [&](uint32_t index) { return std::pair(segment_sizes[index], index); });
  const uint64_t size_bytes = std::reduce(segment_sizes.begin() + 1, segment_sizes.end());
  const uint64_t probe_count = std::min(kMaxProbeCount, indexes.size() / kSegmentsPerProbe + 1);
  std::vector<uint32_t> probed;
  uint64_t end_offset = 0;
  for (const uint32_t index : indexes) {
    end_offset += segment_sizes[index];
    if (end_offset * 2 * probe_count > size_bytes * (2 * probed.size() + 1))
      probed.push_back(index);
  }
  std::ranges::sort(probed);
  return probed;
}

double measure_refit_gain(const ChunkHeader& header, const CellBlock& cells) {
  const uint32_t run_site_count =
      std::min(choose_block_site_count(header.sample_count), cells.site_count / 2);
  if (run_site_count == 0) return 0;
  // Models are always better on the very cells that they were fitted to, so another run tests them.
  const uint32_t middle_site = cells.site_count / 2;
  const ChunkHeader refitted =
      fit_quickly(header, slice_sites(cells, middle_site - run_site_count, run_site_count));
  const CellBlock run = slice_sites(cells, middle_site, run_site_count);
  return 1 - static_cast<double>(measure_streams(refitted, run)) /
                 static_cast<double>(measure_streams(header, run));
}

uint64_t measure_stream_size(const ChunkHeader& header, const CellBlock& cells) {
  const ScratchScope scratch_scope;
  return measure_streams(fit_quickly(header, cells), cells);
}

}  // namespace fidelis::codec
