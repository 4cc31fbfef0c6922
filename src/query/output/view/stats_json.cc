#include "query/output/view/stats_json.h"

#include <nlohmann/json.hpp>

namespace fidelis {

std::string format_stats_json(const ScanStats& stats) {
  using Json = nlohmann::ordered_json;
  Json nodes = Json::array();
  for (const auto& [node_id, node] : stats.nodes) {
    nodes.push_back({{"node_id", node_id},
                     {"machine", node.machine},
                     {"bytes_read", node.bytes_read},
                     {"request_count", node.request_count},
                     {"failed_request_count", node.failed_request_count},
                     {"request_seconds", node.request_seconds}});
  }
  const Json json = {{"total_seconds", stats.total_seconds},
                     {"plan_seconds", stats.plan_seconds},
                     {"first_block_seconds", stats.first_block_seconds},
                     {"decode_seconds", stats.decode_seconds},
                     {"format_seconds", stats.process_seconds},
                     {"serial_seconds", stats.serial_seconds},
                     {"row_count", stats.row_count},
                     {"cell_count", stats.cell_count},
                     {"bytes_read",
                      {{"sample_major", stats.bytes_read.sample_major},
                       {"position_major", stats.bytes_read.position_major},
                       {"sparse", stats.bytes_read.sparse},
                       {"site", stats.bytes_read.site},
                       {"parity", stats.bytes_read.parity},
                       {"total", stats.bytes_read.get_total()}}},
                     {"useful_bytes", stats.useful_bytes},
                     {"recovery_bytes_read", stats.recovery_bytes_read},
                     {"node_task_count", stats.node_task_count},
                     {"task_result_bytes", stats.task_result_bytes},
                     {"declined_task_count", stats.declined_task_count},
                     {"hedged_read_count", stats.hedged_read_count},
                     {"degraded_read_count", stats.degraded_read_count},
                     {"parity_read_count", stats.parity_read_count},
                     {"corrupt_read_count", stats.corrupt_read_count},
                     {"has_withdrawn_samples", stats.has_withdrawn_samples},
                     {"nodes", nodes}};
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace fidelis
