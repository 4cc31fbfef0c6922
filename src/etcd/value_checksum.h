#pragma once

// etcd checksums its log but not its database, so a member with a flipped bit serves wrong values.

#include <string>
#include <string_view>

#include "base/result.h"

namespace fidelis {

/// Returns `value` followed by a marker and the CRC32C of `key` and `value`.
std::string append_value_checksum(std::string_view key, std::string_view value);

/// Reverses append_value_checksum(). A value with neither the marker nor a valid checksum, as
/// `etcdctl put` writes, is returned unchanged. Errors: kCorruption.
Result<std::string> remove_value_checksum(std::string_view key, std::string stored_value);

}  // namespace fidelis
