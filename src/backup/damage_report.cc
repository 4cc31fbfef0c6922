#include "backup/damage_report.h"

#include <map>
#include <thread>

#include "ingest/damage_query.h"

namespace fidelis {
namespace {

/// While 3 machines are down, one late answer of another node looks like a loss.
constexpr Duration kDamageConfirmationDelay = 3s;

}  // namespace

void report_lost_chunks(Session& session,
                        const std::function<bool(const std::string&)>& is_selected,
                        const BackupObserver& observer, BackupReport& report) {
  Result<std::vector<proto::LostSlot>> slots = list_lost_slots(session);
  if (slots && !slots->empty()) {
    std::this_thread::sleep_for(kDamageConfirmationDelay);
    slots = list_lost_slots(session);
  }
  if (!slots) {
    observer.report_notice("cannot check the cluster for lost chunks: " +
                           slots.get_error().message);
    return;
  }
  std::map<std::string, size_t> chunk_counts;
  for (const proto::LostSlot& slot : *slots) {
    if (is_selected(slot.batch_name())) ++chunk_counts[slot.batch_name()];
  }
  for (const auto& [name, count] : chunk_counts) {
    report.failures.push_back(
        fmt::format("the cluster has lost {} chunks of batch \"{}\"; the backup keeps its copies "
                    "for `fidelis backup restore --damaged-only`",
                    count, name));
  }
}

}  // namespace fidelis
