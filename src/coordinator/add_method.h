#pragma once

#include "catalog/coordinator_context.h"

namespace fidelis {

enum class Audit : uint8_t { kOmitted, kRecorded };

/// Serves `Request` with a member function of `service`, on the pool. That may take the
/// ServerCall as a second parameter.
template <typename Service, typename Request, typename Response, typename... Call>
void add_method(const CoordinatorContext& context, Access access, Audit audit, Service& service,
                Result<Response> (Service::*method)(const Request&, const Call&...)) {
  context.server.add_method<Request>(
      access, context.pool,
      [&context, audit, &service, method](const Request& request,
                                          ServerCall& call) -> Result<Response> {
        if (audit == Audit::kRecorded) FIDELIS_TRY(context.audit_request(call.get_peer(), request));
        Response response =
            FIDELIS_TRY((service.*method)(request, static_cast<const Call&>(call)...));
        // The snapshot that the method has read may hold the caller's revocation.
        if (get_method_info<Request>().kind == MethodKind::kRead) {
          FIDELIS_TRY(context.confirm_access(call.get_peer()));
        }
        return response;
      });
}

}  // namespace fidelis
