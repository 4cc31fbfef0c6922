#include "etcd/gateway_json.h"

namespace fidelis::gateway {
namespace {

using Json = nlohmann::json;

Error convert_gateway_error(std::string_view message, const Json& grpc_code) {
  enum GrpcCode : uint8_t { kInvalidArgument = 3, kFailedPrecondition = 9, kOutOfRange = 11 };
  ErrorCode code = ErrorCode::kUnavailable;
  if (grpc_code == kInvalidArgument) code = ErrorCode::kInvalidArgument;
  if (grpc_code == kFailedPrecondition) code = ErrorCode::kFailedPrecondition;
  if (grpc_code == kOutOfRange) code = ErrorCode::kNotFound;
  // "Too many requests" has the same gRPC code, and passes by itself.
  if (message.ends_with("database space exceeded")) code = ErrorCode::kResourceExhausted;
  return make_error(code, "etcd: {}", message);
}

}  // namespace

Result<Json> parse_response(std::string_view body) {
  Json response = Json::parse(body, nullptr, false);
  if (!response.is_object()) {
    return make_error(ErrorCode::kUnavailable, "etcd: {}", body.substr(0, 200));
  }
  // A stream wraps its error in "error". Version 1 of grpc-gateway names its code "grpc_code", and
  // repeats a unary call's message in "error". Debian 13's etcd has version 2, which does neither.
  const Json& error = get_field(response, "error");
  if (error.is_null() && !response.contains("code")) return response;
  const Json& status = error.is_object() ? error : response;
  return convert_gateway_error(
      get_text(status, status.contains("message") ? "message" : "error"),
      get_field(status, status.contains("grpc_code") ? "grpc_code" : "code"));
}

}  // namespace fidelis::gateway
