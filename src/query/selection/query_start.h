#pragma once

#include <functional>
#include <optional>
#include <type_traits>

#include "query/selection/selection.h"

namespace fidelis {

/// The loop of start_query().
Status repeat_query_start(Session& session, const Selection& selection,
                          const std::function<Status(ScanRequest)>& open_query);

/// Calls `open_query` with the request of `selection`, and returns its result. If the store leaves
/// the request's `query_snapshot`, it resolves the parsed selection again and repeats the call, a
/// bounded number of times. `open_query` must therefore write no output.
/// Errors: those of resolve_selection() and `open_query`.
template <typename Function, typename Outcome = std::invoke_result_t<Function, ScanRequest>>
Outcome start_query(Session& session, const Selection& selection, const Function& open_query) {
  std::optional<Outcome> outcome;
  FIDELIS_TRY(repeat_query_start(session, selection, [&](ScanRequest request) -> Status {
    outcome.emplace(open_query(std::move(request)));
    if (!*outcome) return outcome->get_error();
    return {};
  }));
  return std::move(outcome).value();
}

}  // namespace fidelis
