#include "rpc/parsed_size.h"

#include <gtest/gtest.h>

#include "proto/coordinator.pb.h"
#include "proto/ingest_part.pb.h"
#include "proto/node.pb.h"
#include "proto/tile_task.pb.h"
#include "rpc/grant_signature.h"

namespace fidelis {
namespace {

constexpr int kElementCount = 5000;

uint64_t estimate_size(const google::protobuf::Message& message) {
  return estimate_parsed_size(message.GetTypeName(), view_as_bytes(message.SerializeAsString()));
}

/// Repeats an empty element of each field number and wire type, groups and unknown fields included.
template <typename Request>
void check_repeated_elements() {
  for (int tag = 8; tag < 128; ++tag) {
    std::string element{static_cast<char>(tag), static_cast<char>(tag % 8 == 3 ? tag + 1 : 0)};
    if (tag % 4 == 1) element.resize(tag % 8 == 1 ? 9 : 5);
    std::string bytes;
    for (int index = 0; index < kElementCount; ++index) bytes += element;
    Request request;
    request.ParseFromString(bytes);
    const uint64_t size_bytes = estimate_parsed_size(request.GetTypeName(), view_as_bytes(bytes));
    EXPECT_GE(size_bytes, request.SpaceUsedLong()) << "tag=" << tag;
    EXPECT_LE(request.SpaceUsedLong(), bytes.size() * kMaxParsedBytesPerByte) << "tag=" << tag;
  }
}

TEST(ParsedSize, IsAtLeastTheMemoryOfTheParsedRequest) {
  check_repeated_elements<proto::PlanScanRequest>();
  check_repeated_elements<proto::ReadChunksRequest>();
  check_repeated_elements<proto::RunTasksRequest>();
  check_repeated_elements<proto::Manifest>();
}

TEST(ParsedSize, IncludesMapEntries) {
  proto::PartDescription description;
  for (int index = 0; index < kElementCount; ++index)
    (*description.mutable_site_groups())[index] = {};
  EXPECT_GE(estimate_size(description), description.SpaceUsedLong());
  check_repeated_elements<proto::PartDescription>();
}

TEST(ParsedSize, IsCloseForNamesAndPackedNumbers) {
  proto::Manifest manifest;
  proto::TileTask task;
  for (int index = 0; index < kElementCount; ++index) {
    manifest.add_sample_names(fmt::format("SAMPLE-{:07}", index));
    task.add_first_site_indexes(index * 100);
  }
  EXPECT_LE(estimate_size(manifest), 2 * manifest.SpaceUsedLong());
  EXPECT_LE(estimate_size(task), 2 * task.SpaceUsedLong());
  EXPECT_GE(estimate_size(task), task.SpaceUsedLong());
}

TEST(ParsedSize, IncludesMessagesThatAreParsedLater) {
  proto::Grant grant;
  proto::DerivationList derivations;
  for (int index = 0; index < kElementCount; ++index) {
    grant.add_hidden_samples();
    derivations.add_derivations();
  }
  proto::ChunkTask task;
  task.mutable_access()->set_grant(grant.SerializeAsString() + std::string(kGrantTagBytes, 'x'));
  EXPECT_GE(estimate_size(task), grant.SpaceUsedLong());
  task.Clear();
  task.mutable_task()->mutable_counts()->set_derivations(derivations.SerializeAsString());
  EXPECT_GE(estimate_size(task), derivations.SpaceUsedLong());
}

}  // namespace
}  // namespace fidelis
