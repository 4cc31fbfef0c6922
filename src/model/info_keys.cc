#include "model/info_keys.h"

#include <algorithm>
#include <array>

#include "model/locus_keys.h"

namespace fidelis {

bool is_structural_info_key(std::string_view name) {
  // Those of VCF 4.5, section 3, and the partner position that SV callers write.
  constexpr auto kNames = std::to_array<std::string_view>(
      {"CHR2",   "CIEND",   "CILEN",     "CIPOS",   "CIRB",   "CIRUC",     "END",
       "END2",   "EVENT",   "EVENTTYPE", "HOMLEN",  "HOMSEQ", "IMPRECISE", "MATEID",
       "MEINFO", "METRANS", "PARID",     "POS2",    "RB",     "RN",        "RUB",
       "RUC",    "RUL",     "RUS",       "SVCLAIM", "SVLEN",  "SVTYPE"});
  return std::ranges::find(kNames, name) != kNames.end() ||
         std::ranges::count(kLocusKeyNames, name) > 0;
}

bool is_recomputed_info_key(std::string_view name) {
  return name == "AC" || name == "AN" || name == "AF";
}

}  // namespace fidelis
