#include "executor/removed_fields.h"

#include <algorithm>
#include <numeric>

namespace fidelis {

void RemovedFields::add_field(uint32_t site_group_index, uint32_t site_index, FieldId field_id) {
  if (std::ranges::count(field_ids_, field_id) == 0) return;
  const MutexLock lock(mutex_);
  std::vector<bool>& is_removed = groups_[site_group_index][field_id];
  if (is_removed.size() <= site_index) is_removed.resize(site_index + 1);
  is_removed[site_index] = true;
}

bool RemovedFields::has_site_group(uint32_t site_group_index) const {
  const MutexLock lock(mutex_);
  return groups_.contains(site_group_index);
}

void RemovedFields::set_task_fields(uint32_t site_group_index, proto::TileTask& task) const {
  task.clear_removed_fields();
  const MutexLock lock(mutex_);
  const auto group = groups_.find(site_group_index);
  if (group == groups_.end()) return;
  const size_t site_count = std::reduce(task.site_counts().begin(), task.site_counts().end());
  for (const auto& [field_id, is_removed] : group->second) {
    if (std::ranges::count(task.field_ids(), field_id) == 0) continue;
    proto::TileTask::RemovedField& field = *task.add_removed_fields();
    field.set_field_id(field_id);
    std::string& bits = *field.mutable_site_bits();
    bits.resize((site_count + 7) / 8);
    size_t index = 0;
    for (int run = 0; run < task.site_counts_size(); ++run) {
      for (uint32_t offset = 0; offset < task.site_counts(run); ++offset, ++index) {
        const uint32_t site_index = task.first_site_indexes(run) + offset;
        if (site_index < is_removed.size() && is_removed[site_index])
          bits[index / 8] = static_cast<char>(bits[index / 8] | (1 << (index % 8)));
      }
    }
  }
}

}  // namespace fidelis
