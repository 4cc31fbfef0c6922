#include "executor/session.h"

#include <algorithm>
#include <cstdlib>

#include "base/random.h"
#include "cluster/failover_mode.h"
#include "proto/request_log.pb.h"

namespace fidelis {
namespace {

std::vector<std::string> list_configured_addresses(const SessionConfig& config) {
  std::vector<std::string> addresses = config.coordinator_addresses;
  addresses.insert(addresses.end(), config.standby_addresses.begin(),
                   config.standby_addresses.end());
  return addresses;
}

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
  std::error_code error;
  config.fallback_file = absolute(resolved_path, error) += ".coordinators";
  return config;
}

Result<std::shared_ptr<Session>> Session::create_session(SessionConfig config,
                                                         unsigned io_thread_count) {
  if (config.coordinator_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "configuration key coordinators is empty");
  }
  RpcClientOptions options{.tls = config.tls, .io_thread_count = io_thread_count};
  if (is_failover_disabled()) options.inactivity_timeout = 10min;
  auto rpc_client = FIDELIS_TRY(RpcClient::create_client(options));
  return std::shared_ptr<Session>(new Session(std::move(config), std::move(rpc_client)));
}

Session::Session(SessionConfig config, std::unique_ptr<RpcClient> rpc_client)
    : config_(std::move(config)),
      coordinator_addresses_(config_.coordinator_addresses),
      preferred_address_(
          coordinator_addresses_[generate_random_id() % coordinator_addresses_.size()]),
      fallback_coordinators_(config_.fallback_file, list_configured_addresses(config_)),
      rpc_client_(std::move(rpc_client)) {}

std::vector<std::string> Session::get_coordinator_addresses() const {
  const MutexLock lock(mutex_);
  return coordinator_addresses_;
}

void Session::set_coordinator_addresses(std::vector<std::string> addresses) {
  const MutexLock lock(mutex_);
  if (!addresses.empty()) coordinator_addresses_ = std::move(addresses);
}

CoordinatorList Session::get_call_order() const {
  const MutexLock lock(mutex_);
  std::vector<std::string> addresses = coordinator_addresses_;
  if (std::ranges::find(addresses, preferred_address_) == addresses.end()) {
    addresses.push_back(preferred_address_);
  }
  std::ranges::rotate(addresses, std::ranges::find(addresses, preferred_address_));
  const size_t voter_count = addresses.size();
  for (const auto* fallback : {&config_.coordinator_addresses, &config_.standby_addresses,
                               &fallback_coordinators_.get_addresses()}) {
    for (const std::string& address : *fallback) {
      if (std::ranges::find(addresses, address) == addresses.end()) addresses.push_back(address);
    }
  }
  return {std::move(addresses), voter_count};
}

Result<Reply<Buffer>> Session::call_raw(CoordinatorRequest request) {
  if (request.method.kind == MethodKind::kWrite) {
    // This read is hedged, so it also selects a live coordinator for the write.
    const auto base = FIDELIS_TRY(
        call_coordinator<proto::GetRevisionResponse>(proto::GetRevisionRequest(), request.timeout));
    request.request_id = {generate_random_id(), base.revision()};
  }
  const std::string first_address = get_call_order().addresses.front();
  revocation_poller_.poll_server(*rpc_client_, first_address);
  fallback_coordinators_.update_file(*rpc_client_, first_address);
  CoordinatorReply reply = call_any_coordinator(
      *rpc_client_, retry_budget_, [this] { return get_call_order(); }, request);
  if (!reply.address.empty() && reply.address != first_address) {
    revocation_poller_.poll_server(*rpc_client_, reply.address);
    fallback_coordinators_.update_file(*rpc_client_, reply.address);
  }
  const MutexLock lock(mutex_);
  if (!reply.address.empty()) preferred_address_ = reply.address;
  return std::move(reply.result);
}

}  // namespace fidelis
