#pragma once

#include <list>
#include <map>
#include <random>
#include <vector>

#include "executor/transport.h"
#include "operators/tile_task.h"
#include "proto/node.pb.h"
#include "proto/tile_task.pb.h"

namespace fidelis {

/// The chunks of one stripe of GT tiles, without locations.
struct SimulatedStripe {
  static constexpr uint32_t kTileCount = 5;
  static constexpr uint32_t kSiteCount = 2048;
  static constexpr uint32_t kSampleCount = 16;

  static const SimulatedStripe& get_stripe();
  TaskResult run_task(const proto::TileTask& task, uint32_t slot_index, bool is_secondary) const;

  proto::Stripe record;
  /// By slot index and `is_secondary`.
  std::map<std::pair<uint32_t, bool>, Buffer> payloads;
};

enum class NodeFault : uint8_t { kNone, kKilled, kPaused, kSlow, kCorrupt, kShortOfCpu };

/// Nodes that hold copies of the SimulatedStripe, behind one client link, in simulated time. Use it
/// on one thread.
class SimulatedNodes final : public Transport {
 public:
  SimulatedNodes(uint64_t seed, uint32_t node_count, uint32_t stripe_count);

  void start_call(const std::string& address, const google::protobuf::MessageLite& request,
                  CallOptions options, ReplyCallback callback) override;
  Duration get_inactivity_duration(const std::string& address) override;
  void report_corruption(const std::string&, const ChunkKey&, const ChunkAccess&) override {}
  Result<proto::GetStripesResponse> get_stripes(const proto::GetStripesRequest& request) override;
  Result<proto::GetGrantsResponse> get_grants(const proto::GetGrantsRequest&) override;
  Result<proto::Empty> check_snapshot(const proto::CheckSnapshotRequest&) override;
  Result<RecoveredChunk> recover_primary(const NodeEndpoints&, const proto::Stripe&, uint32_t,
                                         const TransferOptions&) override;

  /// Delivers the replies that become due.
  void advance_time(Duration duration);

  std::mt19937_64 random;
  TimePoint now;
  NodeEndpoints endpoints;
  std::vector<proto::Stripe> stripes;
  /// By node ID.
  std::map<uint32_t, NodeFault> faults;
  Duration slow_disk_time = 200ms;
  /// How long each reply occupies the client's link, which is first-in, first-out.
  Duration transfer_time{};

 private:
  /// Returns the ErrorCode of a reconstruction that lacks sources, else 0.
  uint32_t find_decode_error(const proto::ChunkId& chunk_id,
                             const proto::ChunkAccess& access) const;
  Reply<Buffer> read_chunks(const proto::ReadChunksRequest& request, NodeFault fault,
                            Duration node_time) const;
  Reply<Buffer> run_tasks(const proto::RunTasksRequest& request, NodeFault fault,
                          Duration node_time) const;

  std::multimap<TimePoint, std::function<void()>> events_;
  /// When each paused node got its first request.
  std::map<std::string, TimePoint> inactivity_starts_;
  std::list<std::stop_callback<std::function<void()>>> cancellations_;
  TimePoint link_free_time_;
};

}  // namespace fidelis
