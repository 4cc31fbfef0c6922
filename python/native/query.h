#pragma once

#include <optional>
#include <string>

#include "query/output/view/view_options.h"
#include "query/selection/query_start.h"

namespace fidelis::python {

/// The arguments of every query that do not change its result.
struct ExecutionOptions {
  std::string layout;
  std::optional<size_t> memory_limit_bytes;

  /// Errors: those of parse_layout().
  Status apply_options(ScanRequest& request) const {
    request.layout = FIDELIS_TRY(parse_layout(layout));
    request.memory_limit_bytes = memory_limit_bytes.value_or(request.memory_limit_bytes);
    return {};
  }

  /// As fidelis::start_query(), with these options.
  template <typename Function, typename Outcome = std::invoke_result_t<Function, ScanRequest>>
  Outcome start_query(Session& session, const Selection& selection,
                      const Function& open_query) const {
    return fidelis::start_query(session, selection, [&](ScanRequest request) -> Outcome {
      FIDELIS_TRY(apply_options(request));
      return open_query(std::move(request));
    });
  }
};

/// The arguments of Client.read().
struct Query {
  Selection selection;
  ViewOptions options;
  ExecutionOptions execution;

  /// As fidelis::start_query().
  template <typename Function>
  auto start_query(Session& session, const Function& open_query) const {
    return execution.start_query(session, selection, open_query);
  }
};

}  // namespace fidelis::python
