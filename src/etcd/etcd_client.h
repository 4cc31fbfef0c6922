#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/shared_request.h"
#include "base/time.h"
#include "etcd/transaction.h"
#include "rpc/identity.h"

namespace fidelis {

class HttpsClient;

struct KeyValue {
  std::string key;
  std::string value;
  /// The revision of the last write.
  int64_t mod_revision = 0;
};

/// As a key, the least one; as a range end, no upper bound.
inline const std::string kAllKeys(1, '\0');

struct RangeRequest {
  std::string key;
  /// Exclusive. Empty selects `key` alone; get_prefix_end() selects a prefix.
  std::string range_end;
  /// Zero reads the latest revision, linearizably.
  int64_t revision = 0;
  /// Zero for no limit.
  int64_t limit = 0;
  bool omits_values = false;
};

struct RangeResponse {
  /// The member's latest revision, whichever revision was read.
  int64_t revision = 0;
  std::vector<KeyValue> entries;
  bool has_more = false;
};

struct WatchEvent {
  KeyValue entry;
  bool is_deletion = false;
};

/// A blocking client of one etcd 3.4 member's JSON gateway, over mutual TLS. Thread-safe; idle
/// connections are reused. Requests are never repeated once sent.
/// Errors: kUnavailable, kTimeout, and kResourceExhausted at etcd's quota, after each of which a
/// write may or may not take effect; kNotFound for a compacted revision; kCorruption for a value
/// that fails the checksum which this class adds to it.
class EtcdClient {
 public:
  static constexpr Duration kDefaultTimeout = 5s;

  /// `address` is "host:port". Opens no connection and reads no file yet.
  EtcdClient(std::string address, TlsFiles tls);
  ~EtcdClient();

  /// Posts to a path such as "/v3/cluster/member/list". The gateway writes 64-bit integers as
  /// strings, and omits fields with default values.
  Result<nlohmann::json> post_request(std::string_view path, const nlohmann::json& request,
                                      Duration timeout = kDefaultTimeout);

  Result<RangeResponse> read_range(const RangeRequest& request, Duration timeout = kDefaultTimeout);

  /// Returns the revision after the transaction. Errors: kConflict when a guard does not hold.
  Result<int64_t> commit_transaction(const Transaction& transaction,
                                     Duration timeout = kDefaultTimeout);

  /// As commit_transaction(), but fails with kUnavailable once the proposal is probably lost, for
  /// which etcd reports no error: the term has changed or, if `can_fail_over` to another member,
  /// this one answers no read within 1 s.
  Result<int64_t> commit_retryable_transaction(const Transaction& transaction, bool can_fail_over);

  /// Passes an entry that changes nothing through the Raft log, and returns the revision there. It
  /// works at the quota too.
  Result<int64_t> commit_barrier(Duration timeout = kDefaultTimeout);

  /// Passes the changes to all keys from `start_revision` on to `consume_events`, in order and in
  /// whole revisions. Returns an error when the stream ends, and success once `should_stop`,
  /// which is called several times a second, returns true.
  Status watch_keys(int64_t start_revision,
                    const std::function<Status(std::vector<WatchEvent>)>& consume_events,
                    const std::function<bool()>& should_stop);

 private:
  Result<nlohmann::json> post_body(std::string_view path, std::string body, Duration timeout,
                                   const std::function<bool()>& should_stop = {});
  /// Returns the term after a linearizable read.
  Result<uint64_t> read_term();

  std::unique_ptr<HttpsClient> https_client_;
  /// The Raft term of the latest response.
  std::atomic<uint64_t> latest_term_ = 0;
  SharedRequest<uint64_t> term_request_{[this] { return read_term(); }};
};

}  // namespace fidelis
