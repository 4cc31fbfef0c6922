#include "base/failpoint.h"

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "base/files.h"
#include "base/log.h"

namespace fidelis {

void hit_failpoint(std::string_view name) {
  static const char* const directory = std::getenv("FIDELIS_FAILPOINT_DIRECTORY");
  if (directory == nullptr) return;
  const std::string path = fmt::format("{}/{}", directory, name);
  const Result<std::string> action = read_file(path);
  if (!action || std::rename(path.c_str(), (path + ".hit").c_str()) != 0) return;
  log_warning("failpoint hit: name={} pid={}", name, getpid());
  std::raise(action->starts_with("pause") ? SIGSTOP : SIGKILL);
}

}  // namespace fidelis
