#pragma once

#include <filesystem>
#include <vector>

#include "rpc/http_server.h"

namespace fidelis {

/// Serves the process's metrics at /metrics, the earliest expiry of `certificate_files` among
/// them, and `other_resources` beside them. `update_metrics` runs before each scrape. Returns null
/// for an empty `address`.
Result<std::unique_ptr<HttpServer>> start_metrics_endpoint(
    const std::string& address, std::vector<std::filesystem::path> certificate_files,
    std::function<void()> update_metrics = {},
    std::map<std::string, HttpResource> other_resources = {});

}  // namespace fidelis
