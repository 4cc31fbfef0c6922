#include "maintenance/damage_recorder.h"

#include <fmt/format.h>

namespace fidelis {
namespace {

constexpr Duration kWriteInterval = 200ms;

std::string make_damage_key(uint32_t node_id) {
  return fmt::format("maintenance/damage/{:010}", node_id);
}

}  // namespace

DamageRecorder::DamageRecorder(Catalog& catalog, LeaderTerm term)
    : catalog_(catalog), term_(term), task_(kWriteInterval, [this] { store_updates(); }) {}

proto::UnmarkedDamage DamageRecorder::find_damage(uint32_t node_id) const {
  return catalog_.get_snapshot()->parse_value<proto::UnmarkedDamage>(make_damage_key(node_id));
}

void DamageRecorder::update_damage(uint32_t node_id, const proto::UnmarkedDamage& damage) {
  const MutexLock lock(mutex_);
  pending_values_[make_damage_key(node_id)] = damage.SerializeAsString();
}

void DamageRecorder::store_updates() {
  const MutexLock write_lock(write_mutex_);
  MutexLock lock(mutex_);
  std::map<std::string, std::string> values = std::exchange(pending_values_, {});
  lock.unlock();
  const SnapshotPointer snapshot = catalog_.get_snapshot();
  for (; !values.empty(); values.erase(values.begin())) {
    const auto& [key, value] = *values.begin();
    const KeyValue* stored = snapshot->find_value(key);
    if (stored != nullptr ? stored->value == value : value.empty()) continue;
    Transaction transaction = term_.make_fenced_transaction();
    value.empty() ? transaction.delete_key(key) : transaction.put_value(key, value);
    if (!catalog_.commit_transaction(std::move(transaction))) break;
  }
  lock.lock();
  pending_values_.merge(values);
}

}  // namespace fidelis
