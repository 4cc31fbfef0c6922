#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "executor/scan_snapshot.h"

namespace fidelis {

enum class KeyKind : uint8_t { kInfo, kFormat };

/// Returns the IDs that withdrawals have given the INFO and FORMAT keys of the batches.
std::vector<std::string> list_renamed_keys(const ScanSnapshot& snapshot);

/// A name that a selected batch does not define may be the former one of a renamed key, whose
/// values the query would omit. `names` is absent for all keys. `known_names` are the new IDs that
/// the caller has seen. Errors: kInvalidArgument.
Status check_renamed_keys(const ScanSnapshot& snapshot, KeyKind kind,
                          std::optional<std::span<const std::string>> names,
                          std::span<const std::string> known_names);

}  // namespace fidelis
