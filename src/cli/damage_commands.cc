// `admin list-damage` and `admin accept-damage`.

#include <fmt/format.h>

#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/confirmation.h"
#include "fidelis/data_types.h"
#include "ingest/damage_query.h"

namespace fidelis {
namespace {

bool is_site_slot(const proto::LostSlot& lost) {
  return lost.slot().kind() == proto::SLOT_KIND_SITE;
}

/// In the syntax of `view -r`.
std::vector<std::string> format_regions(const proto::LostSlot& lost) {
  std::vector<std::string> regions;
  for (const proto::Interval& region : lost.regions()) {
    const bool has_end = std::cmp_less(region.end(), PositionRange().end);
    regions.push_back(fmt::format("{}:{}-{}", region.contig(), region.start() + 1,
                                  has_end ? std::to_string(region.end()) : ""));
  }
  return regions;
}

Status print_damage(Session& session, bool prints_json) {
  using Json = nlohmann::ordered_json;
  Json rows = Json::array();
  const auto print_slot = [&](const proto::LostSlot& lost) {
    const std::string_view kind = is_site_slot(lost) ? "sites" : "tile";
    const bool has_all_samples = is_site_slot(lost) || lost.affects_all_samples();
    if (prints_json) {
      rows.push_back({{"batch", lost.batch_name()},
                      {"stripe_index", lost.stripe_index()},
                      {"kind", kind},
                      {"regions", format_regions(lost)},
                      {"samples", has_all_samples ? Json() : Json(lost.sample_names())}});
      return;
    }
    std::cout << fmt::format("{}\t{}\t{}\t{}\t{}{}\n", lost.batch_name(), lost.stripe_index(), kind,
                             fmt::join(format_regions(lost), ","), has_all_samples ? "all" : "",
                             fmt::join(lost.sample_names(), ","));
  };
  FIDELIS_TRY(visit_lost_slots(session, /*includes_sample_names=*/true, print_slot));
  if (prints_json) std::cout << rows.dump(2, ' ', false, Json::error_handler_t::replace) << '\n';
  return {};
}

Status accept_damage(Session& session, bool is_confirmed) {
  proto::AcceptDamageRequest request;
  proto::AcceptedDamage& damage = *request.mutable_damage();
  std::map<std::string, size_t> chunk_counts;
  const auto add_slot = [&](const proto::LostSlot& lost) {
    ++chunk_counts[lost.batch_name()];
    if (!is_site_slot(lost)) return;
    proto::AcceptedDamage::SiteGroup& group = *damage.add_site_groups();
    group.set_attempt_id(lost.attempt_id());
    group.set_site_group_index(lost.slot().site_group_index());
  };
  damage.set_revision(
      FIDELIS_TRY(visit_lost_slots(session, /*includes_sample_names=*/false, add_slot)));
  if (chunk_counts.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "no chunk is lost; nothing was accepted");
  }
  print_diagnostic(
      "Ingests will treat these chunks as lost, and not compare REF with them. If a disk is only "
      "not mounted, mount it instead.\n");
  for (const auto& [name, count] : chunk_counts)
    print_diagnostic("  {} chunks of batch \"{}\"\n", count, name);
  if (!is_confirmed && !read_confirmation()) {
    return make_error(ErrorCode::kCancelled, "nothing was accepted: answer yes, or pass --yes");
  }
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request));
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  const auto prints_json = std::make_shared<bool>(false);
  command_line
      .add_command("admin list-damage", "List the batch, regions and samples of each lost chunk",
                   [&command_line, prints_json]() -> Status {
                     return print_damage(*FIDELIS_TRY(command_line.open_session()), *prints_json);
                   })
      .add_flag("--json", *prints_json, "Print JSON");
  const auto is_confirmed = std::make_shared<bool>(false);
  command_line
      .add_command("admin accept-damage", "Let ingests continue although chunks are lost",
                   [&command_line, is_confirmed]() -> Status {
                     return accept_damage(*FIDELIS_TRY(command_line.open_session()), *is_confirmed);
                   })
      .add_flag("--yes", *is_confirmed, "Do not ask for confirmation");
});

}  // namespace
}  // namespace fidelis
