#include "base/cluster_file.h"

#include "base/digest.h"
#include "base/files.h"

namespace fidelis {
namespace {

std::string add_header(std::string_view cluster_id, std::string_view content) {
  return fmt::format("fidelis-1 {} {}\n{}", cluster_id,
                     compute_digest(view_as_bytes(content)).format_hex(), content);
}

}  // namespace

Status write_cluster_file(const std::filesystem::path& path, std::string_view cluster_id,
                          std::string_view content) {
  return write_file_atomically(path, add_header(cluster_id, content));
}

Result<std::string> read_cluster_file(const std::filesystem::path& path,
                                      std::string_view cluster_id) {
  const std::string bytes = FIDELIS_TRY(read_file(path));
  std::string content = bytes.substr(bytes.find('\n') + 1);
  if (add_header(cluster_id, content) == bytes) return content;
  return make_error(ErrorCode::kCorruption, "{} is damaged, or does not belong to cluster_id={}",
                    path.string(), cluster_id);
}

}  // namespace fidelis
