#include "catalog/catalog_watcher.h"

#include "base/log.h"
#include "catalog/event_consistency.h"
#include "catalog/snapshot_builder.h"

namespace fidelis {
namespace {

constexpr Duration kReconnectInterval = 200ms;
constexpr Duration kPageTimeout = 60s;
constexpr Duration kRevisionTimeout = 2s;
constexpr int64_t kPageKeyCount = 10000;

Error make_unavailable_error(std::string_view reason) {
  return make_error(ErrorCode::kUnavailable, "the catalog is unavailable: {}", reason);
}

const std::string kStandbyReason = "this coordinator runs no etcd member";

}  // namespace

CatalogWatcher::CatalogWatcher(EtcdClient& etcd)
    : etcd_(etcd),
      epoch_(make_unavailable_error(kStandbyReason)),
      watch_task_(kReconnectInterval, [this] { run_epoch(); }) {}

CatalogWatcher::~CatalogWatcher() { is_active_ = false; }

void CatalogWatcher::set_active(bool is_active) {
  if (is_active_.exchange(is_active) != is_active) watch_task_.trigger_run();
}

SnapshotPointer CatalogWatcher::get_snapshot() const {
  const std::lock_guard lock(mutex_);
  return snapshot_;
}

Result<uint64_t> CatalogWatcher::get_epoch() const {
  const std::lock_guard lock(mutex_);
  return epoch_;
}

Result<SnapshotPointer> CatalogWatcher::wait_for_revision(uint64_t epoch, int64_t revision,
                                                          Duration timeout) {
  std::unique_lock lock(mutex_);
  const auto has_ended = [&] { return !epoch_ || *epoch_ != epoch; };
  condition_.wait_for(lock, timeout,
                      [&] { return has_ended() || snapshot_->get_revision() >= revision; });
  if (has_ended()) return make_unavailable_error("the watch of the etcd member has ended");
  if (snapshot_->get_revision() < revision) {
    return make_unavailable_error(
        fmt::format("cached revision={} is behind {}", snapshot_->get_revision(), revision));
  }
  return snapshot_;
}

std::shared_ptr<void> CatalogWatcher::add_listener(Listener listener) {
  const std::lock_guard lock(listeners_->mutex);
  const auto position =
      listeners_->listeners.insert(listeners_->listeners.end(), std::move(listener));
  return {&*position, [list = listeners_, position](void*) {
            const std::lock_guard removal_lock(list->mutex);
            list->listeners.erase(position);
          }};
}

void CatalogWatcher::run_epoch() {
  const Status status = is_active_ ? follow_changes() : Status();
  const std::string& reason = status ? kStandbyReason : status.get_error().message;
  {
    const std::lock_guard lock(mutex_);
    if (epoch_) log_info("catalog watch ended: {}", reason);
    epoch_ = make_unavailable_error(reason);
  }
  condition_.notify_all();
  if (!is_active_ && get_snapshot()->get_revision() != 0) {
    publish_snapshot(std::make_shared<CatalogSnapshot>());
  }
}

Status CatalogWatcher::follow_changes() {
  const TimePoint start = Clock::now();
  const int64_t previous_revision = get_snapshot()->get_revision();
  Result<SnapshotPointer> loaded = load_snapshot();
  if (const bool is_corrupt = loaded.has_code(ErrorCode::kCorruption);
      is_member_corrupt_.exchange(is_corrupt) != is_corrupt && is_corrupt) {
    log_error("the etcd member is corrupt: {}", loaded.get_error().message);
  }
  if (!loaded) return loaded.get_error();
  publish_snapshot(loaded.take_value());
  const int64_t revision = get_snapshot()->get_revision();
  if (revision < previous_revision) {
    log_warning("the etcd revision has regressed from {} to {}", previous_revision, revision);
  }
  log_info("loaded the catalog: revision={} seconds={:.3f}", revision, get_elapsed_seconds(start));
  {
    const std::lock_guard lock(mutex_);
    epoch_ = ++epoch_count_;
  }
  return etcd_.watch_keys(
      revision + 1,
      [this](std::vector<WatchEvent> changes) { return apply_changes(std::move(changes)); },
      [this] { return !is_active_; });
}

Result<SnapshotPointer> CatalogWatcher::load_snapshot() {
  RangeRequest request{.key = kAllKeys, .range_end = kAllKeys, .limit = kPageKeyCount};
  request.revision = FIDELIS_TRY(etcd_.read_range({.key = kAllKeys}, kRevisionTimeout)).revision;
  SnapshotBuilder builder;
  while (is_active_) {
    RangeResponse page = FIDELIS_TRY(etcd_.read_range(request, kPageTimeout));
    if (page.has_more) request.key = page.entries.back().key + '\0';
    for (KeyValue& entry : page.entries) FIDELIS_TRY(builder.apply_change({std::move(entry)}));
    if (page.has_more) continue;
    SnapshotPointer snapshot = FIDELIS_TRY(builder.build_snapshot(request.revision));
    FIDELIS_TRY(check_event_consistency(*snapshot));
    return snapshot;
  }
  return make_error(ErrorCode::kCancelled, "{}", kStandbyReason);
}

Status CatalogWatcher::apply_changes(std::vector<WatchEvent> changes) {
  const SnapshotPointer base = get_snapshot();
  int64_t revision = base->get_revision();
  SnapshotBuilder builder(*base);
  for (WatchEvent& change : changes) {
    // Every revision changes a key, and all keys are watched, so a gap is a lost event.
    if (change.entry.mod_revision > revision + 1) {
      return make_error(ErrorCode::kCorruption, "the watch skipped from revision={} to {}",
                        revision, change.entry.mod_revision);
    }
    revision = change.entry.mod_revision;
    FIDELIS_TRY(builder.apply_change(std::move(change)));
  }
  publish_snapshot(FIDELIS_TRY(builder.build_snapshot(revision)));
  return {};
}

void CatalogWatcher::publish_snapshot(const SnapshotPointer& snapshot) {
  // Freeing the previous snapshot can take long, so it happens outside the lock.
  SnapshotPointer previous = snapshot;
  {
    const std::lock_guard lock(mutex_);
    snapshot_.swap(previous);
  }
  condition_.notify_all();
  const std::lock_guard lock(listeners_->mutex);
  for (const Listener& listener : listeners_->listeners) listener(snapshot);
}

}  // namespace fidelis
