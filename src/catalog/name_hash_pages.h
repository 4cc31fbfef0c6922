#pragma once

#include <vector>

#include "catalog/catalog_snapshot.h"

namespace fidelis {

/// 4 MiB in a transaction, which has the record and its event.
inline constexpr int kPageHashCount = 1 << 18;

/// The record of a withdrawn batch has a hash per withdrawn name, and must fit in one transaction.
/// Removes the withdrawn samples that exceed one page from `batch`, and returns their hashes as the
/// records of aborted attempts, which have no chunks. Their IDs follow from their content.
std::vector<proto::BatchRecord> take_name_hash_pages(Batch& batch);

/// The same for the hashes that a merge of histories has collected in `withdrawn`.
std::vector<proto::BatchRecord> take_name_hash_pages(proto::BatchRecord& withdrawn);

}  // namespace fidelis
