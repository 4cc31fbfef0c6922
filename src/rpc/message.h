#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace fidelis {

/// A call is a protobuf request whose type name is the method, answered by a protobuf response or
/// an Error. Either direction may carry an attachment: bulk bytes that protobuf never copies. The
/// receiver gets the concatenation of the sender's buffers.
using Attachment = std::vector<Buffer>;

/// Larger frames are refused from their header, before any allocation.
inline constexpr size_t kMaxMessageBytes = 64 << 20;
inline constexpr size_t kMaxAttachmentBytes = 32 << 20;

/// Identifies all copies of one write (MethodKind::kWrite).
struct RequestId {
  /// Random, and not zero.
  uint64_t value = 0;
  /// A revision that the catalog had reached before the first copy was sent.
  int64_t base_revision = 0;
};

template <typename Message>
struct Reply {
  Message message;
  Buffer attachment;
};

}  // namespace fidelis
