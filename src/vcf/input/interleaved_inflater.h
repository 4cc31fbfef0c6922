#pragma once

#include <span>

#include "base/bytes.h"

namespace fidelis {

struct InflateJob {
  /// A raw DEFLATE stream. Buffer::kPaddingBytes after it must be readable.
  ByteSpan input;
  /// Has the size of the stream's content. Nothing outside it is written.
  MutableByteSpan output;
  bool is_complete = false;
};

/// Inflates several streams at once on the calling thread, without a branch on the kind of a token.
/// Cells with depths and likelihoods compress to an unpredictable mix of literals and short
/// matches, on which a decoder of one stream mostly waits for branches and table lookups
/// (journal/ingest-speed.md).
///
/// It leaves a job incomplete, with arbitrary bytes in its output, if the stream is invalid or has
/// a stored block, a fixed code or an incomplete code. A general decoder has to take those.
void inflate_interleaved(std::span<InflateJob> jobs);

}  // namespace fidelis
