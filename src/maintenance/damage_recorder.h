#pragma once

#include <map>
#include <string>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "catalog/catalog.h"
#include "maintenance/maintenance_keys.h"
#include "proto/node.pb.h"

namespace fidelis {

/// Keeps in the catalog the damage that a node has found and its disk has refused to record, so
/// that it outlives both the node's process and the leader. Thread-safe.
class DamageRecorder {
 public:
  DamageRecorder(Catalog& catalog, LeaderTerm term);

  /// These do not block. An update is stored in the background.
  proto::UnmarkedDamage find_damage(uint32_t node_id) const;
  void update_damage(uint32_t node_id, const proto::UnmarkedDamage& damage);

  /// Returns once the earlier updates are durable, or etcd has refused one, which is then retried.
  void store_updates();

 private:
  Catalog& catalog_;
  const LeaderTerm term_;
  /// Orders the transactions. Taken before `mutex_`.
  Mutex write_mutex_;
  Mutex mutex_;
  /// By key. An empty value stands for a deletion.
  std::map<std::string, std::string> pending_values_ FIDELIS_GUARDED_BY(mutex_);
  PeriodicTask task_;
};

}  // namespace fidelis
