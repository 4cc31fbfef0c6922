#pragma once

#include <nanobind/nanobind.h>

#include <memory>

#include "client/scan/scan_client.h"

namespace fidelis::python {

/// What the calls of one fidelis.Client share. Each running call holds a reference.
struct Connection {
  std::shared_ptr<Session> session;
  std::shared_ptr<ThreadPool> pool;
  std::shared_ptr<ScanClient> scan_client;
};

/// Each adds the functions and classes of its source file to the module.
void bind_queries(nanobind::module_& module);
void bind_count(nanobind::module_& module);
void bind_management(nanobind::module_& module);

}  // namespace fidelis::python
