#include "rpc/expired_servers.h"

#include <map>

#include "base/fork_guard.h"
#include "base/time.h"

namespace fidelis {
namespace {

constexpr Duration kReportLifetime = 10s;

struct Reports {
  Mutex mutex;
  std::map<std::string, TimePoint> times FIDELIS_GUARDED_BY(mutex);
};

/// Never destroyed, because I/O threads may handshake while the process exits.
Reports& get_reports() {
  static auto* const reports = new Reports;
  return *reports;
}

}  // namespace

void report_expired_server(const std::string& machine) {
  const ProcessLock lock(get_reports().mutex);
  get_reports().times[machine] = Clock::now();
}

bool has_expired_certificate(const std::string& machine) {
  const ProcessLock lock(get_reports().mutex);
  const auto report = get_reports().times.find(machine);
  return report != get_reports().times.end() && Clock::now() < report->second + kReportLifetime;
}

}  // namespace fidelis
