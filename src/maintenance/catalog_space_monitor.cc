#include "maintenance/catalog_space_monitor.h"

#include <algorithm>
#include <filesystem>
#include <future>

#include "base/metrics.h"

namespace fidelis {
namespace {

constexpr Duration kInterval = 2s;
constexpr Duration kCallTimeout = 1s;
constexpr const char* kAlarmNames[] = {"NOSPACE", "CORRUPT"};

void export_metrics(const proto::CatalogSpace& space) {
  const auto set_gauge = [](std::string_view name, std::string_view help, uint64_t value) {
    get_gauge(name, help).set_value(static_cast<double>(value));
  };
  set_gauge("fidelis_etcd_database_bytes", "The size of this machine's etcd database.",
            space.database_bytes());
  set_gauge("fidelis_etcd_quota_bytes", "The size at which etcd refuses writes.",
            space.quota_bytes());
  set_gauge("fidelis_coordinator_disk_available_bytes", "Free space for etcd and the audit log.",
            space.disk_available_bytes());
  set_gauge("fidelis_coordinator_disk_capacity_bytes", "The size of their file system.",
            space.disk_capacity_bytes());
  for (const char* name : kAlarmNames) {
    get_gauge("fidelis_etcd_alarm", "1 while the etcd alarm is raised.", {{"alarm", name}})
        .set_value(static_cast<double>(std::ranges::count(space.alarms(), name)));
  }
}

}  // namespace

CatalogSpaceMonitor::CatalogSpaceMonitor(const CoordinatorContext& context, EtcdConfig config,
                                         const EtcdSupervisor& supervisor)
    : context_(context),
      config_(std::move(config)),
      supervisor_(supervisor),
      admin_(make_etcd_admin(config_.tls)),
      task_(kInterval, [this] {
        measure_own_space();
        collect_voter_spaces();
      }) {
  context.server.add_async_method<proto::GetCatalogSpaceRequest>(
      Access::kServerOnly,
      [this](const auto&, const auto& call) { call->send_response(get_own_space()); });
}

proto::CatalogSpace CatalogSpaceMonitor::get_own_space() const {
  const MutexLock lock(mutex_);
  return own_space_;
}

std::vector<proto::CatalogSpace> CatalogSpaceMonitor::list_voter_spaces() const {
  const MutexLock lock(mutex_);
  return voter_spaces_;
}

void CatalogSpaceMonitor::measure_own_space() {
  proto::CatalogSpace space;
  space.set_machine(config_.machine);
  space.set_quota_bytes(config_.quota_bytes);
  if (const Result<MemberStatus> member = admin_->get_status(config_.client_address)) {
    space.set_database_bytes(member->database_bytes);
    for (const char* name : kAlarmNames) {
      if (member->errors.find(name) != std::string::npos) space.add_alarms(name);
    }
  }
  std::error_code error;
  const std::filesystem::space_info disk = std::filesystem::space(config_.data_directory, error);
  if (!error) {
    space.set_disk_available_bytes(disk.available);
    space.set_disk_capacity_bytes(disk.capacity);
  }
  export_metrics(space);
  const MutexLock lock(mutex_);
  own_space_ = std::move(space);
}

void CatalogSpaceMonitor::collect_voter_spaces() {
  std::vector<std::string> addresses = supervisor_.get_coordinator_addresses();
  if (std::ranges::count(addresses, config_.coordinator_address) == 0) addresses.clear();
  std::vector<std::future<Result<Reply<proto::CatalogSpace>>>> replies;
  replies.reserve(addresses.size());
  for (const std::string& address : addresses) {
    replies.push_back(context_.session.get_rpc_client().submit_call<proto::CatalogSpace>(
        address, proto::GetCatalogSpaceRequest(), {.timeout = kCallTimeout}));
  }
  std::vector<proto::CatalogSpace> spaces;
  for (auto& future : replies) {
    auto reply = future.get();
    if (reply && !reply->message.machine().empty()) spaces.push_back(std::move(reply->message));
  }
  std::ranges::sort(spaces, {}, &proto::CatalogSpace::machine);
  const MutexLock lock(mutex_);
  voter_spaces_ = std::move(spaces);
}

}  // namespace fidelis
