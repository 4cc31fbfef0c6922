#pragma once

#include <filesystem>

#include "etcd/etcd_config.h"

namespace fidelis {

/// The CRL that the etcd member reads for each client or peer connection.
std::filesystem::path get_revocation_file_path(const EtcdConfig& config);

/// Makes it hold the serial numbers of the process's ServerTrust. Any content that this process
/// has not written is replaced. Thread-safe.
Status update_revocation_file(const EtcdConfig& config);

}  // namespace fidelis
