#pragma once

#include <string>

namespace fidelis {

/// Notes that `machine` has presented an expired certificate to this process. Thread-safe.
void report_expired_server(const std::string& machine);

/// Whether that happened in the last 10 s. A running node tries every voter once a second.
bool has_expired_certificate(const std::string& machine);

}  // namespace fidelis
