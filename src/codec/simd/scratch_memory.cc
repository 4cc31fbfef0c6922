#include "codec/simd/scratch_memory.h"

#include <new>
#include <vector>

#include "base/bytes.h"

namespace fidelis::codec {

/// Owns the scratch memory of one thread.
class ScratchStorage {
 public:
  using Header = ScratchMemory::Header;

  ScratchStorage() = default;
  ScratchStorage(const ScratchStorage&) = delete;
  ScratchStorage& operator=(const ScratchStorage&) = delete;
  ~ScratchStorage() { free_blocks(); }

  void enter_scope() { ++scope_count_; }
  void leave_scope() {
    if (--scope_count_ == 0 && size_bytes_ > ScratchScope::kMaxIdleSizeBytes) free_blocks();
  }

  Header* allocate_block(size_t size_class) {
    constexpr size_t kAlignment = 64;
    constexpr size_t kMinSlabPartSize = size_t{256} << 10;
    const size_t class_size = ScratchMemory::get_class_size(size_class);
    const size_t size_bytes = class_size + sizeof(Header) + kAlignment;
    const bool is_slab_part = scope_count_ != 0 && size_bytes >= kMinSlabPartSize;
    uint8_t* allocation = is_slab_part ? allocate_from_slab(size_bytes) : new uint8_t[size_bytes];
    size_bytes_ += size_bytes;
    const size_t padding =
        (0 - reinterpret_cast<uintptr_t>(allocation + sizeof(Header))) % kAlignment;
    auto* header =
        new (allocation + padding) Header{is_slab_part ? nullptr : allocation, nullptr, size_class};
    ASAN_POISON_MEMORY_REGION(header + 1, class_size);
    return header;
  }

 private:
  /// Slabs are the recycled huge pages of Buffer.
  uint8_t* allocate_from_slab(size_t size_bytes) {
    constexpr size_t kSlabSize = (size_t{8} << 20) - Buffer::kPaddingBytes;
    if (size_bytes > unused_bytes_.size()) {
      unused_bytes_ =
          slabs_.emplace_back(Buffer::allocate(std::max(size_bytes, kSlabSize))).get_span();
      size_bytes_ += unused_bytes_.size();
    }
    return std::exchange(unused_bytes_, unused_bytes_.subspan(size_bytes)).data();
  }

  void free_blocks() {
    for (Header*& header : ScratchMemory::free_lists) {
      while (header != nullptr) {
        ASAN_UNPOISON_MEMORY_REGION(header + 1, ScratchMemory::get_class_size(header->size_class));
        delete[] std::exchange(header, header->next_free)->allocation;
      }
    }
    slabs_.clear();
    unused_bytes_ = {};
    size_bytes_ = 0;
  }

  size_t scope_count_ = 0;
  /// At least what has been allocated since the last free_blocks().
  size_t size_bytes_ = 0;
  std::vector<Buffer> slabs_;
  MutableByteSpan unused_bytes_;
};

namespace {

thread_local ScratchStorage storage;

}  // namespace

ScratchScope::ScratchScope() { storage.enter_scope(); }

ScratchScope::~ScratchScope() { storage.leave_scope(); }

ScratchMemory::Header* ScratchMemory::allocate_block(size_t size_class) {
  return storage.allocate_block(size_class);
}

}  // namespace fidelis::codec
