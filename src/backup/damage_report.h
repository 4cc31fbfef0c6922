#pragma once

#include <functional>
#include <string>

#include "backup/backup_report.h"
#include "executor/session.h"

namespace fidelis {

/// Adds a failure to `report` for each selected batch of which the cluster has lost chunks.
void report_lost_chunks(Session& session,
                        const std::function<bool(const std::string& batch_name)>& is_selected,
                        const BackupObserver& observer, BackupReport& report);

}  // namespace fidelis
