#pragma once

#include "catalog/coordinator_context.h"

namespace fidelis {

enum class Audit : uint8_t { kOmitted, kRecorded };

/// Serves `Request` with a member function of `service`, on the pool.
template <typename Service, typename Request, typename Response>
void add_method(const CoordinatorContext& context, Access access, Audit audit, Service& service,
                Result<Response> (Service::*method)(const Request&)) {
  context.server.add_method<Request>(
      access, context.pool,
      [&context, audit, &service, method](const Request& request, ServerCall& call) {
        if (audit == Audit::kRecorded) context.audit_request(call.get_peer(), request);
        return (service.*method)(request);
      });
}

}  // namespace fidelis
