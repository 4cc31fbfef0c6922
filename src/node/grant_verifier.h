#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "model/stripe_record.h"
#include "proto/access.pb.h"
#include "proto/chunk_access.pb.h"
#include "rpc/identity.h"

namespace fidelis {

/// Decides what a node sends of a chunk. It reads no clock: a grant expires with its key.
/// Thread-safe.
class GrantVerifier {
 public:
  /// `request_refresh` is called for a grant whose key is unknown, and must not block.
  explicit GrantVerifier(std::function<void()> request_refresh)
      : request_refresh_(std::move(request_refresh)) {}

  void update_keys(const proto::GetAccessListResponse& response);

  /// Returns the samples of the tile whose cells `peer` must not get. A server needs no grant.
  /// `sample_indexes` are those of the task, and empty for all samples.
  /// Errors: kConflict for a grant that has expired or precedes a withdrawal; kNotFound for a chunk
  /// that an erasure has replaced; kPermissionDenied.
  Result<std::vector<uint32_t>> authorize_task(const PeerIdentity& peer, const ChunkKey& key,
                                               const proto::ChunkAccess& access,
                                               std::span<const uint32_t> sample_indexes) const;

  /// As authorize_task(), and refuses a tile with such samples.
  Status authorize_pages(const PeerIdentity& peer, const ChunkKey& key,
                         const proto::ChunkAccess& access) const;

 private:
  struct Keys {
    proto::GrantKeys grant_keys;
    int64_t withdrawal_revision = 0;
    google::protobuf::RepeatedPtrField<proto::BatchWithdrawals> withdrawals;
  };

  const std::function<void()> request_refresh_;
  mutable Mutex mutex_;
  std::shared_ptr<const Keys> keys_ FIDELIS_GUARDED_BY(mutex_) = std::make_shared<Keys>();
};

}  // namespace fidelis
