#include "executor/session.h"

#include <algorithm>
#include <condition_variable>
#include <cstdlib>
#include <map>
#include <optional>

#include "base/random.h"

namespace fidelis {
namespace {

/// A silence is noticed at most this fraction of its limit late.
constexpr int kPollsPerSilenceLimit = 6;
/// With 3 machines down, one of the silent coordinator and these is live.
constexpr size_t kHedgeCallCount = 3;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 1s;

/// The calls of one request, at most one per coordinator at a time.
struct Attempts {
  std::mutex mutex;
  std::condition_variable condition;
  std::map<std::string, CancelFunction> pending_calls;
  std::optional<Result<Reply<Buffer>>> final_reply;
  std::string final_address;
  /// The latest retryable error of each coordinator.
  std::map<std::string, Error> errors;

  /// Transport errors name their address, so the message that most voters share is the reason.
  Error select_error(const std::vector<std::string>& voter_addresses) const {
    Error selected_error{ErrorCode::kTimeout, "no reply"};
    std::map<std::string, int> counts;
    for (const std::string& address : voter_addresses) {
      const auto error = errors.find(address);
      if (error == errors.end()) continue;
      if (++counts[error->second.message] > counts[selected_error.message]) {
        selected_error = error->second;
      }
    }
    return selected_error;
  }

  void record_reply(const std::string& address, Result<Reply<Buffer>> reply) {
    const std::lock_guard lock(mutex);
    pending_calls.erase(address);
    if (!reply && reply.get_error().is_retryable()) {
      errors.insert_or_assign(address, reply.get_error());
    } else if (!final_reply) {
      final_reply = std::move(reply);
      final_address = address;
    }
    condition.notify_all();
  }
};

}  // namespace

std::filesystem::path resolve_config_path(const std::filesystem::path& path) {
  const char* const environment_path = std::getenv("FIDELIS_CONFIG");
  return path.empty() && environment_path != nullptr ? environment_path : path;
}

Result<SessionConfig> SessionConfig::parse_config(const ConfigFile& file) {
  SessionConfig config;
  config.coordinator_addresses = FIDELIS_TRY(file.get_strings("coordinators"));
  config.standby_addresses = FIDELIS_TRY(file.get_strings("standby_coordinators"));
  config.tls.ca_file = FIDELIS_TRY(file.get_path("tls.ca_file"));
  config.tls.certificate_file = FIDELIS_TRY(file.get_path("tls.certificate_file"));
  config.tls.key_file = FIDELIS_TRY(file.get_path("tls.key_file"));
  return config;
}

Result<SessionConfig> SessionConfig::load_file(const std::filesystem::path& path) {
  const std::filesystem::path resolved_path = resolve_config_path(path);
  if (resolved_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no client configuration: pass --config FILE or set FIDELIS_CONFIG");
  }
  const ConfigFile file = FIDELIS_TRY(ConfigFile::load_file(resolved_path));
  SessionConfig config = FIDELIS_TRY(parse_config(file));
  FIDELIS_TRY(file.check_unknown_keys());
  return config;
}

Result<std::shared_ptr<Session>> Session::create_session(SessionConfig config,
                                                         unsigned io_thread_count) {
  if (config.coordinator_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "configuration key coordinators is empty");
  }
  auto rpc_client = FIDELIS_TRY(
      RpcClient::create_client({.tls = config.tls, .io_thread_count = io_thread_count}));
  return std::shared_ptr<Session>(new Session(std::move(config), std::move(rpc_client)));
}

Session::Session(SessionConfig config, std::unique_ptr<RpcClient> rpc_client)
    : config_(std::move(config)),
      coordinator_addresses_(config_.coordinator_addresses),
      preferred_address_(
          coordinator_addresses_[generate_random_id() % coordinator_addresses_.size()]),
      rpc_client_(std::move(rpc_client)) {}

std::vector<std::string> Session::get_coordinator_addresses() const {
  const std::lock_guard lock(mutex_);
  return coordinator_addresses_;
}

void Session::set_coordinator_addresses(std::vector<std::string> addresses) {
  const std::lock_guard lock(mutex_);
  if (!addresses.empty()) coordinator_addresses_ = std::move(addresses);
}

std::vector<std::string> Session::get_call_order() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> addresses = coordinator_addresses_;
  if (std::ranges::find(addresses, preferred_address_) == addresses.end()) {
    addresses.push_back(preferred_address_);
  }
  std::ranges::rotate(addresses, std::ranges::find(addresses, preferred_address_));
  for (const auto* fallback : {&config_.coordinator_addresses, &config_.standby_addresses}) {
    for (const std::string& address : *fallback) {
      if (std::ranges::find(addresses, address) == addresses.end()) addresses.push_back(address);
    }
  }
  return addresses;
}

Result<Reply<Buffer>> Session::call_raw(const google::protobuf::MessageLite& request,
                                        Duration timeout, Duration silence_limit) {
  const TimePoint deadline = Clock::now() + timeout;
  const auto attempts = std::make_shared<Attempts>();
  std::vector<std::string> addresses = get_call_order();
  size_t next_index = 0;
  Duration retry_delay = kMinRetryDelay;
  const auto is_silent = [&](const auto& call) {
    return rpc_client_->get_silence_duration(call.first) > silence_limit;
  };
  const auto start_call = [&](const std::string& address) {
    if (attempts->pending_calls.contains(address)) return;
    attempts->pending_calls[address] = rpc_client_->start_raw_call(
        address, request, {.timeout = deadline - Clock::now()},
        [attempts, address](auto reply) { attempts->record_reply(address, std::move(reply)); });
  };

  std::unique_lock lock(attempts->mutex);
  while (!attempts->final_reply && Clock::now() < deadline) {
    if (!std::ranges::all_of(attempts->pending_calls, is_silent)) {
      attempts->condition.wait_for(lock, silence_limit / kPollsPerSilenceLimit);
    } else if (next_index == addresses.size()) {
      attempts->condition.wait_for(lock, std::min(retry_delay, deadline - Clock::now()),
                                   [&] { return attempts->final_reply.has_value(); });
      retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
      addresses = get_call_order();
      next_index = 0;
    } else {
      const size_t call_count = attempts->pending_calls.empty() ? 1 : kHedgeCallCount;
      const size_t end_index = std::min(next_index + call_count, addresses.size());
      for (; next_index < end_index; ++next_index) start_call(addresses[next_index]);
    }
  }
  for (const auto& [address, cancel_call] : attempts->pending_calls) cancel_call();
  if (!attempts->final_reply) {
    return attempts->select_error(get_coordinator_addresses())
        .add_context(fmt::format("no coordinator completed the request within {:.0f} s",
                                 convert_to_seconds(timeout)));
  }
  const std::lock_guard session_lock(mutex_);
  preferred_address_ = attempts->final_address;
  return *attempts->final_reply;
}

}  // namespace fidelis
