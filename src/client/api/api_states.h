#pragma once

#include <memory>
#include <mutex>
#include <stop_token>

#include "fidelis/scan_client.h"
#include "query/plan/scan_client.h"

/// What the classes of include/fidelis wrap. Here `fidelis::` names the internal type.
namespace fidelis::api {

struct SessionConfig::State {
  fidelis::SessionConfig config;
};

struct Session::State {
  std::shared_ptr<fidelis::Session> session;
};

struct ThreadPool::State {
  std::shared_ptr<fidelis::ThreadPool> pool;
};

struct ScanClient::State : fidelis::ScanClient {
  using ScanClient::ScanClient;
};

struct Scan::State {
  /// Outlives `scan`.
  std::shared_ptr<const fidelis::ScanClient> client;
  std::unique_ptr<fidelis::Scan> scan;
  std::stop_source stop_source;
  /// Made by the first get_snapshot().
  std::once_flag snapshot_flag;
  ScanSnapshot snapshot;
};

fidelis::ScanRequest convert_request(const ScanRequest& request);

/// Moves the data of `block`.
RowBlock convert_block(fidelis::RowBlock block);

}  // namespace fidelis::api
