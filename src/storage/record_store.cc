#include "storage/record_store.h"

#include "base/byte_io.h"
#include "base/digest.h"
#include "base/files.h"
#include "base/log.h"
#include "storage/directory_listing.h"

namespace fidelis {
namespace {

constexpr std::string_view kExtension = ".record";
constexpr size_t kMaxNameLength = 200;

uint32_t compute_record_checksum(const std::string& name, ByteSpan content) {
  return compute_crc32c(content, compute_crc32c(view_as_bytes(name)));
}

}  // namespace

Result<std::filesystem::path> RecordStore::get_record_path(const std::string& name) const {
  if (name.empty() || name.size() > kMaxNameLength ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_.-") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "invalid record name=\"{:.200}\"", name);
  }
  return directory_ / (name + std::string(kExtension));
}

Status RecordStore::put_record(const std::string& name, ByteSpan content) {
  const std::filesystem::path path = FIDELIS_TRY(get_record_path(name));
  Bytes file_content(content.begin(), content.end());
  append_fixed(file_content, compute_record_checksum(name, content));
  const std::lock_guard lock(write_mutex_);
  FIDELIS_TRY(fidelis::create_directories(directory_));
  return write_file_atomically(path, view_as_text(file_content));
}

Result<Buffer> RecordStore::get_record(const std::string& name) const {
  const std::filesystem::path path = FIDELIS_TRY(get_record_path(name));
  const std::string file_content = FIDELIS_TRY(read_file(path));
  ByteReader reader(view_as_bytes(file_content));
  const ByteSpan content = reader.read_bytes(file_content.size() - sizeof(uint32_t));
  if (reader.read_fixed<uint32_t>() != compute_record_checksum(name, content) ||
      reader.has_failed()) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch: path={}", path.string());
  }
  return Buffer::copy_from(content);
}

Result<std::vector<std::string>> RecordStore::list_records() const {
  std::vector<std::string> names;
  auto paths = list_directory(directory_);
  if (paths.has_code(ErrorCode::kNotFound)) return names;
  for (const std::filesystem::path& path : FIDELIS_TRY(paths)) {
    if (path.extension() == kExtension) names.push_back(path.stem());
  }
  return names;
}

Status RecordStore::remove_corrupt_records() {
  for (const std::string& name : FIDELIS_TRY(list_records())) {
    const std::lock_guard lock(write_mutex_);
    const Result<Buffer> content = get_record(name);
    if (!content.has_code(ErrorCode::kCorruption)) continue;
    log_error("removing a corrupt record: {}", content.get_error().message);
    FIDELIS_TRY(remove_file(FIDELIS_TRY(get_record_path(name))));
  }
  return {};
}

}  // namespace fidelis
