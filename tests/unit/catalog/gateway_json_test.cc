#include "etcd/gateway_json.h"

#include <gtest/gtest.h>

namespace fidelis::gateway {
namespace {

/// Regression test for L64.
TEST(GatewayJson, ErrorsOfBothGatewayVersionsAreErrors) {
  for (const std::string_view body : {
           R"({"error":"compacted","message":"compacted","code":11})",
           R"({"error":"compacted","code":11})",
           R"({"error":{"grpc_code":11,"http_code":400,"message":"compacted"}})",
           R"({"code":11,"message":"compacted"})",
           R"({"error":{"code":11,"message":"compacted"}})",
       }) {
    const Result<nlohmann::json> response = parse_response(body);
    ASSERT_TRUE(response.has_code(ErrorCode::kNotFound)) << body;
    EXPECT_EQ(response.get_error().message, "etcd: compacted");
  }
  EXPECT_TRUE(parse_response(R"({"code":14,"message":"etcdserver: request timed out"})")
                  .has_code(ErrorCode::kUnavailable));
  EXPECT_TRUE(parse_response(R"({"code":8,"message":"etcdserver: mvcc: database space exceeded"})")
                  .has_code(ErrorCode::kResourceExhausted));
  EXPECT_TRUE(parse_response("Not Found").has_code(ErrorCode::kUnavailable));
}

TEST(GatewayJson, ResponsesWithoutFieldsOrWithAlarmsSucceed) {
  EXPECT_TRUE(parse_response("{}"));
  EXPECT_TRUE(parse_response(R"({"header":{"revision":"7"},"errors":["alarm:NOSPACE"]})"));
}

}  // namespace
}  // namespace fidelis::gateway
