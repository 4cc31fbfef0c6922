#pragma once

#include <optional>
#include <string>

#include "query/output/view/view_options.h"
#include "query/selection/selection.h"

namespace fidelis::python {

/// The arguments of every query that do not change its result.
struct ExecutionOptions {
  std::string layout;
  std::optional<size_t> memory_limit_bytes;

  /// Errors: those of parse_layout().
  Result<ScanRequest> apply_options(ScanRequest request) const {
    request.layout = FIDELIS_TRY(parse_layout(layout));
    request.memory_limit_bytes = memory_limit_bytes.value_or(request.memory_limit_bytes);
    return request;
  }
};

/// The arguments of Client.read().
struct Query {
  Selection selection;
  ViewOptions options;
  ExecutionOptions execution;

  /// Errors: those of resolve_selection() and parse_layout().
  Result<ScanRequest> make_request(Session& session) const {
    return execution.apply_options(FIDELIS_TRY(resolve_selection(session, selection)));
  }
};

}  // namespace fidelis::python
