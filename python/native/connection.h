#pragma once

#include <nanobind/nanobind.h>
#include <unistd.h>

#include <memory>

#include "query/plan/scan_client.h"

namespace fidelis::python {

/// Returns a pointer to the same object that leaks it in a forked child, where its destructor would
/// wait for threads that do not exist.
template <typename T>
std::shared_ptr<T> bind_to_process(std::shared_ptr<T> object) {
  auto* const owner = new std::shared_ptr<T>(std::move(object));
  return {owner->get(), [owner, process_id = getpid()](T*) {
            if (getpid() == process_id) delete owner;
          }};
}

/// What the calls of one fidelis.Client share. Each running call holds a reference.
struct Connection {
  std::shared_ptr<Session> session;
  std::shared_ptr<ThreadPool> pool;
  std::shared_ptr<ScanClient> scan_client;
};

/// Each adds the functions and classes of its source file to the module.
void bind_queries(nanobind::module_& module);
void bind_batch_scan(nanobind::module_& module);
void bind_dataset(nanobind::module_& module);
void bind_count(nanobind::module_& module);
void bind_calls(nanobind::module_& module);
void bind_sample_tables(nanobind::module_& module);
void bind_management(nanobind::module_& module);

}  // namespace fidelis::python
