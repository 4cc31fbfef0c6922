#pragma once

#include <optional>

#include "formats/vcf/input/batch_header.h"

namespace fidelis {

/// Returns the definition that the VCF specification gives an INFO or FORMAT key, if any.
std::optional<HeaderKey> find_reserved_key(NameKind kind, std::string_view name);

}  // namespace fidelis
