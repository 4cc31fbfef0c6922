#include "model/info_keys.h"

#include <algorithm>
#include <array>

#include "codec/typed_value.h"

namespace fidelis {

bool is_structural_info_key(std::string_view name) {
  // Those of VCF 4.5, section 3, and the partner position that SV callers write.
  constexpr auto kNames = std::to_array<std::string_view>(
      {"CHR2",   "CIEND",   "CILEN",     "CIPOS",   "CIRB",   "CIRUC",     "END",
       "END2",   "EVENT",   "EVENTTYPE", "HOMLEN",  "HOMSEQ", "IMPRECISE", "MATEID",
       "MEINFO", "METRANS", "PARID",     "POS2",    "RB",     "RN",        "RUB",
       "RUC",    "RUL",     "RUS",       "SVCLAIM", "SVLEN",  "SVTYPE"});
  return std::ranges::find(kNames, name) != kNames.end();
}

bool is_recomputed_info_key(std::string_view name) {
  return name == "AC" || name == "AN" || name == "AF";
}

void remove_info_keys(std::span<const int32_t> key_indexes, InfoColumn& info) {
  if (key_indexes.empty()) return;
  if (info.is_by_key()) {
    std::erase_if(info.keys, [&](const InfoKeyColumn& key) {
      if (!std::ranges::binary_search(key_indexes, key.key_index)) return false;
      for (size_t site_index = 0; site_index < info.pair_counts.size(); ++site_index)
        info.pair_counts[site_index] -= key.pairs.has_value(site_index) ? 1 : 0;
      return true;
    });
    if (info.keys.empty()) info.pairs.offsets.resize(info.pair_counts.size() + 1);
    return;
  }
  InfoColumn kept;
  for (size_t site_index = 0; site_index < info.pair_counts.size(); ++site_index) {
    uint16_t pair_count = 0;
    ByteReader reader(info.pairs.get_value(site_index));
    while (const std::optional<InfoPair> pair = read_info_pair(reader)) {
      if (std::ranges::binary_search(key_indexes, pair->key_index)) continue;
      append_bytes(kept.pairs.bytes, pair->bytes);
      ++pair_count;
    }
    kept.pair_counts.push_back(pair_count);
    kept.pairs.finish_value();
  }
  info = std::move(kept);
}

}  // namespace fidelis
