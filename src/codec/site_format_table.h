#pragma once

#include <vector>

#include "codec/site_block.h"
#include "codec/site_streams.h"

/// The distinct FORMATs of a site page, which every format version stores as one stream.
namespace fidelis {

void append_formats(Bytes& output, const std::vector<RecordFormat>& formats,
                    size_t min_compressed_bytes = kMinCompressedStreamBytes);
Result<std::vector<RecordFormat>> read_formats(ByteReader& page_reader);

}  // namespace fidelis
