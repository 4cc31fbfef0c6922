#pragma once

#include <vector>

#include "backup/backup_directory.h"

namespace fidelis {

/// Returns the pages that announce each batch of `snapshot` which `catalog` lacks, and which has
/// reused the name of a withdrawn sample or batch. Without them, the cluster would take a
/// withdrawal of that name for a repetition. A batch whose manifest is unreadable may have any.
std::vector<proto::BackupBatch> list_restore_announcements(const BackupDirectory& directory,
                                                           const proto::BackupSnapshot& snapshot,
                                                           const proto::BackupSnapshot& catalog);

}  // namespace fidelis
