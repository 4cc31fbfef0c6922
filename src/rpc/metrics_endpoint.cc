#include "rpc/metrics_endpoint.h"

#include <sys/resource.h>

#include <algorithm>

#include "base/metrics.h"
#include "base/process_limits.h"
#include "rpc/certificate.h"
#include "rpc/tls_context.h"

namespace fidelis {
namespace {

void update_process_metrics(const std::vector<std::filesystem::path>& certificate_files) {
  // Servers keep their connections, so without this a failed reload could stay unnoticed.
  int64_t expiry_unix_seconds = TlsContext::reload_all_contexts();
  for (const std::filesystem::path& path : certificate_files) {
    const auto certificate = read_certificate(path);
    expiry_unix_seconds =
        std::min(expiry_unix_seconds, certificate ? certificate->expiry_unix_seconds : 0);
  }
  get_gauge("fidelis_certificate_expiry_timestamp_seconds",
            "The earliest expiry of this process's certificates; 0 when one is unreadable.")
      .set_value(static_cast<double>(expiry_unix_seconds));
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  get_counter("process_cpu_seconds_total", "User and system CPU time.")
      .set_value(static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                 static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6);
  get_gauge("fidelis_peak_resident_memory_bytes", "The largest resident set of this process.")
      .set_value(static_cast<double>(read_peak_resident_bytes()));
}

}  // namespace

Result<std::unique_ptr<HttpServer>> start_metrics_endpoint(
    const std::string& address, std::vector<std::filesystem::path> certificate_files,
    std::function<void()> update_metrics, std::map<std::string, HttpResource> other_resources) {
  if (address.empty()) return nullptr;
  other_resources["/metrics"] = {"text/plain; version=0.0.4",
                                 [certificate_files = std::move(certificate_files),
                                  update_metrics = std::move(update_metrics)] {
                                   if (update_metrics) update_metrics();
                                   update_process_metrics(certificate_files);
                                   return format_metrics();
                                 }};
  return HttpServer::start_server(address, std::move(other_resources));
}

}  // namespace fidelis
