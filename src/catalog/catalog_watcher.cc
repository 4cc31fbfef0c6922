#include "catalog/catalog_watcher.h"

#include "base/log.h"
#include "catalog/catalog_keys.h"
#include "catalog/event_consistency.h"
#include "catalog/snapshot_builder.h"

namespace fidelis {
namespace {

constexpr Duration kReconnectInterval = 200ms;
constexpr Duration kPageTimeout = 60s;
constexpr Duration kRevisionTimeout = 2s;
/// A value has at most the 10 MiB of a transaction, and a response at most 2 GiB.
constexpr int64_t kPageKeyCount = 200;
/// Stripes are small and numerous, and etcd counts all remaining keys of a range for each page.
constexpr int64_t kStripePageKeyCount = 10000;
constexpr size_t kMaxDigestCount = 1 << 16;

Error make_unavailable_error(std::string_view reason) {
  return make_error(ErrorCode::kUnavailable, "the catalog is unavailable: {}", reason);
}

const std::string kStandbyReason = "this coordinator runs no etcd member";

/// The gateway of etcd 3.4.16 and earlier refuses a response of over 4 MiB.
Result<RangeResponse> read_page(EtcdClient& etcd, RangeRequest request) {
  for (;; request.limit /= 2) {
    Result<RangeResponse> response = etcd.read_range(request, kPageTimeout);
    if (response || response.get_error().message.find("larger than max") == std::string::npos)
      return response;
    if (request.limit == 1)
      return response.get_error().add_context("this catalog needs etcd 3.4.17 or later");
  }
}

}  // namespace

RangeRequest make_page_request(const std::string& first_key, int64_t revision) {
  RangeRequest request{.key = first_key, .range_end = kAllKeys, .limit = kPageKeyCount};
  request.revision = revision;
  if (first_key < kStripePrefix) {
    request.range_end = kStripePrefix;
  } else if (first_key.starts_with(kStripePrefix)) {
    request.range_end = get_prefix_end(kStripePrefix);
    request.limit = kStripePageKeyCount;
  }
  return request;
}

CatalogWatcher::CatalogWatcher(EtcdClient& etcd)
    : etcd_(etcd),
      load_id_(make_unavailable_error(kStandbyReason)),
      watch_task_(kReconnectInterval, [this] { run_load(); }) {}

CatalogWatcher::~CatalogWatcher() { is_active_ = false; }

void CatalogWatcher::set_active(bool is_active, uint64_t epoch) {
  if (is_active) epoch_ = epoch;
  if (is_active_.exchange(is_active) != is_active) watch_task_.trigger_run();
}

SnapshotPointer CatalogWatcher::get_latest_snapshot() const {
  const MutexLock lock(mutex_);
  return snapshot_;
}

SnapshotPointer CatalogWatcher::get_snapshot() const {
  const MutexLock lock(mutex_);
  return published_snapshot_;
}

Result<uint64_t> CatalogWatcher::get_load_id() const {
  const MutexLock lock(mutex_);
  if (load_id_) return load_id_;
  return Error{load_id_.get_error().code, load_id_.get_error().message + redirect_};
}

void CatalogWatcher::set_redirect(std::string redirect) {
  const MutexLock lock(mutex_);
  redirect_ = std::move(redirect);
}

void CatalogWatcher::mark_verified(uint64_t load_id) {
  {
    const MutexLock lock(mutex_);
    if (!load_id_ || *load_id_ != load_id) return;
    if (verified_load_id_.exchange(load_id) == load_id) return;
  }
  publish_snapshot();
}

std::optional<uint64_t> CatalogWatcher::find_digest(uint64_t load_id, int64_t revision) const {
  const MutexLock lock(mutex_);
  const int64_t age = snapshot_->get_revision() - revision;
  if (!load_id_ || *load_id_ != load_id || age < 0 || age >= std::ssize(digests_)) {
    return std::nullopt;
  }
  return digests_[digests_.size() - 1 - age];
}

Result<SnapshotPointer> CatalogWatcher::wait_for_revision(uint64_t load_id, int64_t revision,
                                                          Duration timeout) {
  const MutexLock lock(mutex_);
  const auto has_ended = [&]()
                             FIDELIS_REQUIRES(mutex_) { return !load_id_ || *load_id_ != load_id; };
  condition_.wait_for(mutex_, timeout, [&]() FIDELIS_REQUIRES(mutex_) {
    return has_ended() || snapshot_->get_revision() >= revision;
  });
  if (has_ended()) return make_unavailable_error("the watch of the etcd member has ended");
  if (snapshot_->get_revision() < revision) {
    return make_unavailable_error(
        fmt::format("cached revision={} is behind {}", snapshot_->get_revision(), revision));
  }
  return snapshot_;
}

std::shared_ptr<void> CatalogWatcher::add_listener(Listener listener) {
  const MutexLock lock(listeners_->mutex);
  const auto position =
      listeners_->listeners.insert(listeners_->listeners.end(), std::move(listener));
  return {&*position, [list = listeners_, position](void*) {
            const MutexLock removal_lock(list->mutex);
            list->listeners.erase(position);
          }};
}

void CatalogWatcher::run_load() {
  const Status status = is_active_ ? follow_changes() : Status();
  const std::string& reason = status ? kStandbyReason : status.get_error().message;
  {
    const MutexLock lock(mutex_);
    if (load_id_) log_info("catalog watch ended: {}", reason);
    load_id_ = make_unavailable_error(reason);
    digests_.clear();
  }
  condition_.notify_all();
  if (is_active_) return;
  is_member_corrupt_ = false;
  content_digest_ = {};
  if (get_latest_snapshot()->get_revision() != 0)
    store_snapshot(std::make_shared<CatalogSnapshot>(), {});
}

Status CatalogWatcher::follow_changes() {
  const TimePoint start = Clock::now();
  const uint64_t epoch = epoch_;
  Result<SnapshotPointer> loaded = load_snapshot(epoch);
  // kNotFound: the member takes its latest revision for compacted.
  if (const bool is_corrupt =
          loaded.has_code(ErrorCode::kCorruption) || loaded.has_code(ErrorCode::kNotFound);
      is_member_corrupt_.exchange(is_corrupt) != is_corrupt && is_corrupt) {
    log_error("the etcd member is corrupt: {}", loaded.get_error().message);
  }
  if (!loaded) return loaded.get_error();
  const auto [revision, digest] = (*loaded)->get_version();
  store_snapshot(loaded.take_value(), {digest});
  log_info("loaded the catalog: revision={} seconds={:.3f}", revision, get_elapsed_seconds(start));
  {
    const MutexLock lock(mutex_);
    load_id_ = ++load_count_;
  }
  return etcd_.watch_keys(
      revision + 1,
      [this](std::vector<WatchEvent> changes) { return apply_changes(std::move(changes)); },
      [this, epoch] { return !is_active_ || epoch != epoch_; });
}

Result<SnapshotPointer> CatalogWatcher::load_snapshot(uint64_t epoch) {
  const auto read_latest_revision = [this]() -> Result<int64_t> {
    return FIDELIS_TRY(etcd_.read_range({.key = kAllKeys}, kRevisionTimeout)).revision;
  };
  const int64_t revision = FIDELIS_TRY(read_latest_revision());
  SnapshotBuilder builder;
  content_digest_ = {};
  for (std::string first_key = kAllKeys; is_active_;) {
    const RangeRequest request = make_page_request(first_key, revision);
    Result<RangeResponse> response = read_page(etcd_, request);
    if (response.has_code(ErrorCode::kNotFound)) {
      const int64_t latest_revision = FIDELIS_TRY(read_latest_revision());
      FIDELIS_TRY(read_page(etcd_, make_page_request(first_key, latest_revision)));
      return make_error(ErrorCode::kUnavailable, "revision={} was compacted during its load",
                        revision);
    }
    RangeResponse page = FIDELIS_TRY(std::move(response));
    first_key = page.has_more ? page.entries.back().key + '\0' : request.range_end;
    for (KeyValue& entry : page.entries) {
      WatchEvent change{std::move(entry)};
      content_digest_.apply_change(change);
      FIDELIS_TRY(builder.apply_change(std::move(change)));
    }
    if (first_key != kAllKeys) continue;
    if (epoch != epoch_) break;
    SnapshotPointer snapshot =
        FIDELIS_TRY(builder.build_snapshot(revision, content_digest_.get_value(), epoch));
    FIDELIS_TRY(check_event_consistency(*snapshot));
    return snapshot;
  }
  return make_error(ErrorCode::kCancelled, "{}", kStandbyReason);
}

Status CatalogWatcher::apply_changes(std::vector<WatchEvent> changes) {
  const SnapshotPointer base = get_latest_snapshot();
  std::vector<uint64_t> digests;
  int64_t revision = base->get_revision();
  SnapshotBuilder builder(*base);
  for (WatchEvent& change : changes) {
    // Every revision changes a key, and all keys are watched, so a gap is a lost event.
    if (change.entry.mod_revision != revision + 1 &&
        (change.entry.mod_revision != revision || digests.empty())) {
      return make_error(ErrorCode::kCorruption, "the watch skipped from revision={} to {}",
                        revision, change.entry.mod_revision);
    }
    if (change.entry.mod_revision > revision) digests.emplace_back();
    revision = change.entry.mod_revision;
    content_digest_.apply_change(change);
    digests.back() = content_digest_.get_value();
    FIDELIS_TRY(builder.apply_change(std::move(change)));
  }
  store_snapshot(
      FIDELIS_TRY(builder.build_snapshot(revision, content_digest_.get_value(), base->get_epoch())),
      digests);
  return {};
}

void CatalogWatcher::store_snapshot(SnapshotPointer snapshot,
                                    const std::vector<uint64_t>& digests) {
  // Freeing the previous snapshot can take long, so it happens outside the lock.
  {
    const MutexLock lock(mutex_);
    snapshot_.swap(snapshot);
    if (load_id_ && is_verified(*load_id_)) published_snapshot_ = snapshot_;
    digests_.insert(digests_.end(), digests.begin(), digests.end());
    while (digests_.size() > kMaxDigestCount) digests_.pop_front();
  }
  condition_.notify_all();
  publish_snapshot();
}

void CatalogWatcher::publish_snapshot() {
  const MutexLock listener_lock(listeners_->mutex);
  MutexLock lock(mutex_);
  const SnapshotPointer snapshot = snapshot_;
  if (snapshot->get_revision() != 0 && !(load_id_ && is_verified(*load_id_))) return;
  const SnapshotPointer previous = std::exchange(published_snapshot_, snapshot);
  lock.unlock();
  for (const Listener& listener : listeners_->listeners) listener(snapshot);
}

}  // namespace fidelis
