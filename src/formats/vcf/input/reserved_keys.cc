#include "formats/vcf/input/reserved_keys.h"

#include <algorithm>

#include "base/text.h"

namespace fidelis {
namespace {

struct ReservedKeys {
  NameKind kind;
  const char* type;
  const char* number;
  std::string_view names;
};

/// INFO/SB is absent, because its Type differs between versions and callers.
constexpr ReservedKeys kReservedKeys[] = {
    {NameKind::kInfo, "Flag", "0", "1000G DB H2 H3 IMPRECISE NOVEL SOMATIC VALIDATED"},
    {NameKind::kInfo, "Float", "1", "BQ MQ"},
    {NameKind::kInfo, "Float", "A", "AF"},
    {NameKind::kInfo, "Integer", ".", "CIEND CILEN CIPOS"},
    {NameKind::kInfo, "Integer", "1", "AN DP END MQ0 NS"},
    {NameKind::kInfo, "Integer", "A", "AC SVLEN"},
    {NameKind::kInfo, "Integer", "R", "AD ADF ADR"},
    {NameKind::kInfo, "String", "1", "AA SVTYPE"},
    {NameKind::kFormat, "Float", "G", "GL GP"},
    {NameKind::kFormat, "Integer", ".", "LAA LAD LPL"},
    {NameKind::kFormat, "Integer", "1", "DP GQ LEN MIN_DP MQ PQ PS"},
    {NameKind::kFormat, "Integer", "2", "HQ"},
    {NameKind::kFormat, "Integer", "A", "EC"},
    {NameKind::kFormat, "Integer", "G", "PL PP"},
    {NameKind::kFormat, "Integer", "R", "AD ADF ADR"},
    {NameKind::kFormat, "String", "1", "FT GT"},
};

}  // namespace

std::optional<HeaderKey> find_reserved_key(NameKind kind, std::string_view name) {
  for (const ReservedKeys& keys : kReservedKeys) {
    if (keys.kind == kind && std::ranges::count(split_text(keys.names, ' '), name) != 0) {
      return HeaderKey{std::string(name), keys.type, keys.number};
    }
  }
  return std::nullopt;
}

}  // namespace fidelis
