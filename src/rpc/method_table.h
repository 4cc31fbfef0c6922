#pragma once

#include <cstdint>
#include <string_view>

namespace fidelis {

enum class MethodKind : uint8_t {
  /// Changes no stored state. Only reads are hedged.
  kRead,
  /// Changes the catalog. It has a RequestId, so that only one of its copies takes effect
  /// (catalog/request_log.h).
  kWrite,
  /// A write whose own fields are its ID, such as an attempt ID or a chunk's generation. The ID is
  /// never reused and the write is never undone, so a copy has no effect at any later time.
  kIdempotentWrite,
};

/// The order in which a server starts queued calls (rpc/request_queue.h).
enum class MethodPriority : uint8_t {
  /// Heartbeats, quorum checks and revocations.
  kControl,
  kNormal,
  /// Calls whose rate follows the users' queries. Their handlers must not wait for long.
  kScan,
};

struct MethodInfo {
  /// The full name of the request's protobuf type.
  std::string_view name;
  MethodKind kind;
  MethodPriority priority;
};

/// Does not link unless method_table.cc has a line for `Request`.
template <typename Request>
const MethodInfo& get_method_info();

}  // namespace fidelis
