#include "codec/byte_source.h"

#include <algorithm>

namespace fidelis {

ByteSource::ByteSource(Buffer bytes)
    : size_bytes_(bytes.size()), load_([bytes = std::move(bytes)](ByteRange range) {
        return bytes.get_slice(range.offset, range.size);
      }) {}

Result<Buffer> ByteSource::load_range(ByteRange range) const {
  if (range.offset <= size_bytes_ && range.size <= size_bytes_ - range.offset) return load_(range);
  return make_error(ErrorCode::kCorruption,
                    "range is beyond the end: offset={} range_size_bytes={} size_bytes={}",
                    range.offset, range.size, size_bytes_);
}

Result<ByteSource> store_in_memory(uint64_t size_bytes, const ByteProducer& produce) {
  const Buffer bytes = Buffer::allocate(size_bytes);
  MutableByteSpan unused = bytes.get_span();
  FIDELIS_TRY(produce([&](ByteSpan part) {
    FIDELIS_CHECK(part.size() <= unused.size());
    std::ranges::copy(part, unused.begin());
    unused = unused.subspan(part.size());
    return Status();
  }));
  FIDELIS_CHECK(unused.empty());
  return ByteSource(bytes);
}

}  // namespace fidelis
