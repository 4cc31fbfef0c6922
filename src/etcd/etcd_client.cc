#include "etcd/etcd_client.h"

#include <openssl/evp.h>

#include "base/bytes.h"
#include "etcd/gateway_json.h"
#include "etcd/https_client.h"
#include "etcd/value_checksum.h"

namespace fidelis {
namespace {

using Json = nlohmann::json;
using gateway::get_field;
using gateway::get_integer;
using gateway::get_text;
using gateway::parse_response;

/// A pending transaction is checked after this delay, which grows with its size, because a read
/// queues behind it.
constexpr Duration kProposalCheckDelay = 450ms;
constexpr Duration kProposalCheckDelayPerByte = 1us;
constexpr Duration kTermReadTimeout = 1s;

std::string encode_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), view_as_bytes(bytes).data(),
                  static_cast<int>(bytes.size()));
  return text;
}

Result<std::string> decode_base64(std::string_view text) {
  std::string bytes(text.size() / 4 * 3, '\0');
  if (text.size() % 4 != 0 ||
      EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()), view_as_bytes(text).data(),
                      static_cast<int>(text.size())) < 0) {
    return make_error(ErrorCode::kCorruption, "invalid base64 from etcd: size={}", text.size());
  }
  bytes.resize(bytes.size() - text.ends_with("=") - text.ends_with("=="));
  return bytes;
}

int64_t get_header_revision(const Json& response) {
  return get_integer(get_field(response, "header"), "revision");
}

uint64_t get_header_term(const Json& response) {
  return get_integer<uint64_t>(get_field(response, "header"), "raft_term");
}

Result<KeyValue> parse_key_value(const Json& entry) {
  KeyValue result{.mod_revision = get_integer(entry, "mod_revision")};
  result.key = FIDELIS_TRY(decode_base64(get_text(entry, "key")));
  std::string stored_value = FIDELIS_TRY(decode_base64(get_text(entry, "value")));
  result.value = FIDELIS_TRY(remove_value_checksum(result.key, std::move(stored_value)));
  return result;
}

Json make_range(std::string_view key, std::string_view range_end) {
  return {{"key", encode_base64(key)}, {"range_end", encode_base64(range_end)}};
}

std::string format_transaction(const Transaction& transaction) {
  Json guards = Json::array();
  for (const Transaction::Guard& guard : transaction.guards) {
    guards.push_back({{"key", encode_base64(guard.key)},
                      {"target", "MOD"},
                      {"result", guard.is_negated ? "NOT_EQUAL" : "EQUAL"},
                      {"mod_revision", guard.mod_revision}});
  }
  Json operations = Json::array();
  for (const Transaction::Deletion& deletion : transaction.deletions) {
    operations.push_back({{"request_delete_range", make_range(deletion.key, deletion.range_end)}});
  }
  for (const Transaction::Put& put : transaction.puts) {
    const std::string value = encode_base64(append_value_checksum(put.key, put.value));
    operations.push_back({{"request_put", {{"key", encode_base64(put.key)}, {"value", value}}}});
  }
  return Json{{"compare", std::move(guards)}, {"success", std::move(operations)}}.dump();
}

Result<int64_t> get_commit_revision(const Json& response) {
  if (get_field(response, "succeeded") != true) {
    return make_error(ErrorCode::kConflict, "the catalog has changed: revision={}",
                      get_header_revision(response));
  }
  return get_header_revision(response);
}

Result<std::vector<WatchEvent>> parse_watch_response(std::string_view line) {
  const Json response = FIDELIS_TRY(parse_response(line));
  const Json& result = get_field(response, "result");
  if (const int64_t compact_revision = get_integer(result, "compact_revision")) {
    return make_error(ErrorCode::kNotFound, "etcd: watch is behind compact_revision={}",
                      compact_revision);
  }
  if (get_field(result, "canceled") == true) {
    return make_error(ErrorCode::kUnavailable, "etcd: watch cancelled: {}",
                      get_text(result, "cancel_reason"));
  }
  std::vector<WatchEvent> events;
  for (const Json& event : get_field(result, "events")) {
    KeyValue entry = FIDELIS_TRY(parse_key_value(get_field(event, "kv")));
    events.push_back({std::move(entry), get_text(event, "type") == "DELETE"});
  }
  return events;
}

}  // namespace

