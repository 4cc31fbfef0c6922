#include "client/spill_store.h"

#include "base/byte_io.h"
#include "base/digest.h"

namespace fidelis {
namespace {

constexpr uint64_t kFileSizeBytes = uint64_t{256} << 20;
/// Shorter parts are collected before they are written.
constexpr size_t kMinWriteSizeBytes = size_t{256} << 10;

}  // namespace

Result<Buffer> StoredBytes::load_bytes() const {
  if (memory_ != nullptr) return *memory_;
  Buffer bytes = Buffer::allocate(size_bytes_);
  FIDELIS_TRY(file_->read_at(offset_, bytes.get_span()));
  const uint32_t checksum = compute_crc32c(bytes);
  if (checksum == checksum_) return bytes;
  return make_error(ErrorCode::kCorruption,
                    "checksum mismatch in a spill file: offset={} expected={:#x} actual={:#x}",
                    offset_, checksum_, checksum);
}

ByteSource StoredBytes::get_source() const {
  return {size_bytes_, [stored = *this](ByteRange range) -> Result<Buffer> {
            if (stored.memory_ != nullptr)
              return stored.memory_->get_slice(range.offset, range.size);
            Buffer bytes = Buffer::allocate(range.size);
            FIDELIS_TRY(stored.file_->read_at(stored.offset_ + range.offset, bytes.get_span()));
            return bytes;
          }};
}

Result<StoredBytes> SpillStore::store_bytes(Buffer bytes) {
  if (try_reserve_memory(bytes.size())) return keep_in_memory(std::move(bytes));
  return spill_output(bytes.size(), [&](const ByteSink& write) { return write(bytes); });
}

ByteStorage SpillStore::get_storage() {
  return [this](uint64_t size_bytes, const ByteProducer& produce) -> Result<ByteSource> {
    return FIDELIS_TRY(store_output(size_bytes, produce)).get_source();
  };
}

Result<StoredBytes> SpillStore::store_output(uint64_t size_bytes, const ByteProducer& produce) {
  if (!try_reserve_memory(size_bytes)) return spill_output(size_bytes, produce);
  const Result<ByteSource> bytes = store_in_memory(size_bytes, produce);
  if (bytes) return keep_in_memory(bytes->load_all().take_value());
  memory_bytes_ -= size_bytes;
  return bytes.get_error();
}

bool SpillStore::try_reserve_memory(size_t size_bytes) {
  if (memory_bytes_.fetch_add(size_bytes) + size_bytes <= memory_limit_bytes_) return true;
  memory_bytes_ -= size_bytes;
  return false;
}

StoredBytes SpillStore::keep_in_memory(Buffer bytes) {
  StoredBytes stored;
  stored.size_bytes_ = bytes.size();
  stored.memory_.reset(new Buffer(std::move(bytes)), [this](const Buffer* released) {
    memory_bytes_ -= released->size();
    delete released;
  });
  return stored;
}

Result<StoredBytes> SpillStore::reserve_file_range(uint64_t size_bytes) {
  OpenFile& open_file = open_files_[write_count_++ % open_files_.size()];
  const std::lock_guard lock(open_file.mutex);
  if (open_file.file == nullptr || open_file.size_bytes >= kFileSizeBytes) {
    Result<File> file = File::create_temporary(directory_);
    if (!file) return describe_failure(file.get_error());
    open_file.file = std::make_shared<File>(file.take_value());
    open_file.size_bytes = 0;
  }
  StoredBytes stored;
  stored.size_bytes_ = size_bytes;
  stored.file_ = open_file.file;
  stored.offset_ = open_file.size_bytes;
  open_file.size_bytes += size_bytes;
  spilled_bytes_ += size_bytes;
  return stored;
}

Result<StoredBytes> SpillStore::spill_output(uint64_t size_bytes, const ByteProducer& produce) {
  StoredBytes stored = FIDELIS_TRY(reserve_file_range(size_bytes));
  uint64_t written_bytes = 0;
  const auto write_part = [&](ByteSpan part) -> Status {
    FIDELIS_CHECK(part.size() <= size_bytes - written_bytes);
    stored.checksum_ = compute_crc32c(part, stored.checksum_);
    const Status status = stored.file_->write_at(stored.offset_ + written_bytes, part);
    written_bytes += part.size();
    return status ? status : describe_failure(status.get_error());
  };
  Bytes pending;
  FIDELIS_TRY(produce([&](ByteSpan part) -> Status {
    if (pending.empty() && part.size() >= kMinWriteSizeBytes) return write_part(part);
    append_bytes(pending, part);
    if (pending.size() < kMinWriteSizeBytes) return {};
    FIDELIS_TRY(write_part(pending));
    pending.clear();
    return {};
  }));
  FIDELIS_TRY(write_part(pending));
  FIDELIS_CHECK(written_bytes == size_bytes);
  return stored;
}

Error SpillStore::describe_failure(const Error& error) const {
  return error.add_context(fmt::format("cannot spill to spill-directory={}", directory_.string()));
}

}  // namespace fidelis
