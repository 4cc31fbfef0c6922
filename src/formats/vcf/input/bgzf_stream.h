#pragma once

#include "formats/vcf/input/input_stream.h"
#include "formats/vcf/input/raw_input.h"

namespace fidelis {

constexpr size_t kBgzfHeaderSizeBytes = 18;

bool has_bgzf_header(ByteSpan bytes);

/// Inflates on `thread_pool`, which must outlive the stream and must not run its reader. In a
/// regular file, a long read starts the next ones, of the same size.
std::unique_ptr<InputStream> open_bgzf_stream(RawInput input, ThreadPool& thread_pool);

}  // namespace fidelis
