#pragma once

#include "rpc/http_server.h"
#include "rpc/identity.h"

namespace fidelis {

/// Serves the process's metrics at /metrics, the expiry of its certificate among them, and
/// `other_resources` beside them. `update_metrics` runs before each scrape. Returns null for an
/// empty `address`.
Result<std::unique_ptr<HttpServer>> start_metrics_endpoint(
    const std::string& address, const TlsFiles& tls, std::function<void()> update_metrics = {},
    std::map<std::string, HttpResource> other_resources = {});

}  // namespace fidelis
