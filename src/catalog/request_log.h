#pragma once

#include <functional>

#include "catalog/catalog.h"
#include "rpc/rpc_server.h"

namespace fidelis {

/// Stores the outcomes of the latest writes (MethodKind::kWrite) in the catalog, by request ID. No
/// copy of a request changes the catalog once its outcome is stored, and each gets that outcome.
///
/// A handler calls Transaction::set_response() on its last transaction, which then stores the
/// outcome atomically with the change. Otherwise, as for a refusal or a request that changes
/// nothing, the outcome is stored after the handler returns and before the client is answered.
/// A response that is too large to store is computed again: a later copy runs the handler, which
/// finds its change done and can commit nothing. Thread-safe.
class RequestLog {
 public:
  static constexpr size_t kDefaultCapacity = 1024;

  /// `make_durable` returns once all changes so far may be acknowledged.
  RequestLog(Catalog& catalog, std::function<Status()> make_durable,
             size_t capacity = kDefaultCapacity)
      : catalog_(catalog), make_durable_(std::move(make_durable)), capacity_(capacity) {}

  /// Passes the writes of `server` through execute_write(), and serves GetRevisionRequest. A
  /// revision and a refusal are valid only if `check_epoch` then succeeds.
  void attach_to_server(RpcServer& server, ThreadPool& pool,
                        const std::function<Status()>& check_epoch);

  /// Runs `handler`, which fills `response` and commits on the calling thread, unless `id` has an
  /// outcome. Errors: the outcome's; kFailedPrecondition when the outcome may have been deleted.
  Status execute_write(const RequestId& id, google::protobuf::MessageLite& response,
                       const std::function<Status()>& handler);

 private:
  void delete_oldest_outcomes(const CatalogSnapshot& snapshot);
  Status replay_outcome(const CatalogSnapshot& snapshot, const RequestId& id,
                        google::protobuf::MessageLite& response,
                        const std::function<Status()>& handler) const;

  Catalog& catalog_;
  const std::function<Status()> make_durable_;
  const size_t capacity_;
};

/// Whether this thread runs the handler of a write, which its client can send elsewhere.
bool is_executing_write();
/// Whether this thread runs the handler of a write that has succeeded, only for its response.
bool is_replaying_write();

/// If this thread executes a write, guards `transaction` against an outcome from another copy, and
/// adds the outcome of Transaction::set_response(). Errors: kAlreadyExists when `snapshot` has
/// such an outcome; kFailedPrecondition when it may have been deleted.
Status add_request_guards(const CatalogSnapshot& snapshot, Transaction& transaction);

}  // namespace fidelis
