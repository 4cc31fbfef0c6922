#pragma once

#include "proto/maintenance.pb.h"

namespace fidelis {

/// Sets the fidelis_cluster_* gauges. A null `status` clears fidelis_cluster_status_available and
/// leaves the others as they were; the alert rules ignore them then.
void export_cluster_metrics(const proto::ClusterStatus* status);

}  // namespace fidelis
