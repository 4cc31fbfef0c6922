#include "client/maintenance/status_format.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "client/maintenance/space_format.h"
#include "model/machine_list_version.h"
#include "rpc/certificate.h"
#include "rpc/message_json.h"

namespace fidelis {
namespace {

std::string format_backup(const proto::BackupStatus& backup) {
  if (backup.unix_seconds() == 0) return "none is recorded";
  std::string text = format_unix_time(backup.unix_seconds());
  if (backup.later_batch_count() != 0)
    text += fmt::format("; lacks {} later batches", backup.later_batch_count());
  if (backup.has_later_withdrawal()) text += "; a withdrawal has followed it";
  return text;
}

std::string format_machines(const proto::ClusterStatus& status) {
  std::string text =
      fmt::format("{} of {} live", status.live_machine_count(), status.machine_count());
  const auto append_names = [&](std::string_view label, auto predicate) {
    std::vector<std::string_view> names;
    for (const proto::MachineStatus& machine : status.machines()) {
      if (predicate(machine)) names.emplace_back(machine.name());
    }
    if (!names.empty()) text += fmt::format("; {}: {}", label, fmt::join(names, " "));
  };
  append_names("down", [](const auto& machine) { return !machine.is_live(); });
  append_names("drained", [](const auto& machine) { return machine.is_drained(); });
  append_names("certificate expired",
               [](const auto& machine) { return machine.has_expired_certificate(); });
  append_names("not writable", [](const auto& machine) {
    return machine.is_live() &&
           !std::ranges::all_of(machine.nodes(), &proto::NodeStatus::is_writable);
  });
  return text;
}

std::string format_margin(const proto::ClusterStatus& status) {
  if (status.margin() < 0) {
    return fmt::format("{} stripes are UNREADABLE", status.unreadable_stripe_count());
  }
  return fmt::format("the weakest stripe survives {} more machine losses", status.margin());
}

std::string format_record_margin(const proto::ClusterStatus& status) {
  if (status.record_margin() >= 0) {
    return fmt::format("survives {} more member losses", status.record_margin());
  }
  return fmt::format("the record set needs {} more writable members; {}", -status.record_margin(),
                     kRecordQuorumRemedy);
}

std::string format_rack_margin(const proto::ClusterStatus& status) {
  std::string text =
      fmt::format("the cluster survives {} more rack losses", std::max(status.rack_margin(), 0));
  if (status.stripe_count() != 0 && status.stripe_rack_margin() > status.rack_margin()) {
    text += fmt::format("; the stripes survive {}, but the catalog does not",
                        status.stripe_rack_margin());
  }
  if (status.rack_violation_count() == 0) return text;
  return text +
         fmt::format("; {} stripes violate a rack constraint", status.rack_violation_count());
}

std::string format_rack(const proto::RackStatus& rack) {
  std::string text = format_byte_count(rack.stored_bytes());
  if (rack.prevents_balance()) text += "; too large for an even balance";
  for (const auto& [label, machines] :
       {std::pair("down", &rack.down_machines()), std::pair("live", &rack.live_machines())}) {
    if (!machines->empty()) text += fmt::format("; {}: {}", label, fmt::join(*machines, " "));
  }
  return text;
}

std::string format_parts(const proto::PartProgress& progress) {
  std::string text =
      fmt::format("{}: {} of {} finished; ", progress.batch_name(),
                  progress.part_count() - progress.missing_parts_size(), progress.part_count());
  if (progress.missing_parts().empty()) return text + "ready for `fidelis ingest --commit`";
  text += fmt::format("missing: {}", fmt::join(progress.missing_parts(), ","));
  if (progress.running_parts().empty()) return text;
  return text + fmt::format("; of those running: {}", fmt::join(progress.running_parts(), ","));
}

std::string format_transfers(const proto::TransferTotals& totals) {
  return fmt::format("{} chunks, {} written, {} read", totals.chunk_count(),
                     format_byte_count(totals.bytes_written()),
                     format_byte_count(totals.bytes_read()));
}

std::string format_erasure(const proto::ErasureStatus& erasure) {
  if (erasure.is_complete()) {
    return fmt::format("complete ({} withdrawn samples)", erasure.withdrawn_sample_count());
  }
  if (erasure.has_erased_cells())
    return "pending: the cells are erased, but INFO awaits a decision";
  return fmt::format("pending: {} stripes to rewrite, {} chunks to delete, {} nodes to confirm{}{}",
                     erasure.pending_stripe_count(), erasure.pending_deletion_count(),
                     erasure.unconfirmed_node_count(),
                     erasure.pending_machines().empty() ? "" : "; waits for: ",
                     fmt::join(erasure.pending_machines(), " "));
}

std::string format_machine_shortage(const proto::ErasureStatus& erasure) {
  return fmt::format(
      "the erasure needs {} live, writable machines that are not drained; start or add machines, "
      "or run `fidelis admin restripe` on a server",
      erasure.required_machine_count());
}

std::string format_progress(const proto::RepairStatus& repair) {
  std::string text =
      fmt::format("{} of {} built", format_byte_count(repair.restored_bytes()),
                  format_byte_count(repair.restored_bytes() + repair.remaining_bytes()));
  if (repair.remaining_seconds() == 0) return text;
  const bool uses_minutes = repair.remaining_seconds() > 120;
  return fmt::format("{}; {:.0f} {} remaining at {}/s", text,
                     std::ceil(repair.remaining_seconds() / (uses_minutes ? 60 : 1)),
                     uses_minutes ? "min" : "s",
                     format_byte_count(static_cast<uint64_t>(repair.bytes_per_second())));
}

std::string format_activity(const proto::ClusterStatus& status) {
  if (status.is_paused()) return "paused";
  if (status.is_settled()) return "settled";
  return fmt::format("{} transfers running{}", status.repair().active_transfer_count(),
                     status.is_rebalancing() ? ", rebalancing" : "");
}

}  // namespace

std::string format_status_text(const proto::ClusterStatus& status) {
  std::string text;
  const auto append_line = [&](std::string_view label, std::string_view value) {
    text += fmt::format("{:<17} {}\n", label, value);
  };
  const auto format_chunks = [](uint64_t chunk_count, uint64_t size_bytes) {
    return fmt::format("{} chunks, {}", chunk_count, format_byte_count(size_bytes));
  };
  const proto::StorageStatus& storage = status.storage();
  append_line("machines", format_machines(status));
  for (const proto::RackStatus& rack : status.racks()) {
    append_line("  " + (rack.name().empty() ? "(no rack)" : rack.name()), format_rack(rack));
  }
  append_line("node disks", format_node_disks(status));
  append_line("etcd voters", fmt::format("{} of {} healthy", status.healthy_voter_count(),
                                         status.voter_machines_size()));
  append_line("record set", fmt::format("{}", fmt::join(status.record_machines(), ", ")));
  if (!status.next_record_machines().empty()) {
    append_line("  successor", fmt::format("{}", fmt::join(status.next_record_machines(), ", ")));
  }
  append_line("  write quorum", format_record_margin(status));
  if (status.is_unconfirmed()) {
    append_line("  unconfirmed", "a recovery may have replaced this catalog");
  }
  append_line("etcd size", format_catalog_quota(status));
  append_line("etcd disks", format_catalog_disks(status));
  append_line("batches",
              fmt::format("{} committed, {} ingesting; {} stripes, {} chunks", status.batch_count(),
                          status.open_ingest_count(), status.stripe_count(), status.chunk_count()));
  for (const proto::PartProgress& progress : status.uncommitted_batches()) {
    append_line("  parts", format_parts(progress));
  }
  append_line("margin", format_margin(status));
  if (!status.racks().empty()) append_line("rack margin", format_rack_margin(status));
  append_line("lag", format_chunks(status.lagging_chunk_count(), status.lagging_bytes()));
  append_line("missing",
              fmt::format("{}; {} of them corrupt",
                          format_chunks(status.missing_chunk_count(), status.missing_bytes()),
                          status.corrupt_chunk_count()));
  append_line("stored", fmt::format("{}: {:.2f}x the input, {:.2f}x one layout",
                                    format_byte_count(storage.total_bytes()),
                                    storage.ratio_to_input(), storage.ratio_to_one_layout()));
  append_line("  sample-major", format_byte_count(storage.sample_major_bytes()));
  append_line("  position-major", format_byte_count(storage.position_major_bytes()));
  append_line("  sparse", format_byte_count(storage.sparse_bytes()));
  append_line("  site", format_byte_count(storage.site_bytes()));
  append_line("  parity", format_byte_count(storage.parity_bytes()));
  append_line("maintenance",
              fmt::format("{}; leader {}", format_activity(status), status.leader_address()));
  if (status.repair().remaining_bytes() != 0)
    append_line("  progress", format_progress(status.repair()));
  append_line("  transposed", format_transfers(status.repair().transposed()));
  append_line("  sparse built", format_transfers(status.repair().sparse()));
  append_line("  data repaired", format_transfers(status.repair().repaired_data()));
  append_line("  parity repaired", format_transfers(status.repair().repaired_parity()));
  append_line("  moved", format_transfers(status.repair().moved()));
  append_line("erasure", format_erasure(status.erasure()));
  if (status.erasure().withdrawn_sample_count() != 0) {
    append_line("  never erased",
                "their names and ploidies, and their batches' headers and site lists");
  }
  if (status.erasure().required_machine_count() != 0) {
    append_line("  blocked", format_machine_shortage(status.erasure()));
  }
  if (status.blocked_stripe_count() != 0) append_line("blocked", format_blocked_moves(status));
  if (!status.erasure().undecided_batch_names().empty()) {
    append_line(
        "  INFO decision",
        fmt::format(
            "pending: {} of {} hidden but stored; run `fidelis withdraw --keep-info KEYS|none`",
            fmt::join(status.erasure().undecided_info_keys(), ","),
            fmt::join(status.erasure().undecided_batch_names(), ", ")));
  }
  for (const std::string& attempt_id : status.erasure().unlisted_attempt_ids()) {
    append_line("  unlisted chunks", attempt_id + "-*.chunk, of an ingest that the catalog lost");
  }
  append_line("backup", format_backup(status.backup()));
  const proto::ScrubStatus& scrub = status.scrub();
  append_line("scrub", !scrub.is_running() && scrub.completed_pass_count() == 0
                           ? "no pass under this leader"
                           : format_scrub_status(scrub));
  return text;
}

std::string format_status_json(const proto::ClusterStatus& status) {
  const auto json = convert_message_to_json(status, [](const auto&, const auto&) { return true; });
  return json.dump(2, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + "\n";
}

std::string format_remaining_work(const proto::ClusterStatus& status) {
  std::string text = fmt::format(
      "{}lagging_chunk_count={} missing_chunk_count={} misplaced_chunk_count={} "
      "unerased_stripe_count={} pending_deletion_count={} unreadable_stripe_count={} "
      "is_rebalancing={} "
      "healthy_voter_count={}; machines: {}{}{}",
      status.is_paused() ? "maintenance is paused; " : "", status.lagging_chunk_count(),
      status.missing_chunk_count(), status.misplaced_chunk_count(),
      status.erasure().pending_stripe_count(), status.erasure().pending_deletion_count(),
      status.unreadable_stripe_count(), status.is_rebalancing(), status.healthy_voter_count(),
      format_machines(status), status.pending_catalog_work().empty() ? "" : "; ",
      status.pending_catalog_work());
  if (status.record_margin() < 0 && !status.pending_catalog_work().ends_with(kRecordQuorumRemedy)) {
    text += "; " + format_record_margin(status);
  }
  if (status.rack_violation_count() != 0) {
    text += fmt::format("; rack_violation_count={}", status.rack_violation_count());
  }
  if (status.erasure().required_machine_count() != 0) {
    text += "; " + format_machine_shortage(status.erasure());
  }
  if (status.blocked_stripe_count() != 0) text += "; " + format_blocked_moves(status);
  return text;
}

std::string format_blocked_moves(const proto::ClusterStatus& status) {
  return fmt::format(
      "a drain or an erasure must move chunks of {} stripes, but no live machine with disk space "
      "keeps their margins; free space, or start or add machines{}",
      status.blocked_stripe_count(), status.rack_count() == 0 ? "" : " in the small racks");
}

std::string format_scrub_status(const proto::ScrubStatus& status) {
  return fmt::format(
      "{}checked {} chunks ({}) and {} stripes; {} corrupt; skipped {} nodes and {} stripes",
      status.is_running() ? "running; " : "", status.chunk_count(),
      format_byte_count(status.size_bytes()), status.stripe_count(), status.corrupt_chunk_count(),
      status.skipped_node_count(), status.skipped_stripe_count());
}

}  // namespace fidelis
