#include "operators/carriers_operator.h"

#include <algorithm>
#include <utility>

#include "base/byte_io.h"
#include "matrix/allele_count_table.h"
#include "operators/count_request.h"

namespace fidelis {
namespace {

/// Decides the sites that are kUndecided in `states`, which has one element per selected site.
Status decide_carriers(SelectedTile tile, const CallFields& fields,
                       std::span<CarrierState> states) {
  std::vector<uint32_t> site_indexes;
  std::vector<CarrierState*> undecided;
  for (auto state = states.begin();
       (state = std::find(state, states.end(), CarrierState::kUndecided)) != states.end();
       ++state) {
    site_indexes.push_back(tile.selection.site_indexes[state - states.begin()]);
    *undecided.emplace_back(&*state) = CarrierState::kOther;
  }
  tile.selection.site_indexes = site_indexes;
  return tile.decode_slices([&](std::span<const uint32_t> slice, const CellBlock& cells) -> Status {
    const AlleleCountTable table = FIDELIS_TRY(count_site_alleles(cells, fields));
    for (const uint32_t site : find_carrier_sites(table, cells.allele_counts))
      *undecided[&slice[site] - site_indexes.data()] = CarrierState::kCarrier;
    return {};
  });
}

}  // namespace

Result<Bytes> run_carriers_operator(const proto::CarriersOperator& request,
                                    const SelectedTile& tile) {
  const CallFields fields = decode_call_fields(request.call_fields());
  const TileSelection& selection = tile.selection;
  std::vector<CarrierState> states(selection.site_indexes.size(), CarrierState::kUndecided);
  if (tile.reader.has_sample_units() && selection.sample_indexes.size() == 1 &&
      tile.hidden_sample_indexes.empty() && !fields.computes_genotypes() &&
      selection.field_ids.size() == 1 && selection.field_ids[0] == fields.genotype) {
    FIDELIS_TRY(tile.reader.decode_carrier_states(selection, tile.fragments, states));
  }
  FIDELIS_TRY(decide_carriers(tile, fields, states));
  // Listed first, because whether a site has a carrier is not predictable.
  std::vector<uint32_t> carriers(std::ranges::count(states, CarrierState::kCarrier) + 1);
  uint32_t* next_carrier = carriers.data();
#pragma clang loop unroll_count(4)
  for (const uint32_t* site_index = selection.site_indexes.data();
       const CarrierState state : states) {
    *next_carrier = *site_index++;
    next_carrier += state == CarrierState::kCarrier;
  }
  carriers.pop_back();
  Bytes result;
  result.reserve(carriers.size());
  for (uint32_t previous_index = 0; const uint32_t site_index : carriers)
    append_varint(result, site_index - std::exchange(previous_index, site_index));
  return result;
}

Status mark_carrier_sites(ByteSpan result, std::span<uint64_t> site_bits) {
  uint64_t site_index = 0;
  for (ByteReader reader(result); !reader.get_remaining().empty();) {
    site_index += reader.read_varint();
    if (reader.has_failed() || site_index / 64 >= site_bits.size()) {
      return make_error(ErrorCode::kCorruption, "a carrier is outside the tile: site_index={}",
                        site_index);
    }
    site_bits[site_index / 64] |= uint64_t{1} << (site_index % 64);
  }
  return {};
}

}  // namespace fidelis
