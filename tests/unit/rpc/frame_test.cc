#include "rpc/frame.h"

#include <gtest/gtest.h>

#include "base/byte_io.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

Result<std::optional<Frame>> parse_header(const FrameHeader& header) {
  FrameParser parser;
  store_unaligned(parser.get_free_space().data(), header);
  return parser.commit_bytes(sizeof(header));
}

TEST(Frame, ParsesOneByteAtATime) {
  proto::GetRecordRequest request;
  request.set_name("x");
  const auto encoded =
      encode_request_frame(7, {1500, {8, 9}}, request, {Buffer::copy_from(view_as_bytes("pages"))});
  FrameParser parser;
  std::optional<Frame> frame;
  for (const Buffer& part : *encoded) {
    for (const uint8_t byte : part) {
      ASSERT_FALSE(frame);
      parser.get_free_space()[0] = byte;
      frame = parser.commit_bytes(1).take_value();
    }
  }
  ASSERT_TRUE(frame);
  EXPECT_EQ(frame->header.call_id, 7U);
  EXPECT_EQ(frame->get_request_header().get_timeout(), 1500ms);
  EXPECT_EQ(frame->get_request_header().request_id.value, 8U);
  EXPECT_EQ(frame->get_request_header().request_id.base_revision, 9);
  EXPECT_EQ(frame->get_method(), "fidelis.proto.GetRecordRequest");
  EXPECT_EQ(view_as_text(frame->get_message()), "\x0a\x01x");
  EXPECT_EQ(view_as_text(frame->attachment), "pages");
}

TEST(Frame, HeaderPastALimitIsRefusedBeforeItsBody) {
  EXPECT_TRUE(parse_header({.kind = FrameKind::kRequest, .message_size = kMaxMessageBytes}));
  EXPECT_FALSE(parse_header({.kind = FrameKind::kRequest, .message_size = kMaxMessageBytes + 1}));
  EXPECT_FALSE(parse_header({.kind = FrameKind::kRequest, .request_header_size = 1}));
  EXPECT_FALSE(
      parse_header({.kind = FrameKind::kRequest, .attachment_size = kMaxAttachmentBytes + 1}));
}

TEST(Frame, ResponseOfAnotherVersionIsRefused) {
  EXPECT_TRUE(
      parse_header({.version = 1, .kind = FrameKind::kResponse}).has_code(ErrorCode::kUnsupported));
}

}  // namespace
}  // namespace fidelis
