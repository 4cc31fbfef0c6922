#include "codec/checksummed_storage.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/digest.h"
#include "codec/spill_store.h"

namespace fidelis {
namespace {

constexpr uint64_t kBlockBytes = 4096;

Result<Buffer> load_verified_range(const ByteSource& source, std::span<const uint32_t> checksums,
                                   ByteRange range) {
  const uint64_t start = range.offset / kBlockBytes * kBlockBytes;
  const uint64_t end =
      std::min((range.get_end() + kBlockBytes - 1) / kBlockBytes * kBlockBytes, source.get_size());
  const Buffer blocks = FIDELIS_TRY(source.load_range({start, end - start}));
  for (uint64_t offset = start; offset < end; offset += kBlockBytes) {
    FIDELIS_TRY(check_spilled_bytes(
        blocks.get_span().subspan(offset - start, std::min(kBlockBytes, end - offset)),
        checksums[offset / kBlockBytes]));
  }
  return blocks.get_slice(range.offset - start, range.size);
}

}  // namespace

ByteStorage make_checksummed_storage(ByteStorage storage) {
  return [storage = std::move(storage)](uint64_t size_bytes,
                                        const ByteProducer& produce) -> Result<ByteSource> {
    const auto checksums = std::make_shared<std::vector<uint32_t>>();
    uint64_t offset = 0;
    const auto add_checksums = [&](ByteSpan bytes) {
      while (!bytes.empty()) {
        if (offset % kBlockBytes == 0) checksums->push_back(0);
        const size_t part_bytes = std::min(bytes.size(), kBlockBytes - (offset % kBlockBytes));
        checksums->back() = compute_crc32c(bytes.first(part_bytes), checksums->back());
        bytes = bytes.subspan(part_bytes);
        offset += part_bytes;
      }
    };
    const ByteSource source = FIDELIS_TRY(storage(size_bytes, [&](const ByteSink& write) {
      return produce([&](ByteSpan bytes) {
        add_checksums(bytes);
        return write(bytes);
      });
    }));
    return ByteSource(size_bytes, [source, checksums](ByteRange range) {
      return load_verified_range(source, *checksums, range);
    });
  };
}

}  // namespace fidelis
