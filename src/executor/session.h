#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/config_file.h"
#include "base/mutex.h"
#include "executor/coordinator_call.h"
#include "executor/fallback_coordinators.h"
#include "rpc/revocation_poller.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Returns `path`, or $FIDELIS_CONFIG if `path` is empty and that is set.
std::filesystem::path resolve_config_path(const std::filesystem::path& path);

/// The keys that the configuration files of clients, nodes and coordinators share.
struct SessionConfig {
  /// `coordinators`: addresses, of which one must answer.
  std::vector<std::string> coordinator_addresses;
  /// `standby_coordinators`: tried after those, since one may have replaced a voter.
  std::vector<std::string> standby_addresses;
  /// `tls.ca_file`, `tls.certificate_file`, `tls.key_file`.
  TlsFiles tls;
  /// Of FallbackCoordinators. Only load_file() sets it.
  std::filesystem::path fallback_file;

  static Result<SessionConfig> parse_config(const ConfigFile& file);
  /// Reads a client's file; an empty `path` means $FIDELIS_CONFIG.
  static Result<SessionConfig> load_file(const std::filesystem::path& path);
};

/// A process's connections to one cluster. Thread-safe.
class Session {
 public:
  /// A coordinator that has sent nothing for this long is probably paused or partitioned.
  static constexpr Duration kDefaultInactivityTimeout = 1s;

  /// Opens no connection yet.
  static Result<std::shared_ptr<Session>> create_session(SessionConfig config,
                                                         unsigned io_thread_count = 1);

  RpcClient& get_rpc_client() { return *rpc_client_; }

  /// Calls any coordinator, by the retry policy of docs/internals/format/wire.md.
  /// rpc/method_table.cc decides whether `request` is hedged or has a request ID.
  template <typename Response, typename Request>
  Result<Response> call_coordinator(const Request& request, Duration timeout = 30s,
                                    Duration inactivity_timeout = kDefaultInactivityTimeout) {
    auto reply = call_raw({get_method_info<Request>(), request, timeout, inactivity_timeout, {}});
    return FIDELIS_TRY(RpcClient::parse_reply<Response>(std::move(reply))).message;
  }

  const SessionConfig& get_config() const { return config_; }
  std::vector<std::string> get_coordinator_addresses() const;
  /// Records the current voters. The configured addresses remain as a fallback.
  void set_coordinator_addresses(std::vector<std::string> addresses);

 private:
  Session(SessionConfig config, std::unique_ptr<RpcClient> rpc_client);
  Result<Reply<Buffer>> call_raw(CoordinatorRequest request);
  /// The coordinator that answered last, the other voters, then the configured addresses.
  CoordinatorList get_call_order() const;

  const SessionConfig config_;
  mutable Mutex mutex_;
  std::vector<std::string> coordinator_addresses_ FIDELIS_GUARDED_BY(mutex_);
  std::string preferred_address_ FIDELIS_GUARDED_BY(mutex_);
  RetryBudget retry_budget_;
  RevocationPoller revocation_poller_;
  const FallbackCoordinators fallback_coordinators_;
  std::unique_ptr<RpcClient> rpc_client_;
};

/// Returns how many I/O threads a Session needs to supply `worker_thread_count` decoders or
/// encoders.
constexpr unsigned choose_io_thread_count(unsigned worker_thread_count) {
  return (worker_thread_count + 1) / 2;
}

}  // namespace fidelis
