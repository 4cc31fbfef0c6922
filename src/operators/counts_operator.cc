#include "operators/counts_operator.h"

#include <algorithm>
#include <numeric>

#include "base/compression.h"
#include "matrix/cell_selection.h"
#include "operators/count_request.h"
#include "operators/derivation_counter.h"
#include "operators/tile_counts.h"

namespace fidelis {
namespace {

/// Counts the stored GT of all selected samples from its bits. Only the evidence needs cells.
Status count_packed_genotypes(const SelectedTile& tile, FieldId genotype_id, bool lists_carriers,
                              DerivationCounter& derivation_counter, proto::TileCounts& encoded) {
  FIDELIS_TRY(tile.decode_packed_slices(
      genotype_id, [&](auto /*site_indexes*/, auto allele_counts, std::span<const PackedRow> rows) {
        GenotypeCounts counts(allele_counts, lists_carriers);
        for (uint32_t site = 0; site < rows.size(); ++site) counts.add_genotypes(site, rows[site]);
        append_tile_counts(counts, tile.selection.sample_indexes.size(), encoded);
        return Status();
      }));
  return derivation_counter.add_tile_evidence(tile);
}

}  // namespace

Result<Bytes> run_counts_operator(const proto::CountsOperator& request, const SelectedTile& tile) {
  const auto sample_count = static_cast<uint32_t>(tile.selection.sample_indexes.size());
  const CallFields fields = decode_call_fields(request.call_fields());
  if (!std::ranges::equal(fields.list_field_ids(), tile.selection.field_ids)) {
    return make_error(ErrorCode::kInvalidArgument, "field_ids differs from call_field_ids");
  }
  const auto [derivations, length_records] = FIDELIS_TRY(decode_derivations(request, sample_count));
  DerivationCounter derivation_counter(derivations, length_records, fields);
  FIDELIS_TRY(check_evidence_size(derivation_counter.get_site_count(), sample_count));
  const SampleSubsets groups = FIDELIS_TRY(decode_groups(request, sample_count));
  const GroupTallyLimit limit(groups, request.lists_carriers());
  uint64_t allele_count = 0;
  proto::TileCounts encoded;
  while (encoded.groups_size() < request.groups_size()) encoded.add_groups();
  ScratchArena arena;
  const auto count_slice = [&](std::span<const uint32_t> site_indexes,
                               const CellBlock& cells) -> Status {
    allele_count =
        std::accumulate(cells.allele_counts.begin(), cells.allele_counts.end(), allele_count);
    if (!limit.admits_sites(tile.selection.site_indexes.size(), allele_count) ||
        derivations.size() > limit.get_max_row_count()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the tallies of group_count={} exceed the memory of a task: site_count={} "
                        "derivation_count={}",
                        groups.size(), tile.selection.site_indexes.size(), derivations.size());
    }
    GenotypeCounts counts(cells.allele_counts, request.lists_carriers());
    std::vector<GenotypeCounts> group_counts(groups.size(), counts);
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      arena.release_bytes();
      const FieldCells genotypes = FIDELIS_TRY(read_genotypes(cells, site, fields, arena));
      counts.add_genotypes(site, genotypes, sample_count, 0);
      for (size_t index = 0; index < groups.size(); ++index) {
        group_counts[index].add_genotypes(site, select_cells(genotypes, groups[index], arena),
                                          groups[index].size(), 0);
      }
      FIDELIS_TRY(derivation_counter.add_site(site_indexes[site], cells, site));
    }
    append_tile_counts(counts, sample_count, encoded);
    for (int index = 0; index < encoded.groups_size(); ++index) {
      append_tile_counts(group_counts[index], groups[index].size(), *encoded.mutable_groups(index));
    }
    return {};
  };
  const bool counts_stored_bits = fields.genotype && !fields.computes_genotypes() &&
                                  groups.empty() && tile.hidden_sample_indexes.empty() &&
                                  tile.reader.get_layout() == Layout::kPositionMajor &&
                                  sample_count == tile.reader.get_sample_count();
  FIDELIS_TRY(counts_stored_bits
                  ? count_packed_genotypes(tile, *fields.genotype, request.lists_carriers(),
                                           derivation_counter, encoded)
                  : tile.decode_slices(count_slice));
  const auto tallies = derivation_counter.compute_tallies(0, sample_count, groups);
  append_derived_counts(tallies.total, sample_count, encoded);
  for (int index = 0; index < encoded.groups_size(); ++index) {
    append_derived_counts(tallies.groups[index], groups[index].size(),
                          *encoded.mutable_groups(index));
  }
  drop_zero_columns(encoded);
  return compress_zstd(view_as_bytes(encoded.SerializeAsString()), 1);
}

Result<proto::TileCounts> parse_counts_result(ByteSpan result) {
  constexpr size_t kMaxSizeBytes = size_t{1} << 30;
  const Buffer serialized = FIDELIS_TRY(decompress_zstd(result, kMaxSizeBytes));
  proto::TileCounts counts;
  if (counts.ParseFromArray(serialized.data(), static_cast<int>(serialized.size()))) return counts;
  return make_error(ErrorCode::kCorruption, "invalid TileCounts: size_bytes={}", serialized.size());
}

}  // namespace fidelis
