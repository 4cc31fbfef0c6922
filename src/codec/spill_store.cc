#include "codec/spill_store.h"

#include "base/byte_io.h"
#include "base/digest.h"

namespace fidelis {
namespace {

constexpr uint64_t kFileSizeBytes = uint64_t{256} << 20;
/// Shorter parts are collected before they are written.
constexpr size_t kMinWriteSizeBytes = size_t{256} << 10;

Error name_directory(const Error& error, const std::filesystem::path& directory) {
  return error.add_context(fmt::format("cannot spill to spill-directory={}", directory.string()));
}

}  // namespace

Status check_spilled_bytes(ByteSpan bytes, uint32_t expected_checksum) {
  const uint32_t checksum = compute_crc32c(bytes);
  if (checksum == expected_checksum) return {};
  return make_error(ErrorCode::kCorruption,
                    "checksum mismatch in a spill file: size_bytes={} expected={:#x} actual={:#x}",
                    bytes.size(), expected_checksum, checksum);
}

Result<Buffer> StoredBytes::load_bytes() const {
  if (memory_ != nullptr) return *memory_;
  Buffer bytes = Buffer::allocate(size_bytes_);
  FIDELIS_TRY(file_->read_at(offset_, bytes.get_span()));
  FIDELIS_TRY(check_spilled_bytes(bytes, checksum_));
  return bytes;
}

ByteSource StoredBytes::get_source() const {
  return {size_bytes_, [stored = *this](ByteRange range) -> Result<Buffer> {
            if (stored.memory_ != nullptr)
              return stored.memory_->get_slice(range.offset, range.size);
            Buffer bytes = Buffer::allocate_recycled(range.size);
            FIDELIS_TRY(stored.file_->read_at(stored.offset_ + range.offset, bytes.get_span()));
            return bytes;
          }};
}

Status SpillWriter::append_bytes(ByteSpan bytes) {
  if (stored_.memory_ != nullptr || (pending_.empty() && bytes.size() >= kMinWriteSizeBytes))
    return write_part(bytes);
  fidelis::append_bytes(pending_, bytes);
  if (pending_.size() < kMinWriteSizeBytes) return {};
  FIDELIS_TRY(write_part(pending_));
  pending_.clear();
  return {};
}

Result<StoredBytes> SpillWriter::finish_bytes() && {
  FIDELIS_TRY(write_part(pending_));
  FIDELIS_CHECK(written_bytes_ == stored_.size_bytes_);
  return std::move(stored_);
}

Status SpillWriter::write_part(ByteSpan part) {
  FIDELIS_CHECK(part.size() <= stored_.size_bytes_ - written_bytes_);
  const uint64_t offset = std::exchange(written_bytes_, written_bytes_ + part.size());
  if (stored_.memory_ != nullptr) {
    std::ranges::copy(part, stored_.memory_->data() + offset);
    return {};
  }
  stored_.checksum_ = compute_crc32c(part, stored_.checksum_);
  const Status status = stored_.file_->write_at(stored_.offset_ + offset, part);
  return status ? status : name_directory(status.get_error(), *directory_);
}

Result<SpillWriter> SpillStore::create_writer(uint64_t size_bytes) {
  ByteBudget::Reservation reservation = try_reserve_memory(size_bytes);
  return SpillWriter(reservation
                         ? keep_in_memory(Buffer::allocate(size_bytes), std::move(reservation))
                         : FIDELIS_TRY(reserve_file_range(size_bytes)),
                     directory_);
}

Result<StoredBytes> SpillStore::store_bytes(Buffer bytes) {
  if (ByteBudget::Reservation reservation = try_reserve_memory(bytes.size()))
    return keep_in_memory(std::move(bytes), std::move(reservation));
  SpillWriter writer(FIDELIS_TRY(reserve_file_range(bytes.size())), directory_);
  FIDELIS_TRY(writer.append_bytes(bytes));
  return std::move(writer).finish_bytes();
}

ByteStorage SpillStore::get_storage() {
  return [this](uint64_t size_bytes, const ByteProducer& produce) -> Result<ByteSource> {
    SpillWriter writer = FIDELIS_TRY(create_writer(size_bytes));
    FIDELIS_TRY(produce([&](ByteSpan part) { return writer.append_bytes(part); }));
    return FIDELIS_TRY(std::move(writer).finish_bytes()).get_source();
  };
}

ByteBudget::Reservation SpillStore::try_reserve_memory(size_t size_bytes) {
  // The budget would admit a larger buffer while it is empty.
  return size_bytes <= memory_limit_bytes_ ? memory_budget_.try_reserve_bytes(size_bytes) : nullptr;
}

StoredBytes SpillStore::keep_in_memory(Buffer bytes, ByteBudget::Reservation reservation) {
  StoredBytes stored;
  stored.size_bytes_ = bytes.size();
  const auto owner = std::make_shared<std::pair<ByteBudget::Reservation, Buffer>>(
      std::move(reservation), std::move(bytes));
  stored.memory_ = {owner, &owner->second};
  return stored;
}

Result<StoredBytes> SpillStore::reserve_file_range(uint64_t size_bytes) {
  OpenFile& open_file = open_files_[write_count_++ % open_files_.size()];
  const MutexLock lock(open_file.mutex);
  if (open_file.file == nullptr || open_file.size_bytes >= kFileSizeBytes) {
    Result<File> file = File::create_temporary(directory_);
    if (!file) return name_directory(file.get_error(), directory_);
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

}  // namespace fidelis
