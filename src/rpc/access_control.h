#pragma once

#include <atomic>
#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <variant>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "base/running_clock.h"
#include "base/shared_request.h"
#include "rpc/access_reports.h"
#include "rpc/access_store.h"
#include "rpc/rpc_server.h"

namespace fidelis {

using AccessListSource =
    std::function<Result<proto::GetAccessListResponse>(const proto::GetAccessListRequest&)>;

struct AccessControlOptions {
  std::string cluster_id;
  std::filesystem::path data_directory;
  TlsFiles tls;
  /// Returns a list with every change that was acknowledged before the call. It may block.
  AccessListSource fetch_list;
  /// Replaces `fetch_list` after an announcement, if it is set.
  AccessListSource fetch_announced_list;
  /// Asks the voters. A server with a lease calls it only while `fetch_list` fails or their
  /// time is ahead of its own. It may block.
  std::function<AccessReports()> fetch_reports = [] { return AccessReports(); };
  /// Called with each new list, before it counts as confirmed.
  std::function<void(const proto::GetAccessListResponse&)> handle_list = [](const auto&) {};
  /// Called after each change of the policy. It may block.
  std::function<void()> handle_change = [] {};
  /// If set, users get kUnavailable unless the list was confirmed within this time.
  std::optional<Duration> lease_duration;
  /// While this holds or this process is starved, they get kBusy instead. It must not block.
  std::function<bool()> are_coordinators_slow = [] { return false; };
  /// Servers need the lease only for these, because the catalog cannot start without the nodes'
  /// records. For servers, the reports of a majority renew it too.
  std::vector<const MethodInfo*> leased_server_methods;
};

/// Admits only the users whom the cluster lists to a server, and closes a connection once its peer
/// has lost access. Thread-safe.
class AccessControl {
 public:
  /// Becomes the authorizer of `server`, which must not be serving yet, and must stop serving
  /// before this is destroyed.
  AccessControl(RpcServer& server, AccessControlOptions options);

  std::shared_ptr<const AccessPolicy> get_policy() const { return store_.get_policy(); }

  /// Does not block. Errors: kPermissionDenied; kUnavailable when the list may be too old to tell.
  Status authorize_peer(const PeerIdentity& peer);

  /// Does not block. Errors: kUnavailable when the lease for servers has ended.
  Status check_server_lease();

  /// Fetches and applies the list.
  Status refresh_list() { return refresh_list(options_.fetch_list); }
  Status refresh_list(const AccessListSource& fetch_list);
  /// The same in the background.
  void request_refresh();

  /// Applies the revocations and the time that the voters report. Errors: kUnavailable unless a
  /// majority has answered.
  Status refresh_reports();
  /// The same in the background, if the lease for servers has ended.
  void request_missing_reports();
  /// Applies the `revocations` of other servers, unless the list has just been confirmed.
  void apply_reported_revocations(const proto::AccessList& revocations);
  /// Returns the time by the voters' clocks, once a majority has reported.
  std::optional<int64_t> find_voter_unix_seconds() const;
  /// The same, and until then the time by the own clock.
  int64_t get_voter_unix_seconds() const;

  /// Returns the digest of the list if it was confirmed within `max_age`, else "".
  std::string get_confirmed_digest(Duration max_age) const;
  /// Takes a coordinator's confirmed digest, and renews the lease from `request_time` or requests a
  /// refresh.
  void compare_digest(const std::string& digest, TimePoint request_time);

 private:
  struct Confirmation {
    std::string digest;
    /// When the fetch of the present list began.
    TimePoint fetch_time = TimePoint::min();
    /// That, or when a coordinator last reported the same digest.
    TimePoint lease_time = TimePoint::min();
    /// When the lease was last renewed, and get_stall_duration() at that time.
    TimePoint renewal_time = Clock::now();
    Duration stall_duration{};
  };

  Confirmation get_confirmation() const;
  /// Returns when the latest suspend was noticed. Clock stands still in one, so it ends every
  /// lease.
  TimePoint detect_resume_time() const;
  /// Returns for how long in total this process has not run.
  Duration get_stall_duration() const { return Clock::now() - running_clock_.get_time(); }
  /// Whether a lack of processor time explains why the lease has not been renewed.
  bool is_starved(const Confirmation& confirmation) const;
  Status authorize_call(const PeerIdentity& peer, const MethodInfo& method);
  bool has_recent_revocations(Duration max_age) const;
  int64_t get_latest_unix_seconds() const;
  void add_methods();
  void run_background_work();
  void enforce_policy();
  void close_connections_of_removed_roots();

  RpcServer& server_;
  const AccessControlOptions options_;
  AccessStore store_;
  RunningClock running_clock_;
  /// Orders the application of fetched lists.
  Mutex refresh_mutex_;
  mutable Mutex mutex_;
  Confirmation confirmation_ FIDELIS_GUARDED_BY(mutex_);
  /// An upper bound of the wall clock's lead over Clock at the latest comparison.
  mutable std::chrono::nanoseconds max_clock_offset_ FIDELIS_GUARDED_BY(mutex_) =
      std::chrono::nanoseconds::max();
  mutable TimePoint resume_time_ FIDELIS_GUARDED_BY(mutex_) = TimePoint::min();
  /// When the last fetch began that had the reports of a majority.
  std::atomic<TimePoint> report_time_ = TimePoint::min();
  /// The time of Clock at which the voters' clocks had 0.
  std::optional<TimePoint> voter_epoch_ FIDELIS_GUARDED_BY(mutex_);
  /// By fingerprint, when each root was last trusted. Only `task_` uses it.
  std::map<std::string, TimePoint> root_times_;
  std::atomic<bool> is_refresh_requested_ = false;
  /// Whether a majority has reported its replacement keys, which the own listed_keys may lack.
  std::atomic<bool> has_reported_replacements_ = false;
  /// The earliest end of access among the connected users.
  std::atomic<int64_t> next_end_unix_seconds_ = std::numeric_limits<int64_t>::max();
  /// Announcements that arrive during a fetch share the next one.
  SharedRequest<std::monostate> announced_refresh_;
  PeriodicTask task_;
  ThreadPool pool_{4};
};

}  // namespace fidelis