EtcdClient::EtcdClient(std::string address, TlsFiles tls)
    : https_client_(std::make_unique<HttpsClient>(std::move(address), std::move(tls))) {}

EtcdClient::~EtcdClient() = default;

Result<Json> EtcdClient::post_request(std::string_view path, const Json& request,
                                      Duration timeout) {
  return post_body(path, request.is_null() ? "{}" : request.dump(), timeout);
}

Result<Json> EtcdClient::post_body(std::string_view path, std::string body, Duration timeout,
                                   const std::function<bool()>& should_stop) {
  const Result<std::string> text =
      https_client_->post_request(path, std::move(body), timeout, should_stop);
  if (!text) return text.get_error().add_context("etcd");
  Json response = FIDELIS_TRY(parse_response(*text));
  if (const uint64_t term = get_header_term(response)) latest_term_ = term;
  return response;
}

Result<RangeResponse> EtcdClient::read_range(const RangeRequest& request, Duration timeout) {
  Json body = make_range(request.key, request.range_end);
  body["revision"] = request.revision;
  body["limit"] = request.limit;
  body["keys_only"] = request.omits_values;
  const Json response = FIDELIS_TRY(post_request("/v3/kv/range", body, timeout));
  RangeResponse result{.revision = get_header_revision(response),
                       .has_more = get_field(response, "more") == true};
  for (const Json& entry : get_field(response, "kvs")) {
    result.entries.push_back(FIDELIS_TRY(parse_key_value(entry)));
  }
  return result;
}

Result<int64_t> EtcdClient::commit_transaction(const Transaction& transaction, Duration timeout) {
  return get_commit_revision(
      FIDELIS_TRY(post_body("/v3/kv/txn", format_transaction(transaction), timeout)));
}

Result<int64_t> EtcdClient::commit_retryable_transaction(const Transaction& transaction,
                                                         bool can_fail_over) {
  std::string body = format_transaction(transaction);
  const TimePoint check_time =
      Clock::now() + kProposalCheckDelay + (std::ssize(body) * kProposalCheckDelayPerByte);
  const uint64_t initial_term = latest_term_;
  std::string loss_reason;
  const auto is_proposal_lost = [&] {
    if (Clock::now() < check_time) return false;
    // A new leader serves reads only after it has committed every entry that it inherited.
    const Result<uint64_t> term = term_request_.get_result();
    if (!term) {
      if (can_fail_over) loss_reason = term.get_error().message;
    } else if (initial_term != 0 && *term != initial_term) {
      loss_reason = fmt::format("etcd's term has changed from {} to {}", initial_term, *term);
    }
    return !loss_reason.empty();
  };
  const Result<Json> response =
      post_body("/v3/kv/txn", std::move(body), kDefaultTimeout, is_proposal_lost);
  if (response) return get_commit_revision(*response);
  if (loss_reason.empty()) return response.get_error();
  return make_error(ErrorCode::kUnavailable, "the transaction is unconfirmed: {}", loss_reason);
}

Result<uint64_t> EtcdClient::read_term() {
  return get_header_term(
      FIDELIS_TRY(post_request("/v3/kv/range", make_range(kAllKeys, ""), kTermReadTimeout)));
}

Result<int64_t> EtcdClient::commit_barrier(Duration timeout) {
  // No such key is ever written.
  return get_header_revision(
      FIDELIS_TRY(post_request("/v3/kv/deleterange", make_range(kAllKeys, ""), timeout)));
}

Status EtcdClient::watch_keys(int64_t start_revision,
                              const std::function<Status(std::vector<WatchEvent>)>& consume_events,
                              const std::function<bool()>& should_stop) {
  Json request = make_range(kAllKeys, kAllKeys);
  request["start_revision"] = start_revision;
  const auto consume_line = [&](std::string_view line) -> Status {
    std::vector<WatchEvent> events = FIDELIS_TRY(parse_watch_response(line));
    return events.empty() ? Status() : consume_events(std::move(events));
  };
  return https_client_->stream_lines("/v3/watch", Json{{"create_request", request}}.dump(),
                                     kDefaultTimeout, consume_line, should_stop);
}

}  // namespace fidelis
