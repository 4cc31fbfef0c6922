#include "query/selection/query_start.h"

namespace fidelis {
namespace {

/// Each repetition follows a withdrawal or a new gene annotation.
constexpr int kMaxAttemptCount = 8;

}  // namespace

Status repeat_query_start(Session& session, const Selection& selection,
                          const std::function<Status(ScanRequest)>& open_query) {
  SelectionResolver resolver(session, selection);
  FIDELIS_TRY(resolver.parse_inputs());
  for (int attempt_count = 1;; ++attempt_count) {
    Result<ScanRequest> request = resolver.resolve_request();
    Status status = request ? open_query(std::move(*request)) : Status(request.get_error());
    if (status || attempt_count == kMaxAttemptCount ||
        !resolver.is_outdated_error(status.get_error()))
      return status;
  }
}

}  // namespace fidelis
