#pragma once

#include <string>

#include "proto/maintenance.pb.h"

namespace fidelis {

/// Returns a report for people, in whole lines.
std::string format_status_text(const proto::ClusterStatus& status);

/// Returns a JSON object with every field, named as in proto/maintenance.proto. Unlike protobuf's
/// own mapping, it has 64-bit integers as numbers.
std::string format_status_json(const proto::ClusterStatus& status);

/// Says in one line why the cluster is not settled.
std::string format_remaining_work(const proto::ClusterStatus& status);

/// Names the cause of ClusterStatus::blocked_stripe_count, and the remedy.
std::string format_blocked_moves(const proto::ClusterStatus& status);

std::string format_scrub_status(const proto::ScrubStatus& status);

}  // namespace fidelis
