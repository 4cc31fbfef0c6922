#include "etcd/first_start_token.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/cluster_file.h"
#include "base/files.h"

namespace fidelis {

Status issue_first_start_token(const std::filesystem::path& config_directory,
                               std::string_view cluster_id) {
  return write_cluster_file(config_directory / kFirstStartTokenFileName, cluster_id, "");
}

Status check_first_start_token(const EtcdConfig& config) {
  const std::filesystem::path& path = config.first_start_token_file;
  if (!read_cluster_file(path, config.cluster_id)) {
    return make_error(ErrorCode::kNotFound, "{} is consumed, absent or another cluster's",
                      path.string());
  }
  return access(path.c_str(), W_OK) == 0 ? Status() : make_errno_error("write", path);
}

Status consume_first_start_token(const EtcdConfig& config) {
  if (!check_first_start_token(config)) return {};
  return FIDELIS_TRY(File::open_path(config.first_start_token_file, O_WRONLY | O_TRUNC))
      .sync_to_disk();
}

}  // namespace fidelis
