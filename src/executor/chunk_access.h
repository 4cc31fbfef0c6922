#pragma once

#include <memory>
#include <string>

#include "proto/chunk_access.pb.h"

namespace fidelis {

/// A proto::ChunkAccess that is cheap to copy.
struct ChunkAccess {
  proto::Reconstruction reconstruction = proto::RECONSTRUCTION_NONE;
  /// Null for a server.
  std::shared_ptr<const std::string> grant;
  bool is_grant_renewed = false;

  void fill_message(proto::ChunkAccess& message) const {
    message.set_reconstruction(reconstruction);
    if (grant) message.set_grant(*grant);
    message.set_is_grant_renewed(is_grant_renewed);
  }
  bool operator==(const ChunkAccess&) const = default;
};

}  // namespace fidelis
