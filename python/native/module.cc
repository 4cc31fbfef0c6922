
#include "base/fork_guard.h"
#include "blocking_call.h"
#include "connection.h"
#include "executor/link_share.h"
#include "rpc/io_threads.h"
#include "string_caster.h"

namespace fidelis::python {
namespace {

Result<Connection> create_connection(const std::string& config_path, unsigned thread_count) {
  if (thread_count == 0) thread_count = get_cpu_count();
  SessionConfig config = FIDELIS_TRY(SessionConfig::load_file(config_path));
  const auto session =
      FIDELIS_TRY(Session::create_session(std::move(config), choose_io_thread_count(thread_count)));
  const auto pool = std::make_shared<ThreadPool>(thread_count);
  const auto scan_client =
      std::make_shared<ScanClient>(session, ScanClientOptions{.thread_pool = pool});
  return Connection{bind_to_process(session), bind_to_process(pool), bind_to_process(scan_client)};
}

Connection open_connection(const std::string& config_path, unsigned thread_count) {
  return take_value(
      catch_allocation_failure([&] { return create_connection(config_path, thread_count); }));
}

}  // namespace
}  // namespace fidelis::python

NB_MODULE(_native, module) {
  using namespace fidelis::python;
  // Objects that a program holds until it exits are not leaks.
  nanobind::set_leak_warnings(false);
  fidelis::enable_io_thread_recovery();
  // It calls pthread_atfork(), which waits for a fork() that would wait for its guard.
  fidelis::ClientLink::get_process_link();
  fidelis::enable_fork_guards();
  const nanobind::class_<Connection> connection_class(module, "Connection");
  module.def("open_connection", open_connection);
  bind_queries(module);
  bind_batch_scan(module);
  bind_dataset(module);
  bind_count(module);
  bind_calls(module);
  bind_sample_tables(module);
  bind_management(module);
}
