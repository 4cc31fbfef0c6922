#include "query/output/calls/sparse_call_source.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "codec/byte_column.h"
#include "matrix/cell_selection.h"
#include "matrix/local_alleles.h"

namespace fidelis {
namespace {

constexpr uint32_t kUnselected = UINT32_MAX;

std::vector<uint32_t> map_output_samples(std::span<const TileSamples> tiles) {
  const auto is_whole = [](const TileSamples& tile) {
    return tile.sample_indexes.size() == tile.tile_sample_count;
  };
  std::vector<uint32_t> output_samples;
  if (std::ranges::all_of(tiles, is_whole)) return output_samples;
  for (const TileSamples& tile : tiles) {
    const size_t offset = output_samples.size();
    output_samples.resize(offset + tile.tile_sample_count, kUnselected);
    for (uint32_t next = tile.first_output_sample; const uint32_t sample : tile.sample_indexes)
      output_samples[offset + sample] = next++;
  }
  return output_samples;
}

}  // namespace

SparseCallSource::SparseCallSource(TaskExecutor& executor, const CallBatch& batch,
                                   const CarrierChunk& chunk, bool keeps_blocks)
    : executor_(executor),
      batch_(batch),
      chunk_(chunk),
      keeps_blocks_(keeps_blocks),
      reader_(chunk.header, *chunk.section, batch.field_ids,
              std::bind_front(&SparseCallSource::open_page, this)),
      fields_(batch.fetched_fields.dependences.size()) {
  for (const FieldId field_id : batch.fetched_fields.field_ids)
    column_indexes_.push_back(std::ranges::find(batch.field_ids, field_id) -
                              batch.field_ids.begin());
}

uint64_t SparseCallSource::plan_site(uint32_t site_index, bool is_likely_common) {
  return plan_page(kRareCarrierExtent, site_index) +
         (is_likely_common ? plan_page(kCommonCarrierExtent, site_index) : 0);
}

uint64_t SparseCallSource::plan_page(size_t extent_index, uint32_t site_index) {
  SparsePage& latest = latest_pages_[extent_index];
  if (site_index >= latest.first_site_index && site_index < latest.get_end_site_index()) return 0;
  const std::span<const SparsePage> pages =
      chunk_.section->extents[extent_index].find_pages(site_index, site_index + 1);
  if (pages.empty()) return 0;
  latest = planned_pages_.emplace_back(pages[0]);
  return latest.range.size;
}

void SparseCallSource::start_read() {
  if (planned_pages_.empty()) return;
  read_ =
      executor_.read_sparse_chunk(batch_.batch_index, *chunk_.located,
                                  [ranges = plan_sparse_ranges(std::exchange(planned_pages_, {}))](
                                      const SparseIndex&) { return ranges; });
}

bool SparseCallSource::wait_for_pages() {
  if (read_.valid()) {
    Result<SparseData> data = read_.get();
    has_failed_ |= !data;
    if (data) fragments_.push_back(std::move(data->fragments));
  }
  return !has_failed_;
}

Result<ByteSpan> SparseCallSource::open_page(const SparsePage& page) {
  for (const ChunkFragments& fragments : fragments_) {
    if (fragments.find_range(page.range) != nullptr) return open_sparse_page(page, fragments);
  }
  planned_pages_.push_back(page);
  return make_error(ErrorCode::kNotFound, "the page has not been read");
}

Result<bool> SparseCallSource::read_frame(const CallFrame& frame, CallStorage& storage,
                                          const CarrierSink& sink) {
  if (output_samples_.empty()) output_samples_ = map_output_samples(chunk_.tiles);
  for (const RequestedAllele& allele : frame) {
    const AlleleMask mask = make_allele_mask(allele.allele_index);
    const Result<const SiteCarriers*> found = reader_.find_carriers(allele.site_index, mask);
    if (found ? *found == nullptr : found.get_error().code == ErrorCode::kNotFound) continue;
    has_failed_ = !found || ((*found)->omitted_alleles & mask) != 0;
    if (has_failed_) return false;
    const SiteCarriers& carriers = **found;
    if (carriers.sample_indexes.empty()) continue;
    genotype_arena_.release_bytes();
    const Result<FieldCells> genotypes =
        read_genotypes(carriers.cells, 0, batch_.call_fields, genotype_arena_);
    // The error may be of a sample that is not selected.
    has_failed_ = !genotypes || !genotypes->has_integers();
    if (has_failed_) return false;
    fields_[0] = *genotypes;
    for (size_t index = 0; index < column_indexes_.size(); ++index) {
      const FieldColumn& column = carriers.cells.columns[column_indexes_[index]];
      fields_[index + 1] = {column.shapes[0], column.rows[0]};
    }
    const bool selects_all = select_ranks(carriers, allele.allele_index);
    if (selects_all || !ranks_.empty())
      FIDELIS_TRY(sink(allele, copy_carriers(carriers, selects_all, storage.arena), fields_));
  }
  if (!keeps_blocks_) {
    reader_.release_blocks();
    genotype_arena_ = {};
    ranks_ = std::vector<uint32_t>();
  }
  const bool is_complete = planned_pages_.empty();
  start_read();
  return is_complete;
}

bool SparseCallSource::select_ranks(const SiteCarriers& carriers, uint32_t allele_index) {
  const uint32_t carrier_count = carriers.cells.sample_count;
  const uint32_t allele_count = carriers.cells.allele_counts[0];
  if (allele_count != 2 || batch_.call_fields.computes_genotypes()) {
    ranks_.clear();
    append_carriers(
        packer_.pack_row(fields_[0].get_cells(carrier_count), carrier_count, allele_count),
        allele_index, 0, ranks_);
  } else if (output_samples_.empty()) {
    return true;
  } else {
    ranks_.resize(carrier_count);
    std::iota(ranks_.begin(), ranks_.end(), 0);
  }
  if (!output_samples_.empty()) {
    size_t selected_count = 0;
    for (const uint32_t rank : ranks_) {
      ranks_[selected_count] = rank;
      selected_count += output_samples_[carriers.sample_indexes[rank]] != kUnselected;
    }
    ranks_.resize(selected_count);
  }
  return ranks_.size() == carrier_count;
}

std::span<const uint32_t> SparseCallSource::copy_carriers(const SiteCarriers& carriers,
                                                          bool selects_all, ScratchArena& arena) {
  const size_t carrier_count = selects_all ? carriers.sample_indexes.size() : ranks_.size();
  size_t carrier_bytes = sizeof(uint32_t);
  for (const FieldCells& field : fields_) carrier_bytes += field.shape.get_cell_size();
  uint8_t* output = arena.allocate_bytes((carrier_count * carrier_bytes) + sizeof(uint32_t));
  output += (0 - reinterpret_cast<uintptr_t>(output)) % sizeof(uint32_t);
  const auto copy_cells = [&](const uint8_t* input, size_t cell_size) {
    if (selects_all) {
      copy_padded(input, carrier_count * cell_size, output);
    } else {
      gather_cells(input, cell_size, ranks_, output);
    }
    return std::exchange(output, output + (carrier_count * cell_size));
  };
  const auto* const stored_samples =
      reinterpret_cast<const uint8_t*>(carriers.sample_indexes.data());
  const std::span samples(reinterpret_cast<uint32_t*>(copy_cells(stored_samples, sizeof(uint32_t))),
                          carrier_count);
  for (FieldCells& field : fields_) {
    if (const size_t cell_size = field.shape.get_cell_size())
      field.data = copy_cells(field.data, cell_size);
  }
  if (output_samples_.empty()) {
    for (const uint32_t offset = chunk_.tiles[0].first_output_sample; uint32_t& sample : samples)
      sample += offset;
  } else {
    for (uint32_t& sample : samples) sample = output_samples_[sample];
  }
  return samples;
}

}  // namespace fidelis
