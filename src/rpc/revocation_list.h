#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "rpc/rpc_server.h"

namespace fidelis {

/// The certificates that a server refuses. The list only grows and is kept on disk, so neither a
/// restart nor a stale catalog readmits a user. Thread-safe.
class RevocationList {
 public:
  /// Loads `file` when it exists, and becomes the authorizer of `server` and its handler of
  /// AddRevocationsRequest. `server` must not be serving yet, and must stop serving before the list
  /// is destroyed.
  static Result<std::unique_ptr<RevocationList>> attach_to_server(RpcServer& server,
                                                                  std::filesystem::path file);

  /// Refuses these certificates from now on and closes their connections. Blocks on the disk only
  /// when one is new.
  void add_serial_numbers(const std::vector<std::string>& serial_numbers);

  std::vector<std::string> list_serial_numbers() const;

 private:
  RevocationList(RpcServer& server, std::filesystem::path file)
      : server_(server), file_(std::move(file)) {}
  bool is_revoked(const PeerIdentity& peer) const;

  RpcServer& server_;
  const std::filesystem::path file_;
  /// Orders the writes of `file_` without blocking the authorizer.
  std::mutex file_mutex_;
  mutable std::mutex mutex_;
  std::set<std::string> serial_numbers_;
  ThreadPool pool_{1};
};

}  // namespace fidelis
