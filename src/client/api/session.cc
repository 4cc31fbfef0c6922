#include "base/large_allocator.h"
#include "client/api/api_states.h"
#include "rpc/io_threads.h"

namespace fidelis::api {

unsigned get_cpu_count() { return fidelis::get_cpu_count(); }

unsigned choose_io_thread_count(unsigned worker_thread_count) {
  return fidelis::choose_io_thread_count(worker_thread_count);
}

void retain_freed_memory() { fidelis::retain_freed_memory(); }

Result<SessionConfig> SessionConfig::load_file(const std::filesystem::path& path) {
  fidelis::SessionConfig config = FIDELIS_TRY(fidelis::SessionConfig::load_file(path));
  return SessionConfig(std::make_shared<State>(std::move(config)));
}

Result<std::shared_ptr<Session>> Session::create_session(const SessionConfig& config,
                                                         unsigned io_thread_count) {
  enable_io_thread_recovery();
  auto session = FIDELIS_TRY(
      fidelis::Session::create_session(config.state_->config, std::max(io_thread_count, 1U)));
  return std::shared_ptr<Session>(new Session(std::make_unique<State>(std::move(session))));
}

Session::Session(std::unique_ptr<State> state) : state_(std::move(state)) {}
Session::~Session() = default;

ThreadPool::ThreadPool(unsigned max_thread_count)
    : state_(std::make_unique<State>(
          std::make_shared<fidelis::ThreadPool>(std::max(max_thread_count, 1U)))) {}
ThreadPool::~ThreadPool() = default;

}  // namespace fidelis::api
