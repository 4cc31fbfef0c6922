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
        const bool is_read = get_method_info<Request>().kind == MethodKind::kRead;
        if (audit == Audit::kRecorded) {
          FIDELIS_TRY(is_read ? context.audit_read(call, request)
                              : context.audit_request(call.get_peer(), request));
        }
        Result<Response> outcome = (service.*method)(request, static_cast<const Call&>(call)...);
        // The reads that scans need have checked the lease in RevisionQuorum::read_snapshot(). On
        // overloaded nodes a second probe would delay the access lists beyond their lease.
        if (!is_read || get_method_info<Request>().priority == MethodPriority::kNormal)
          outcome = context.confirm_outcome(std::move(outcome));
        Response response = FIDELIS_TRY(std::move(outcome));
        // The snapshot that the method has read may hold the caller's revocation.
        if (is_read) FIDELIS_TRY(context.confirm_read_access(call));
        return response;
      });
}

}  // namespace fidelis
