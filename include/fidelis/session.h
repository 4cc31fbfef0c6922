#pragma once

#include <filesystem>
#include <memory>
#include <utility>

#include "fidelis/result.h"

#pragma GCC visibility push(default)
namespace fidelis::api {

/// Returns the number of CPUs that this process may run on, at most the CPU quota of its cgroup.
unsigned get_cpu_count();

/// Returns how many I/O threads a Session needs to supply `worker_thread_count` decoders.
unsigned choose_io_thread_count(unsigned worker_thread_count);

/// Keeps the buffers that scans release for later ones, instead of returning them to the system.
void retain_freed_memory();

/// The content of a client.toml.
class SessionConfig {
 public:
  /// An empty `path` means $FIDELIS_CONFIG.
  static Result<SessionConfig> load_file(const std::filesystem::path& path);

 private:
  friend class Session;
  struct State;
  explicit SessionConfig(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

/// A process's connections to one cluster. Thread-safe. It does not survive fork().
class Session {
 public:
  /// Opens no connection yet. Errors: those of reading the TLS files.
  static Result<std::shared_ptr<Session>> create_session(const SessionConfig& config,
                                                         unsigned io_thread_count = 1);
  ~Session();

 private:
  friend class ScanClient;
  struct State;
  explicit Session(std::unique_ptr<State> state);

  const std::unique_ptr<State> state_;
};

/// The threads that decode blocks and run `process`. They start on demand.
class ThreadPool {
 public:
  explicit ThreadPool(unsigned max_thread_count);
  ~ThreadPool();

 private:
  friend class ScanClient;
  struct State;

  const std::unique_ptr<State> state_;
};

}  // namespace fidelis::api
#pragma GCC visibility pop
