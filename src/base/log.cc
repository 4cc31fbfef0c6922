#include "base/log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/fork_guard.h"

namespace fidelis {

void write_log(LogLevel level, std::string_view message) {
  // Never destroyed, because threads may log while the process exits.
  static const auto* const logger = [] {
    auto* created = new std::shared_ptr(spdlog::stderr_logger_mt("fidelis"));
    (*created)->set_pattern("%Y-%m-%dT%H:%M:%S.%e %l: %v");
    spdlog::cfg::load_env_levels();
    return created;
  }();
  constexpr spdlog::level::level_enum kLevels[] = {spdlog::level::info, spdlog::level::warn,
                                                   spdlog::level::err};
  const ForkGuard guard;
  (*logger)->log(kLevels[static_cast<int>(level)], spdlog::string_view_t(message));
}

}  // namespace fidelis
