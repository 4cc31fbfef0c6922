#include "query/exec/pipeline/staged_tile.h"

#include <algorithm>
#include <cstring>

#include "matrix/call_mask.h"
#include "operators/genotype_section.h"

namespace fidelis {

Status TileInput::decode_cells(std::span<const uint32_t> site_indexes,
                               std::span<const uint32_t> sample_indexes, const CellBlock& output,
                               uint32_t first_output_sample) const {
  const TileReader* const reader = data ? data->index.tile.get() : nullptr;
  const TileSelection selection{site_indexes, sample_indexes, field_ids};
  if (!has_alternate_counts) {
    if (genotypes) return genotypes->decode_cells(selection, output, first_output_sample);
    return cells ? cells->decode_cells(selection, output, first_output_sample)
                 : reader->decode_cells(selection, data->fragments, output, 0, first_output_sample);
  }
  auto* const counts = reinterpret_cast<int8_t*>(output.columns[0].rows[0]) + first_output_sample;
  if (genotypes) return genotypes->decode_alternate_counts(selection, counts, output.sample_count);
  return cells ? cells->decode_alternate_counts(selection, counts, output.sample_count)
               : reader->decode_alternate_counts(selection, data->fragments, counts,
                                                 output.sample_count);
}

Status TileInput::decode_sample(std::span<const uint32_t> site_indexes,
                                const SiteCells& output) const {
  return data->index.tile->decode_sample({site_indexes, samples->sample_indexes, field_ids},
                                         data->fragments, output);
}

Result<CellBlock> TileInput::decode_block(std::span<const uint32_t> site_indexes,
                                          std::span<const uint32_t> sample_indexes) const {
  if (!has_alternate_counts) {
    const TileSelection selection{site_indexes, sample_indexes, field_ids};
    return cells ? cells->decode_block(selection)
                 : data->index.tile->decode_block(selection, data->fragments);
  }
  CellBlock block{
      .site_count = static_cast<uint32_t>(site_indexes.size()),
      .sample_count = static_cast<uint32_t>(sample_indexes.size()),
      .columns = {{field_ids[0], std::vector(site_indexes.size(), kAlternateCountShape)}}};
  block.allocate_rows();
  FIDELIS_TRY(decode_cells(site_indexes, sample_indexes, block, 0));
  return block;
}

Status TileInput::pack_genotypes(std::span<const uint32_t> site_indexes,
                                 std::span<const uint32_t> sample_indexes,
                                 const PackedDestination& destination) const {
  const TileSelection selection{site_indexes, sample_indexes, field_ids};
  if (genotypes) {
    if (mask_fields == nullptr)
      return genotypes->decode_packed_genotypes(selection, 0, destination);
    return genotypes->decode_packed_genotypes(
        {site_indexes, sample_indexes, {&*mask_fields->genotype, 1}},
        *find_failure_flags(mask_fields->mask), destination);
  }
  if (!cells && mask_fields == nullptr)
    return data->index.tile->decode_packed_genotypes(selection, data->fragments, destination);
  return pack_block(FIDELIS_TRY(decode_block(site_indexes, sample_indexes)), 0, site_indexes.size(),
                    destination);
}

Status TileInput::pack_block(const CellBlock& block, uint32_t first_site_index, uint32_t site_count,
                             const PackedDestination& destination) const {
  const std::optional<FieldId> genotype_id =
      mask_fields != nullptr ? mask_fields->genotype : field_ids[0];
  ScratchArena arena;
  for (uint32_t row = 0; row < site_count; ++row) {
    const uint32_t site = first_site_index + row;
    const FieldCells calls = find_field_cells(block, site, genotype_id);
    fidelis::pack_genotypes(calls.get_cells(block.sample_count), block.sample_count,
                            block.allele_counts[site], row, destination);
    if (mask_fields == nullptr || !calls.has_integers()) continue;
    arena.release_bytes();
    const std::string_view failures =
        view_as_text(FIDELIS_TRY(flag_masked_samples(block, site, *mask_fields, arena)));
    for (size_t sample = failures.find('\1'); sample < failures.size();
         sample = failures.find('\1', sample + 1)) {
      destination.set_mask_failure(row, sample);
    }
  }
  return {};
}

size_t choose_samples_per_job(const TileInput& input, size_t site_count) {
  constexpr size_t kJobCellCount = 256 << 10;
  // Jobs then write whole cache lines of a row, or whole words of packed GT.
  constexpr size_t kSampleAlignment = GenotypeWord::kSampleCount;
  if (input.cells || input.genotypes ||
      input.data->index.tile->get_layout() == Layout::kPositionMajor) {
    return input.samples->sample_indexes.size();
  }
  return std::max<size_t>(1, kJobCellCount / site_count / kSampleAlignment) * kSampleAlignment;
}

StagedTile::StagedTile(TileInput input, std::vector<uint32_t> site_indexes)
    : input_(std::move(input)),
      site_indexes_(std::move(site_indexes)),
      samples_per_job_(choose_samples_per_job(input_, site_indexes_.size())),
      parts_((input_.samples->sample_indexes.size() + samples_per_job_ - 1) / samples_per_job_) {
  jobs_.set_job_count(parts_.size());
}

void StagedTile::help_decode() {
  jobs_.run_unclaimed_jobs([this](size_t job_index) -> Status {
    const auto remaining =
        std::span(input_.samples->sample_indexes).subspan(job_index * samples_per_job_);
    const auto sample_indexes = remaining.first(std::min(samples_per_job_, remaining.size()));
    parts_[job_index] = FIDELIS_TRY(input_.decode_block(site_indexes_, sample_indexes));
    return {};
  });
}

size_t StagedTile::find_first_row(uint32_t first_site_index, size_t site_count) const {
  const size_t row =
      std::ranges::lower_bound(site_indexes_, first_site_index) - site_indexes_.begin();
  FIDELIS_CHECK(row + site_count <= site_indexes_.size());
  return row;
}

Status StagedTile::pack_genotypes(const TileInput& input, std::span<const uint32_t> site_indexes,
                                  PackedDestination destination) const {
  const size_t first_row = find_first_row(site_indexes.front(), site_indexes.size());
  for (const CellBlock& part : parts_) {
    FIDELIS_TRY(input.pack_block(part, first_row, site_indexes.size(), destination));
    if (destination.mask_failures != nullptr)
      destination.mask_failures += count_genotype_words(part.sample_count);
    destination.words += count_genotype_words(part.sample_count);
    destination.first_sample_index += part.sample_count;
  }
  return {};
}

Status StagedTile::copy_cells(uint32_t first_site_index, const CellBlock& output) const {
  const size_t first_site = find_first_row(first_site_index, output.site_count);
  for (size_t column = 0; column < output.columns.size(); ++column) {
    const FieldColumn& target = output.columns[column];
    for (uint32_t site = 0; site < output.site_count; ++site) {
      const size_t cell_size = target.shapes[site].get_cell_size();
      uint8_t* next_cell = target.rows[site] + input_.samples->first_output_sample * cell_size;
      for (const CellBlock& part : parts_) {
        const FieldColumn& source = part.columns[column];
        if (source.shapes[first_site + site] != target.shapes[site]) {
          return make_error(ErrorCode::kCorruption,
                            "the tile and the site chunk disagree on field_id={} of site_index={}",
                            target.field_id, site_indexes_[first_site + site]);
        }
        if (cell_size == 0) continue;
        std::memcpy(next_cell, source.rows[first_site + site], part.sample_count * cell_size);
        next_cell += part.sample_count * cell_size;
      }
    }
  }
  return {};
}

}  // namespace fidelis
