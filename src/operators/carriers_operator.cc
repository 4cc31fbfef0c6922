#include "operators/carriers_operator.h"

#include <utility>

#include "base/byte_io.h"
#include "matrix/allele_count_table.h"
#include "operators/count_request.h"

namespace fidelis {

Result<Bytes> run_carriers_operator(const proto::CarriersOperator& request,
                                    const SelectedTile& tile) {
  const CallFields fields = decode_call_fields(request.call_fields());
  Bytes result;
  uint32_t previous_index = 0;
  FIDELIS_TRY(
      tile.decode_slices([&](std::span<const uint32_t> site_indexes, const CellBlock& cells) {
        for (const uint32_t site :
             find_carrier_sites(count_site_alleles(cells, fields), cells.allele_counts)) {
          const uint32_t site_index = site_indexes[site];
          append_varint(result, site_index - std::exchange(previous_index, site_index));
        }
        return Status();
      }));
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
