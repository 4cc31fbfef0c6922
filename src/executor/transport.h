#pragma once

#include <functional>
#include <memory>
#include <string>

#include "executor/chunk_recovery.h"
#include "executor/session.h"
#include "proto/coordinator.pb.h"
#include "proto/grant.pb.h"
#include "proto/snapshot_check.pb.h"

namespace fidelis {

struct ChunkAccess;

/// Returns the current time. Thread-safe.
using TimeSource = std::function<TimePoint()>;

/// All that the executor asks of other processes, so that a simulation can replace them.
/// Thread-safe.
class Transport {
 public:
  using ReplyCallback = std::function<void(Result<Reply<Buffer>>)>;

  static constexpr uint64_t kMaxSmallCallBytes = 64 << 10;

  virtual ~Transport() = default;

  /// These two are as in RpcClient.
  virtual void start_call(const std::string& address, const google::protobuf::MessageLite& request,
                          CallOptions options, ReplyCallback callback) = 0;
  virtual Duration get_inactivity_duration(const std::string& address) = 0;
  virtual void report_corruption(const std::string& address, const ChunkKey& chunk,
                                 const ChunkAccess& access) = 0;

  /// Takes the node list of a coordinator's response, and the number of slots that are about to be
  /// read, or zero if that is unknown.
  virtual void update_nodes(const NodeEndpoints&, size_t /*slot_count*/) {}
  /// As start_call(), for a user's read with a response of about kMaxSmallCallBytes or less that no
  /// large read from the node is likely to follow. It may pass through another node.
  virtual void start_small_call(const std::string& address,
                                const google::protobuf::MessageLite& request, CallOptions options,
                                ReplyCallback callback) {
    start_call(address, request, std::move(options), std::move(callback));
  }

  /// These block. The first three call a coordinator, and the last is recover_chunk().
  virtual Result<proto::GetStripesResponse> get_stripes(
      const proto::GetStripesRequest& request) = 0;
  virtual Result<proto::GetGrantsResponse> get_grants(const proto::GetGrantsRequest& request) = 0;
  virtual Result<proto::Empty> check_snapshot(const proto::CheckSnapshotRequest& request) = 0;
  virtual Result<RecoveredChunk> recover_primary(const NodeEndpoints& nodes,
                                                 const proto::Stripe& stripe, uint32_t slot_index,
                                                 const TransferOptions& options) = 0;
};

std::shared_ptr<Transport> make_session_transport(std::shared_ptr<Session> session);

}  // namespace fidelis
