#include "executor/transport.h"

#include "executor/relay_router.h"
#include "executor/tuning.h"

namespace fidelis {
namespace {

class SessionTransport final : public Transport {
 public:
  explicit SessionTransport(std::shared_ptr<Session> session) : session_(std::move(session)) {}

  void start_call(const std::string& address, const google::protobuf::MessageLite& request,
                  CallOptions options, ReplyCallback callback) override {
    session_->get_rpc_client().start_raw_call(address, request, std::move(options),
                                              std::move(callback));
  }
  void update_nodes(const NodeEndpoints& nodes, size_t slot_count) override {
    relay_router_.assign_relays(nodes, slot_count);
  }
  void start_small_call(const std::string& address, const google::protobuf::MessageLite& request,
                        CallOptions options, ReplyCallback callback) override {
    relay_router_.start_call(address, request, std::move(options), std::move(callback));
  }
  Duration get_inactivity_duration(const std::string& address) override {
    return session_->get_rpc_client().get_inactivity_duration(address);
  }
  void report_corruption(const std::string& address, const ChunkKey& chunk,
                         const ChunkAccess& access) override {
    fidelis::report_corruption(session_->get_rpc_client(), address, chunk, access);
  }
  Result<proto::GetStripesResponse> get_stripes(const proto::GetStripesRequest& request) override {
    return session_->call_coordinator<proto::GetStripesResponse>(request,
                                                                 tuning::kCoordinatorTimeout);
  }
  Result<proto::GetGrantsResponse> get_grants(const proto::GetGrantsRequest& request) override {
    return session_->call_coordinator<proto::GetGrantsResponse>(request,
                                                                tuning::kCoordinatorTimeout);
  }
  Result<proto::Empty> check_snapshot(const proto::CheckSnapshotRequest& request) override {
    return session_->call_coordinator<proto::Empty>(request, tuning::kCoordinatorTimeout);
  }
  Result<RecoveredChunk> recover_primary(const NodeEndpoints& nodes, const proto::Stripe& stripe,
                                         uint32_t slot_index,
                                         const TransferOptions& options) override {
    return recover_chunk(session_->get_rpc_client(), nodes, stripe, slot_index, false, options);
  }

 private:
  const std::shared_ptr<Session> session_;
  RelayRouter relay_router_{session_->get_rpc_client()};
};

}  // namespace

std::shared_ptr<Transport> make_session_transport(std::shared_ptr<Session> session) {
  return std::make_shared<SessionTransport>(std::move(session));
}

}  // namespace fidelis
