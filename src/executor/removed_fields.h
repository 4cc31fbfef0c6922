#pragma once

#include <map>
#include <vector>

#include "base/mutex.h"
#include "fidelis/data_types.h"
#include "proto/tile_task.pb.h"

namespace fidelis {

/// The records of one batch from which a withdrawal has removed a field of the query's mask. Tiles
/// and derived chunks still store such a field, with missing values. A scan adds a block's records
/// before it returns the block, so the set is complete for the sites of every task. Thread-safe.
class RemovedFields {
 public:
  explicit RemovedFields(std::vector<FieldId> field_ids) : field_ids_(std::move(field_ids)) {}

  /// The fields of the mask that the batch defines.
  const std::vector<FieldId>& get_field_ids() const { return field_ids_; }

  /// Ignores a `field_id` that is not among get_field_ids().
  void add_field(uint32_t site_group_index, uint32_t site_index, FieldId field_id);

  bool has_site_group(uint32_t site_group_index) const;

  /// Sets `task.removed_fields` for the sites and fields that `task` selects.
  void set_task_fields(uint32_t site_group_index, proto::TileTask& task) const;

 private:
  const std::vector<FieldId> field_ids_;
  mutable Mutex mutex_;
  /// By site group, field and site.
  std::map<uint32_t, std::map<FieldId, std::vector<bool>>> groups_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
