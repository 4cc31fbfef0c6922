#include "coordinator/operations/cluster_metrics.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/metrics.h"
#include "model/disk_space.h"

namespace fidelis {
namespace {

template <typename Value>
void set_gauge(std::string_view name, std::string_view help, Value value,
               const MetricLabels& labels = {}) {
  get_gauge(fmt::format("fidelis_cluster_{}", name), help, labels)
      .set_value(static_cast<double>(value));
}

}  // namespace

void export_cluster_metrics(const proto::ClusterStatus* status) {
  set_gauge("status_available", "Whether this coordinator's other cluster gauges are current.",
            status != nullptr);
  if (status == nullptr) return;
  set_gauge("machines", "Registered machines.", status->machine_count());
  set_gauge("live_machines", "Machines whose nodes are all live.", status->live_machine_count());
  set_gauge(
      "expired_certificates", "Machines that present an expired certificate.",
      std::ranges::count_if(status->machines(), &proto::MachineStatus::has_expired_certificate));
  size_t full_disk_count = 0;
  for (const proto::MachineStatus& machine : status->machines()) {
    for (const proto::NodeStatus& node : machine.nodes()) {
      full_disk_count += node.is_live() && is_disk_full(node.available_bytes());
    }
  }
  set_gauge("full_disks", "Live nodes without room for a full-size chunk.", full_disk_count);
  set_gauge("margin", "Further machine losses that the weakest stripe survives.", status->margin());
  set_gauge("racks", "Labelled racks with an undrained machine.", status->rack_count());
  set_gauge("rack_margin", "Further rack losses that the stripes and the voters survive.",
            status->rack_margin());
  set_gauge("rack_violations", "Stripes that violate a rack constraint.",
            status->rack_violation_count());
  set_gauge("unreadable_stripes", "Stripes with too few chunks.",
            status->unreadable_stripe_count());
  set_gauge("lagging_chunks", "Chunks of the second layout not built yet.",
            status->lagging_chunk_count());
  set_gauge("lagging_bytes", "Their size.", status->lagging_bytes());
  set_gauge("missing_chunks", "Chunks that are absent, corrupt or on a dead node.",
            status->missing_chunk_count());
  set_gauge("corrupt_chunks", "Corrupt chunks not repaired yet.", status->corrupt_chunk_count());
  set_gauge("misplaced_chunks", "Intact chunks that have to move.",
            status->misplaced_chunk_count());
  set_gauge("maintenance_paused", "Whether maintenance is paused.", status->is_paused());
  set_gauge("erasure_complete", "Whether all withdrawn cells and hidden INFO keys are erased.",
            status->erasure().is_complete());
  set_gauge("batches", "Committed batches.", status->batch_count());
  const proto::StorageStatus& storage = status->storage();
  set_gauge("input_bytes", "The input files of the committed batches.", storage.input_bytes());
  for (const auto& [kind, size_bytes] :
       {std::pair("sample_major", storage.sample_major_bytes()),
        std::pair("position_major", storage.position_major_bytes()),
        std::pair("sparse", storage.sparse_bytes()), std::pair("site", storage.site_bytes()),
        std::pair("parity", storage.parity_bytes())}) {
    set_gauge("stored_bytes", "Stored bytes by chunk kind.", size_bytes, {{"kind", kind}});
  }
}

}  // namespace fidelis
