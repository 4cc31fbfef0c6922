#include "coordinator/operations/status_page.h"

#include <algorithm>

#include "base/text.h"

namespace fidelis {
namespace {

constexpr Duration kMinSampleInterval = 1s;
constexpr Duration kRateWindow = 30s;

constexpr std::string_view kPageHead = R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><meta http-equiv="refresh" content="5">
<meta name="viewport" content="width=device-width"><title>Fidelis status</title><style>
body { font: 14px system-ui, sans-serif; margin: 24px; color: #1c2430; background: #f5f6f8 }
h1 { font-size: 22px; margin: 0 0 16px } h2 { font-size: 16px; margin: 24px 0 8px }
section { display: grid; gap: 8px; grid-template-columns: repeat(auto-fill, minmax(270px, 1fr)) }
.machines { grid-template-columns: repeat(auto-fill, minmax(140px, 1fr)); font-size: 12px }
article { background: #fff; padding: 8px 12px; border-left: 4px solid #2e8b57; overflow-wrap: anywhere }
article.warning { border-color: #d99100; background: #fff7e3 }
article.critical { border-color: #c62828; background: #fdeaea }
article.drained { border-color: #8a94a3; background: #e9ebef }
h3 { font-size: 13px; margin: 0 } p { margin: 2px 0; color: #4a5566 }
strong { display: block; font-size: 22px; margin: 2px 0 } meter { width: 100% }
</style></head><body><h1>Fidelis status</h1>
)";

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_special = std::string_view("&<>\"'").find(character) != std::string_view::npos;
    escaped += is_special ? fmt::format("&#{};", int{character}) : std::string(1, character);
  }
  return escaped;
}

std::string format_size(uint64_t size_bytes) {
  return format_byte_count(static_cast<double>(size_bytes));
}

std::string render_card(std::string_view title, std::string_view value, std::string_view detail,
                        std::string_view severity = "") {
  return fmt::format("<article class=\"{}\"><h3>{}</h3><strong>{}</strong><p>{}</p></article>\n",
                     severity, title, escape_html(value), escape_html(detail));
}

struct ScanRates {
  double bytes_per_second = 0;
  double requests_per_second = 0;
  double busy_seconds_per_second = 0;

  void add_rates(const ScanRates& other) {
    bytes_per_second += other.bytes_per_second;
    requests_per_second += other.requests_per_second;
    busy_seconds_per_second += other.busy_seconds_per_second;
  }
};

ScanRates compute_rates(const proto::MachineStatus& machine,
                        const std::map<uint32_t, proto::NodeStatus>& former_nodes, double seconds) {
  ScanRates rates;
  for (const proto::NodeStatus& node : machine.nodes()) {
    const auto entry = former_nodes.find(node.node_id());
    if (entry == former_nodes.end()) continue;
    const proto::NodeStatus& former = entry->second;
    // The totals start again with the node's process.
    if (node.scan_bytes_sent() < former.scan_bytes_sent() ||
        node.scan_request_count() < former.scan_request_count()) {
      continue;
    }
    rates.add_rates(
        {static_cast<double>(node.scan_bytes_sent() - former.scan_bytes_sent()) / seconds,
         static_cast<double>(node.scan_request_count() - former.scan_request_count()) / seconds,
         (node.scan_request_seconds() - former.scan_request_seconds()) / seconds});
  }
  return rates;
}

std::string render_rack_card(const proto::ClusterStatus& status) {
  if (status.racks().empty()) return "";
  return render_card("Rack margin", std::to_string(status.rack_margin()),
                     "further rack losses that the stripes and the voters survive",
                     status.rack_margin() > 0 ? "" : "warning");
}

std::string render_health_cards(const proto::ClusterStatus& status) {
  const int margin = status.margin();
  const uint64_t missing_count = status.missing_chunk_count();
  const auto& repair = status.repair();
  return render_card(
             "Redundancy margin", std::to_string(margin),
             margin < 0 ? fmt::format("{} stripes are unreadable", status.unreadable_stripe_count())
                        : "further machine losses that the weakest stripe survives",
             margin >= 3  ? ""
             : margin > 0 ? "warning"
                          : "critical") +
         render_rack_card(status) +
         render_card("Live machines",
                     fmt::format("{} of {}", status.live_machine_count(), status.machine_count()),
                     fmt::format("{} batches, {} being ingested", status.batch_count(),
                                 status.open_ingest_count()),
                     status.live_machine_count() < status.machine_count() ? "warning" : "") +
         render_card(
             "Layout lag", format_size(status.lagging_bytes()),
             fmt::format("{} chunks of the second layout to build", status.lagging_chunk_count()),
             status.lagging_chunk_count() > 0 ? "warning" : "") +
         render_card(
             "Repair",
             status.is_paused() ? "paused" : format_size(status.missing_bytes()) + " missing",
             fmt::format(
                 "{} chunks to rebuild ({} corrupt), {} rebuilt, {} to move, {} running",
                 missing_count, status.corrupt_chunk_count(),
                 repair.repaired_data().chunk_count() + repair.repaired_parity().chunk_count(),
                 status.misplaced_chunk_count(), repair.active_transfer_count()),
             status.is_paused() || missing_count > 0 ? "warning" : "");
}

std::string render_storage_cards(const proto::StorageStatus& storage) {
  return render_card(
             "Stored", format_size(storage.total_bytes()),
             fmt::format("sample-major {}, position-major {}, sparse {}, sites {}, parity {}",
                         format_size(storage.sample_major_bytes()),
                         format_size(storage.position_major_bytes()),
                         format_size(storage.sparse_bytes()), format_size(storage.site_bytes()),
                         format_size(storage.parity_bytes()))) +
         render_card(
             "Storage cost", fmt::format("{:.2f}× the input", storage.ratio_to_input()),
             fmt::format("{} of input; {:.2f}× one layout", format_size(storage.input_bytes()),
                         storage.ratio_to_one_layout()));
}

std::string render_scan_cards(const ScanRates& rates, bool has_rates) {
  const std::string latency = rates.requests_per_second > 0
                                  ? fmt::format("{:.1f} ms", 1000 * rates.busy_seconds_per_second /
                                                                 rates.requests_per_second)
                                  : "–";
  return render_card(
             "Scan rate", has_rates ? format_byte_count(rates.bytes_per_second) + "/s" : "–",
             has_rates ? fmt::format("{:.0f} read requests a second", rates.requests_per_second)
                       : "shown from the next reload") +
         render_card("Scan latency", latency, "mean time of a read request on its node");
}

std::string render_machine(const proto::MachineStatus& machine, bool is_voter,
                           double bytes_per_second, double max_bytes_per_second) {
  uint64_t stored_bytes = 0;
  uint64_t available_bytes = 0;
  for (const proto::NodeStatus& node : machine.nodes()) {
    stored_bytes += node.stored_bytes();
    available_bytes += node.available_bytes();
  }
  using Labels = std::pair<std::string_view, std::string_view>;
  const bool is_writable = std::ranges::all_of(machine.nodes(), &proto::NodeStatus::is_writable);
  const auto [state, severity] = machine.is_drained() ? Labels("drained", "drained")
                                 : !machine.is_live() ? Labels("down", "critical")
                                 : !is_writable       ? Labels("read-only", "warning")
                                                      : Labels("live", "");
  return fmt::format(
      "<article class=\"{}\"><h3>{}</h3><p>{}{}</p><p>{} stored</p><p>{} free</p><p>{}/s</p>"
      "<meter title=\"scan rate against the busiest machine\" "
      "value=\"{:.3f}\"></meter></article>\n",
      severity, escape_html(machine.name()), state, is_voter ? ", etcd voter" : "",
      format_size(stored_bytes), format_size(available_bytes), format_byte_count(bytes_per_second),
      bytes_per_second / std::max(max_bytes_per_second, 1.0));
}

std::string render_rack_heading(const proto::RackStatus& rack) {
  if (rack.name().empty()) return "Machines";
  return fmt::format("{}: {} of {} live{}", escape_html(rack.name()), rack.live_machines_size(),
                     rack.live_machines_size() + rack.down_machines_size(),
                     rack.prevents_balance() ? ", too large for an even balance" : "");
}

}  // namespace

std::string StatusPage::render_page(const Result<proto::ClusterStatus>& status,
                                    const std::vector<std::string>& voter_machines, TimePoint now) {
  if (!status) {
    return fmt::format(
        "{}{}</body></html>\n", kPageHead,
        render_card("Catalog", "unavailable", status.get_error().message, "critical"));
  }
  const Sample former = exchange_sample(*status, now);
  std::map<std::string, double> bytes_per_second;
  double max_bytes_per_second = 0;
  ScanRates total_rates;
  for (const proto::MachineStatus& machine : status->machines()) {
    const ScanRates rates =
        compute_rates(machine, former.nodes, convert_to_seconds(now - former.time));
    total_rates.add_rates(rates);
    bytes_per_second[machine.name()] = rates.bytes_per_second;
    max_bytes_per_second = std::max(max_bytes_per_second, rates.bytes_per_second);
  }
  std::map<std::string, std::string> cards_by_rack;
  for (const bool is_live : {false, true}) {
    for (const proto::MachineStatus& machine : status->machines()) {
      if (machine.is_live() != is_live) continue;
      cards_by_rack[machine.rack()] +=
          render_machine(machine, std::ranges::count(voter_machines, machine.name()) != 0,
                         bytes_per_second[machine.name()], max_bytes_per_second);
    }
  }
  std::string machines;
  const auto append_rack = [&](const proto::RackStatus& rack) {
    machines += fmt::format("<h2>{}</h2><section class=\"machines\">\n{}</section>\n",
                            render_rack_heading(rack), cards_by_rack[rack.name()]);
  };
  std::ranges::for_each(status->racks(), append_rack);
  if (status->racks().empty()) append_rack({});
  return fmt::format("{}<section>\n{}{}{}</section>\n{}</body></html>\n", kPageHead,
                     render_health_cards(*status),
                     render_scan_cards(total_rates, !former.nodes.empty()),
                     render_storage_cards(status->storage()), machines);
}

StatusPage::Sample StatusPage::exchange_sample(const proto::ClusterStatus& status, TimePoint now) {
  std::erase_if(samples_, [&](const Sample& sample) { return now - sample.time > kRateWindow; });
  const bool has_former = !samples_.empty() && now - samples_.front().time >= kMinSampleInterval;
  Sample former = has_former ? samples_.front() : Sample();
  if (samples_.empty() || now - samples_.back().time >= kMinSampleInterval) {
    Sample& sample = samples_.emplace_back(Sample{now});
    for (const proto::MachineStatus& machine : status.machines()) {
      for (const proto::NodeStatus& node : machine.nodes()) sample.nodes[node.node_id()] = node;
    }
  }
  return former;
}

}  // namespace fidelis
