#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "model/stripe_record.h"
#include "proto/access.pb.h"
#include "proto/chunk_access.pb.h"
#include "proto/grant.pb.h"
#include "proto/node.pb.h"
#include "rpc/identity.h"

namespace fidelis {

namespace proto {
class RelayCallRequest;
}

/// What a user must not get of one chunk.
struct ChunkRedaction {
  /// Of a tile.
  std::vector<uint32_t> sample_indexes;
  /// Of a site chunk: the INFO keys that a task must omit, and those whose values it masks.
  std::vector<int32_t> hidden_key_indexes;
  std::vector<int32_t> masked_key_indexes;
  bool masks_spans = false;
  bool allows_pages = true;
};

/// Decides what a node sends of a chunk. It reads no clock: a grant expires with its key.
/// Thread-safe.
class GrantVerifier {
 public:
  /// `request_refresh` is called for a grant whose key is unknown, and must not block.
  /// Neither must `check_server_lease`, whose error refuses a server's read.
  GrantVerifier(std::function<void()> request_refresh, std::function<Status()> check_server_lease)
      : request_refresh_(std::move(request_refresh)),
        check_server_lease_(std::move(check_server_lease)) {}

  void update_keys(const proto::GetAccessListResponse& response);
  bool has_server_lease() const { return check_server_lease_().is_ok(); }

  /// Errors: kConflict once the batch is withdrawn, or more than `max_count` of its samples.
  Status check_withdrawn_sample_count(uint64_t attempt_id, uint32_t max_count) const;

  /// Returns what `peer` must not get of the chunk. A server needs no grant.
  /// `sample_indexes` are those of the task, and empty for all samples. With
  /// `hides_later_withdrawals`, a tile's samples that were withdrawn after the grant are redacted.
  /// Errors: kConflict for a grant that has expired or precedes a withdrawal; kNotFound for a chunk
  /// that an erasure has replaced; kPermissionDenied.
  Result<ChunkRedaction> authorize_task(const PeerIdentity& peer, const ChunkKey& key,
                                        const proto::ChunkAccess& access,
                                        std::span<const uint32_t> sample_indexes,
                                        bool hides_later_withdrawals = false) const;

  /// As authorize_task(), and refuses a chunk that only tasks may read.
  Status authorize_pages(const PeerIdentity& peer, const ChunkKey& key,
                         const proto::ChunkAccess& access) const;

  /// A user may write only the primaries that a coordinator has placed on `node_id` for that user.
  /// Errors: kConflict for a grant that has expired; kPermissionDenied.
  Status authorize_write(const PeerIdentity& peer, uint32_t node_id,
                         const proto::WriteChunkRequest& request) const;

  /// A user may make the node verify only a chunk that it was granted. Errors: as
  /// authorize_write().
  Status authorize_report(const PeerIdentity& peer,
                          const proto::ReportCorruptionRequest& request) const;

  /// A user's relayed call must begin with a granted read; the node that has the data checks all of
  /// it. Errors: as authorize_write(); kResourceExhausted.
  Status authorize_relay(const PeerIdentity& peer, const proto::RelayCallRequest& request) const;

 private:
  struct Keys {
    proto::GrantKeys grant_keys;
    int64_t withdrawal_revision = 0;
    google::protobuf::RepeatedPtrField<proto::BatchWithdrawals> withdrawals;
  };

  std::shared_ptr<const Keys> get_keys() const;
  Result<proto::Grant> verify_grant(const Keys& state, const PeerIdentity& peer,
                                    std::string_view signed_grant) const;
  /// Ignores withdrawals, so it must not admit a read.
  Status check_granted_chunk(const PeerIdentity& peer, const proto::ChunkId& chunk_id,
                             std::string_view signed_grant) const;

  const std::function<void()> request_refresh_;
  const std::function<Status()> check_server_lease_;
  mutable Mutex mutex_;
  std::shared_ptr<const Keys> keys_ FIDELIS_GUARDED_BY(mutex_) = std::make_shared<Keys>();
};

}  // namespace fidelis
