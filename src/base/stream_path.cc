#include "base/stream_path.h"

#include <sys/stat.h>
#include <unistd.h>

namespace fidelis {

bool is_stream_path(const std::filesystem::path& path) {
  struct stat status{};
  if ((path == "-" ? fstat(STDIN_FILENO, &status) : stat(path.c_str(), &status)) != 0) return false;
  return S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode) || S_ISCHR(status.st_mode);
}

}  // namespace fidelis
