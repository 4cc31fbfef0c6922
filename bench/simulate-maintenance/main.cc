// Runs placement and repair scheduling on a synthetic catalog, without I/O: ingests batches, kills
// 3 machines, repairs, lets them return, then adds machines and rebalances.

#include <CLI/CLI.hpp>
#include <ctime>

#include "bench/simulate-maintenance/balance.h"
#include "bench/simulate-maintenance/rack_losses.h"

namespace fidelis {
namespace {

struct Arguments {
  uint32_t machine_count = 400;
  uint32_t rack_count = 0;
  double rack_size_ratio = 1;
  bool labels_after_ingest = false;
  uint32_t batch_count = 25;
  uint32_t added_machine_count = 0;
  BatchShape shape{.sample_group_count = 78, .site_group_count = 570};
  SchedulerOptions scheduler;
  bool schedules_transposition = false;
  double placement_bias = 0;
  uint64_t seed = 1;
};

template <typename Function>
double measure_cpu_seconds(Function function) {
  const std::clock_t start = std::clock();
  function();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

void print_balance(std::string_view stage, SimulatedCluster& cluster) {
  const Balance balance = measure_balance(cluster);
  fmt::print(
      "{}: region_imbalance={:.2f} sample_imbalance={:.2f} disk_deviation={:.3f} "
      "position_layout_imbalance={:.3f} sample_layout_imbalance={:.3f} margin={}\n",
      stage, balance.region_imbalance, balance.sample_imbalance, balance.disk_deviation,
      balance.position_layout_imbalance, balance.sample_layout_imbalance, cluster.get_margin());
  if (!cluster.nodes.at(1).rack.empty()) {
    const RackLosses losses = enumerate_rack_losses(cluster);
    fmt::print(
        "{}: rack_margin={} rack_violation_count={} lost_with_one_rack={} lost_with_two_racks={}\n",
        stage, cluster.get_rack_margin(),
        cluster.get_table().get_totals()[Total::kRackViolationCount], losses.one_rack_stripe_count,
        losses.two_rack_stripe_count);
  }
  std::fflush(stdout);
}

void print_rebalancing(std::string_view stage, SimulatedCluster& cluster) {
  fmt::print("{}: moved_chunk_count={}\n", stage,
             std::exchange(cluster.transfer_counts[TransferReason::kRebalance], 0));
  print_balance(stage, cluster);
}

void simulate_ingest(const Arguments& arguments, SimulatedCluster& cluster) {
  // The leader has examined the disks before the ingests, as on a running cluster.
  cluster.plan_jobs();
  const double placement_seconds = measure_cpu_seconds([&] {
    for (uint32_t count = 0; count < arguments.batch_count; ++count) {
      cluster.ingest_batch(arguments.shape, !arguments.schedules_transposition);
      if (arguments.schedules_transposition) cluster.run_until_idle();
    }
  });
  const double assessment_seconds = measure_cpu_seconds([&] { cluster.poll_nodes(); });
  const int64_t chunk_count = cluster.get_table().get_totals()[Total::kChunkCount];
  const double idle_seconds = measure_cpu_seconds([&] { cluster.plan_jobs(); });
  fmt::print(
      "chunk_count={} placement_us_per_chunk={:.1f} first_assessment_seconds={:.1f} "
      "idle_round_ms={:.2f}\n",
      chunk_count, 1e6 * placement_seconds / chunk_count, assessment_seconds, 1e3 * idle_seconds);
  print_balance("ingested", cluster);
}

void simulate_rack_moves(SimulatedCluster& cluster) {
  print_balance("labelled", cluster);
  cluster.run_until_idle();
  fmt::print("spread: rack_move_count={}\n", cluster.transfer_counts[TransferReason::kRack]);
  print_rebalancing("spread", cluster);
}

void simulate_repair(SimulatedCluster& cluster) {
  std::vector<StripeJob> jobs;
  const double first_job_seconds = measure_cpu_seconds([&] {
    for (uint32_t machine = 0; machine < 3; ++machine) cluster.set_machine_state(machine, false);
    jobs = cluster.plan_jobs();
  });
  const int margin = cluster.get_margin();
  size_t round_count = 1;
  const double repair_seconds = measure_cpu_seconds([&] {
    for (const StripeJob& job : jobs) cluster.execute_job(job);
    round_count += cluster.run_until_idle();
  });
  const uint64_t transfer_count = cluster.transfer_counts[TransferReason::kRepair];
  const TransferPeaks& peaks = cluster.scheduler.get_limiter().get_peaks();
  fmt::print(
      "3 machines lost: margin={} first_job_seconds={:.2f} transfer_count={} "
      "transfers_per_round={:.1f} ms_per_transfer={:.2f} peak_sources={} peak_targets={}\n",
      margin, first_job_seconds, transfer_count, 1.0 * transfer_count / round_count,
      1e3 * repair_seconds / transfer_count, peaks.source_count, peaks.target_count);
  print_rebalancing("repaired", cluster);
}

void simulate_return(SimulatedCluster& cluster) {
  for (uint32_t machine = 0; machine < 3; ++machine) cluster.set_machine_state(machine, true);
  cluster.run_until_idle();
  print_rebalancing("3 machines returned", cluster);
}

void simulate_growth(uint32_t added_machine_count, SimulatedCluster& cluster) {
  cluster.add_machines(added_machine_count, cluster.nodes.at(1).rack.empty() ? "" : "added");
  const size_t round_count = cluster.run_until_idle();
  fmt::print("{} machines added: round_count={}\n", added_machine_count, round_count);
  print_rebalancing("rebalanced", cluster);
}

int run_simulation(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App application("Simulates placement and repair scheduling");
  application.option_defaults()->always_capture_default();
  application.add_option("--machines", arguments.machine_count)->check(CLI::Range(10, 10000));
  application.add_option("--racks", arguments.rack_count)->check(CLI::Range(0, 62));
  application
      .add_option("--rack-size-ratio", arguments.rack_size_ratio,
                  "Of the largest rack to the smallest")
      ->check(CLI::Range(1, 100));
  application.add_flag("--label-after-ingest", arguments.labels_after_ingest);
  application.add_option("--batches", arguments.batch_count)->check(CLI::PositiveNumber);
  application.add_option("--sample-groups", arguments.shape.sample_group_count)
      ->check(CLI::PositiveNumber);
  application.add_option("--site-groups", arguments.shape.site_group_count)
      ->check(CLI::PositiveNumber);
  application
      .add_option("--min-tile-percent", arguments.shape.min_tile_percent,
                  "Each site group's tiles have from this share of the largest size")
      ->check(CLI::Range(1, 100));
  application.add_option("--placement-bias", arguments.placement_bias,
                         "Makes ingests fill the disks unevenly");
  application.add_option("--added-machines", arguments.added_machine_count);
  application.add_option("--max-transfers", arguments.scheduler.limits.max_transfer_count);
  application.add_option("--max-transfers-per-node",
                         arguments.scheduler.limits.max_node_transfer_count);
  application.add_option("--spread-across-batches", arguments.scheduler.spreads_across_batches);
  application.add_flag("--schedule-transposition", arguments.schedules_transposition,
                       "Place position-major chunks through the scheduler, which is slower");
  application.add_option("--seed", arguments.seed);
  CLI11_PARSE(application, argument_count, argument_values);

  SimulatedCluster cluster(arguments.machine_count, 1, arguments.scheduler, arguments.seed);
  cluster.placement_bias = arguments.placement_bias;
  if (arguments.labels_after_ingest) simulate_ingest(arguments, cluster);
  if (arguments.rack_count != 0) {
    cluster.label_racks(
        make_rack_sizes(arguments.machine_count, arguments.rack_count, arguments.rack_size_ratio));
  }
  arguments.labels_after_ingest ? simulate_rack_moves(cluster)
                                : simulate_ingest(arguments, cluster);
  simulate_repair(cluster);
  simulate_return(cluster);
  if (arguments.added_machine_count != 0) simulate_growth(arguments.added_machine_count, cluster);
  return cluster.scheduler.is_settled() ? 0 : 1;
}

}  // namespace
}  // namespace fidelis

int main(int argument_count, char** argument_values) {
  return fidelis::run_simulation(argument_count, argument_values);
}
