#include "rpc/frame.h"

#include <cxxabi.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <typeindex>

#include "base/byte_io.h"
#include "base/fork_guard.h"

namespace fidelis {
namespace {

constexpr size_t kHeaderSize = sizeof(FrameHeader);
/// Lets a node hand received pages to O_DIRECT without a copy.
constexpr size_t kAttachmentAlignment = 4096;

Status check_sizes(size_t message_size, size_t attachment_size) {
  if (message_size <= kMaxMessageBytes && attachment_size <= kMaxAttachmentBytes) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "frame too large: message_size={} (limit {}) attachment_size={} (limit {})",
                    message_size, kMaxMessageBytes, attachment_size, kMaxAttachmentBytes);
}

Status check_header(const FrameHeader& header) {
  // A request of another version is parsed, so that the server can answer it with the reason.
  if (header.magic != FrameHeader::kMagic ||
      (header.version != FrameHeader::kVersion && header.kind != FrameKind::kRequest) ||
      header.kind < FrameKind::kRequest || header.kind > FrameKind::kDelay) {
    return make_error(ErrorCode::kUnsupported, "unknown frame: magic={:#06x} version={} kind={}",
                      header.magic, header.version, static_cast<int>(header.kind));
  }
  if (header.request_header_size != 0 && header.request_header_size != sizeof(RequestHeader)) {
    return make_error(ErrorCode::kUnsupported, "unknown frame: request_header_size={}",
                      header.request_header_size);
  }
  return check_sizes(header.message_size, header.attachment_size);
}

/// Returns `request.GetTypeName()` for a top-level message. That function would first build the
/// descriptors of the message's file and of its imports, which takes a millisecond.
std::string demangle_type_name(const google::protobuf::MessageLite& request) {
  const std::unique_ptr<char, decltype(&std::free)> class_name(
      abi::__cxa_demangle(typeid(request).name(), nullptr, nullptr, nullptr), std::free);
  FIDELIS_CHECK(class_name != nullptr);
  std::string name = class_name.get();
  for (size_t index = name.find("::"); index != std::string::npos; index = name.find("::", index)) {
    name.replace(index, 2, ".");
  }
  return name;
}

size_t get_body_size(const FrameHeader& header) {
  return size_t{header.method_size} + header.message_size + header.request_header_size;
}

/// Returns the header followed by `prefix` and room for the rest of the body.
Buffer allocate_frame(const FrameHeader& header, std::string_view prefix) {
  Buffer buffer = Buffer::allocate(kHeaderSize + get_body_size(header));
  store_unaligned(buffer.data(), header);
  std::ranges::copy(prefix, buffer.data() + kHeaderSize);
  return buffer;
}

/// Fills in the sizes of `header`.
Result<EncodedFrame> encode_message_frame(FrameHeader header, std::string_view method,
                                          const google::protobuf::MessageLite& message,
                                          Attachment attachment) {
  const size_t message_size = message.ByteSizeLong();
  size_t attachment_size = 0;
  for (const Buffer& part : attachment) attachment_size += part.size();
  FIDELIS_TRY(check_sizes(message_size, attachment_size));

  header.method_size = static_cast<uint8_t>(method.size());
  header.message_size = static_cast<uint32_t>(message_size);
  header.attachment_size = static_cast<uint32_t>(attachment_size);
  Buffer head = allocate_frame(header, method);
  message.SerializeWithCachedSizesToArray(head.data() + kHeaderSize + method.size());
  attachment.insert(attachment.begin(), std::move(head));
  return attachment;
}

EncodedFrame encode_error(FrameHeader header, const Error& error) {
  const std::string_view text = std::string_view(error.message).substr(0, kMaxMessageBytes);
  header.error_code = static_cast<uint8_t>(error.code);
  header.message_size = static_cast<uint32_t>(text.size());
  return {allocate_frame(header, text)};
}

}  // namespace

