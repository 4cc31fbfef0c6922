// Feeds an arbitrary byte stream to the frame parser, and each message to the stripe validator.
#include <algorithm>

#include "model/stripe_record.h"
#include "proto/node.pb.h"
#include "rpc/frame.h"

namespace fidelis {
namespace {

void parse_frame(const Frame& frame) {
  const Buffer message = frame.get_message();
  FIDELIS_CHECK(frame.get_method().size() + message.size() + frame.header.request_header_size ==
                frame.body.size());
  FIDELIS_CHECK(frame.get_request_header().get_timeout() <= kMaxCallTimeout);
  FIDELIS_CHECK(frame.get_error().message.size() == message.size());
  proto::WriteChunkRequest request;
  if (request.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    static_cast<void>(validate_stripe(request.final_stripe()));
  }
}

}  // namespace
}  // namespace fidelis

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;
  fidelis::FrameParser parser;
  for (fidelis::ByteSpan input(data, size); !input.empty();) {
    const fidelis::MutableByteSpan space = parser.get_free_space();
    FIDELIS_CHECK(!space.empty());
    const size_t read_size = std::min({space.size(), input.size(), size_t{1} + input[0]});
    std::copy_n(input.data(), read_size, space.data());
    input = input.subspan(read_size);
    const auto frame = parser.commit_bytes(read_size);
    if (!frame) break;
    if (*frame) fidelis::parse_frame(**frame);
  }
  return 0;
}
