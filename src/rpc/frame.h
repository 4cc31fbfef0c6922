#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "rpc/message.h"

/// The frames of docs/internals/format/wire.md.
namespace fidelis {

enum class FrameKind : uint8_t { kRequest = 1, kResponse, kError, kCancel, kKeepalive, kDelay };

struct FrameHeader {
  static constexpr uint16_t kMagic = 0x4446;
  static constexpr uint8_t kVersion = 5;

  uint16_t magic = kMagic;
  uint8_t version = kVersion;
  FrameKind kind{};
  uint8_t error_code = 0;
  uint8_t method_size = 0;
  /// Zero, or sizeof(RequestHeader).
  uint16_t request_header_size = 0;
  uint32_t message_size = 0;
  uint32_t attachment_size = 0;
  /// In a keepalive, the milliseconds by which the next one may be late.
  uint64_t call_id = 0;
};
static_assert(sizeof(FrameHeader) == 24);

inline constexpr Duration kMaxCallTimeout = 24h * 365;

struct RequestHeader {
  int64_t timeout_milliseconds = kMaxCallTimeout / 1ms;
  RequestId request_id;

  Duration get_timeout() const;
};
static_assert(sizeof(RequestHeader) == 24);

struct Frame {
  FrameHeader header;
  /// The method name, the message, then the RequestHeader.
  Buffer body;
  Buffer attachment;

  std::string_view get_method() const { return view_as_text(body).substr(0, header.method_size); }
  Buffer get_message() const { return body.get_slice(header.method_size, header.message_size); }
  RequestHeader get_request_header() const;
  Error get_error() const;
};

/// Returns the full name of the protobuf type of `request`. Thread-safe.
const std::string& get_method_name(const google::protobuf::MessageLite& request);

/// A frame ready to be sent.
using EncodedFrame = std::vector<Buffer>;

/// Errors: kInvalidArgument past a limit of rpc/message.h.
Result<EncodedFrame> encode_request_frame(uint64_t call_id, const RequestHeader& request_header,
                                          const google::protobuf::MessageLite& request,
                                          Attachment attachment);
Result<EncodedFrame> encode_response_frame(uint64_t call_id,
                                           const google::protobuf::MessageLite& response,
                                           Attachment attachment);
/// The header and the error frame are the same in every `wire_version`.
EncodedFrame encode_error_frame(uint64_t call_id, const Error& error,
                                uint8_t wire_version = FrameHeader::kVersion);
/// Says why a call that stays open may take long, in the fields of an error frame.
EncodedFrame encode_delay_frame(uint64_t call_id, const Error& reason);
EncodedFrame encode_empty_frame(FrameKind kind, uint64_t call_id);

/// Parses a byte stream that the caller reads directly into the frames' own buffers.
class FrameParser {
 public:
  /// Returns the non-empty space for the next bytes of the stream.
  MutableByteSpan get_free_space();
  /// Accounts for `size_bytes` written to get_free_space(), and returns the frame that they
  /// complete. The stream is unusable after an error.
  Result<std::optional<Frame>> commit_bytes(size_t size_bytes);
  bool has_partial_frame() const { return received_bytes_ > 0; }

 private:
  Frame frame_;
  size_t received_bytes_ = 0;
};

}  // namespace fidelis
