#include "catalog/part_conflicts.h"

#include <algorithm>

#include "catalog/catalog_keys.h"
#include "catalog/part_recovery.h"
#include "catalog/value_parsing.h"
#include "proto/ingest_part.pb.h"

namespace fidelis {
namespace {

/// Whether another history has written `entry` of the merged values.
bool is_unknown_to_origin(const EventValues::value_type& entry, const ChangeOrigin& origin) {
  const auto known = origin.former_values.find(entry.first);
  return known == origin.former_values.end() || *known != entry;
}

}  // namespace

bool omit_conflicting_parts(const std::string& key, const std::string& value,
                            const ChangeOrigin& origin, MergedHistory& merged) {
  const bool is_plan = key.ends_with(kPartPlanSuffix);
  const auto incoming = is_plan ? parse_message<proto::PartPlan>(value) : proto::PartPlan();
  for (const proto::PartPlan& plan : list_uncommitted_plans(merged)) {
    const std::string& batch_name = plan.reservation().batch_name();
    const PartKeys keys(plan.reservation().attempt_id());
    const auto is_concurrent_part = [&](const EventValues::value_type& entry) {
      return entry.first.starts_with(keys.finished_prefix) && is_unknown_to_origin(entry, origin);
    };
    if (is_plan ? batch_name != incoming.reservation().batch_name() : !key.starts_with(keys.prefix))
      continue;
    if (std::ranges::none_of(merged.values, is_concurrent_part)) return false;
    const uint64_t attempt_id = (is_plan ? incoming : plan).reservation().attempt_id();
    // A commit or an abort needs no part.
    if (origin.final_values->contains(make_batch_key(attempt_id))) return true;
    merged.losses.push_back(
        is_plan ? fmt::format(R"(the parts of batch "{}" with attempt_id={:016x} are left out, )"
                              "because another history has parts under that name",
                              batch_name, attempt_id)
                : fmt::format(R"(part {}/{} of batch "{}" has to be ingested again: another )"
                              "history has continued without it",
                              parse_message<proto::FinishedPart>(value).writer().part_index() + 1,
                              plan.part_count(), batch_name));
    return true;
  }
  return false;
}

bool report_different_part(const std::string& key, const std::string& kept_value,
                           const std::string& other_value, MergedHistory& merged) {
  const auto plan = parse_value<proto::PartPlan>(
      merged.values, key.substr(0, key.find('/', kPartPrefix.size()) + 1) + kPartPlanSuffix);
  if (!key.starts_with(PartKeys(plan.reservation().attempt_id()).finished_prefix)) return false;
  const auto part = parse_message<proto::FinishedPart>(kept_value);
  if (part.content_digest() == parse_message<proto::FinishedPart>(other_value).content_digest())
    return false;
  merged.losses.push_back(fmt::format(
      R"(two histories have different content for part {}/{} of batch "{}", and only one is kept)",
      part.writer().part_index() + 1, plan.part_count(), plan.reservation().batch_name()));
  return true;
}

}  // namespace fidelis