const std::string& get_method_name(const google::protobuf::MessageLite& request) {
  struct NameCache {
    Mutex mutex;
    std::map<std::type_index, std::string> names FIDELIS_GUARDED_BY(mutex);
  };
  // Never destroyed, because I/O threads may send while the process exits.
  static auto* const cache = new NameCache;
  const ProcessLock lock(cache->mutex);
  std::string& name = cache->names[typeid(request)];
  if (name.empty()) name = demangle_type_name(request);
  return name;
}

Duration RequestHeader::get_timeout() const {
  return 1ms * std::clamp<int64_t>(timeout_milliseconds, 0, kMaxCallTimeout / 1ms);
}

RequestHeader Frame::get_request_header() const {
  if (header.request_header_size == 0) return {};
  return load_unaligned<RequestHeader>(body.data() + body.size() - sizeof(RequestHeader));
}

Error Frame::get_error() const {
  const auto code = static_cast<ErrorCode>(header.error_code);
  const bool is_known = code >= ErrorCode::kInvalidArgument && code <= ErrorCode::kOutOfMemory;
  return {is_known ? code : ErrorCode::kInternal, std::string(view_as_text(get_message()))};
}

Result<EncodedFrame> encode_request_frame(uint64_t call_id, const RequestHeader& request_header,
                                          const google::protobuf::MessageLite& request,
                                          Attachment attachment) {
  EncodedFrame frame =
      FIDELIS_TRY(encode_message_frame({.kind = FrameKind::kRequest,
                                        .request_header_size = sizeof(RequestHeader),
                                        .call_id = call_id},
                                       get_method_name(request), request, std::move(attachment)));
  store_unaligned(frame.front().data() + frame.front().size() - sizeof(RequestHeader),
                  request_header);
  return frame;
}

Result<EncodedFrame> encode_response_frame(uint64_t call_id,
                                           const google::protobuf::MessageLite& response,
                                           Attachment attachment) {
  return encode_message_frame({.kind = FrameKind::kResponse, .call_id = call_id}, "", response,
                              std::move(attachment));
}

EncodedFrame encode_error_frame(uint64_t call_id, const Error& error, uint8_t wire_version) {
  return encode_error({.version = wire_version, .kind = FrameKind::kError, .call_id = call_id},
                      error);
}

EncodedFrame encode_delay_frame(uint64_t call_id, const Error& reason) {
  return encode_error({.kind = FrameKind::kDelay, .call_id = call_id}, reason);
}

EncodedFrame encode_empty_frame(FrameKind kind, uint64_t call_id) {
  return {allocate_frame({.kind = kind, .call_id = call_id}, "")};
}

MutableByteSpan FrameParser::get_free_space() {
  if (received_bytes_ < kHeaderSize) {
    return MutableByteSpan(reinterpret_cast<uint8_t*>(&frame_.header), kHeaderSize)
        .subspan(received_bytes_);
  }
  const size_t offset = received_bytes_ - kHeaderSize;
  return offset < frame_.body.size()
             ? frame_.body.get_span().subspan(offset)
             : frame_.attachment.get_span().subspan(offset - frame_.body.size());
}

Result<std::optional<Frame>> FrameParser::commit_bytes(size_t size_bytes) {
  received_bytes_ += size_bytes;
  if (received_bytes_ == kHeaderSize && size_bytes > 0) {
    const FrameHeader& header = frame_.header;
    FIDELIS_TRY(check_header(header));
    frame_.body = Buffer::allocate(get_body_size(header));
    if (header.attachment_size > 0) {
      frame_.attachment = Buffer::allocate_recycled(header.attachment_size, kAttachmentAlignment);
    }
  }
  if (received_bytes_ < kHeaderSize + frame_.body.size() + frame_.attachment.size()) {
    return std::nullopt;
  }
  received_bytes_ = 0;
  return std::exchange(frame_, {});
}

}  // namespace fidelis
