#include "client/ingest/spill_store.h"

#include "base/digest.h"

namespace fidelis {
namespace {

constexpr uint64_t kFileSizeBytes = uint64_t{256} << 20;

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

Result<StoredBytes> SpillStore::store_bytes(Buffer bytes) {
  StoredBytes stored;
  stored.size_bytes_ = bytes.size();
  if (memory_bytes_.fetch_add(bytes.size()) + bytes.size() <= memory_limit_bytes_) {
    stored.memory_.reset(new Buffer(std::move(bytes)), [this](const Buffer* released) {
      memory_bytes_ -= released->size();
      delete released;
    });
    return stored;
  }
  memory_bytes_ -= bytes.size();
  const Status status = write_to_file(bytes, stored);
  if (status) return stored;
  return status.get_error().add_context(
      fmt::format("cannot spill to {} (see --spill-directory)", directory_.string()));
}

Status SpillStore::write_to_file(ByteSpan bytes, StoredBytes& stored) {
  {
    OpenFile& open_file = open_files_[write_count_++ % open_files_.size()];
    const std::lock_guard lock(open_file.mutex);
    if (open_file.file == nullptr || open_file.size_bytes >= kFileSizeBytes) {
      open_file.file = std::make_shared<File>(FIDELIS_TRY(File::create_temporary(directory_)));
      open_file.size_bytes = 0;
    }
    stored.file_ = open_file.file;
    stored.offset_ = open_file.size_bytes;
    open_file.size_bytes += bytes.size();
  }
  stored.checksum_ = compute_crc32c(bytes);
  spilled_bytes_ += bytes.size();
  return stored.file_->write_at(stored.offset_, bytes);
}

}  // namespace fidelis
