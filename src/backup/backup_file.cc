#include "backup/backup_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/failpoint.h"

namespace fidelis {
namespace {

constexpr uint64_t kReadSizeBytes = 1 << 20;

Status compare_digest(const BackupFile& file, const Digest& digest) {
  if (digest == file.digest) return {};
  return make_error(ErrorCode::kCorruption, "{} is damaged or foreign: its content has digest={}",
                    file.path.string(), digest.format_hex());
}

Result<File> open_file(const BackupFile& file) {
  FIDELIS_TRY(file.check_size());
  return File::open_path(file.path, O_RDONLY);
}

/// A backup would otherwise displace the whole page cache, and a verification would read no disk.
void discard_cached_pages(const File& file) {
  posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
}

Result<File> open_verified_file(const BackupFile& file) {
  File input = FIDELIS_TRY(open_file(file));
  discard_cached_pages(input);
  const Buffer buffer = Buffer::allocate_recycled(std::min(file.size_bytes, kReadSizeBytes));
  DigestBuilder digest;
  for (uint64_t offset = 0; offset < file.size_bytes; offset += buffer.size()) {
    const MutableByteSpan part =
        buffer.get_span().first(std::min<uint64_t>(buffer.size(), file.size_bytes - offset));
    FIDELIS_TRY(input.read_at(offset, part));
    digest.add_bytes(part);
  }
  FIDELIS_TRY(compare_digest(file, digest.get_digest()));
  return input;
}

/// Never touches an existing file. If an error leaves the new one, the next run replaces it.
Status create_verified_file(const BackupFile& file, ByteSpan content) {
  FIDELIS_TRY(fidelis::create_directories(file.path.parent_path()));
  File output = FIDELIS_TRY(File::open_path(file.path, O_WRONLY | O_CREAT | O_EXCL));
  if (file.path.extension() != kTemporarySuffix) hit_failpoint("backup.file_created");
  Status status = output.write_at(0, content);
  if (status) status = output.sync_to_disk();
  if (status) status = output.close_file();
  if (status) status = file.verify_content();
  if (!status) unlink(file.path.c_str());
  return status;
}

}  // namespace

Status BackupFile::check_size() const {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) {
    if (errno == ENOENT) return make_error(ErrorCode::kNotFound, "{} is missing", path.string());
    return make_errno_error("stat", path);
  }
  if (S_ISREG(attributes.st_mode) && std::cmp_equal(attributes.st_size, size_bytes)) return {};
  return make_error(ErrorCode::kCorruption, "{} is damaged or foreign: size_bytes={} expected={}",
                    path.string(), attributes.st_size, size_bytes);
}

Status BackupFile::verify_content() const {
  discard_cached_pages(FIDELIS_TRY(open_verified_file(*this)));
  return {};
}

Result<ByteSource> BackupFile::open_verified_content() const {
  const auto file = std::make_shared<const File>(FIDELIS_TRY(open_verified_file(*this)));
  return ByteSource(size_bytes, [file](ByteRange range) -> Result<Buffer> {
    Buffer bytes = Buffer::allocate_recycled(range.size);
    FIDELIS_TRY(file->read_at(range.offset, bytes.get_span()));
    return bytes;
  });
}

Result<Buffer> BackupFile::load_content() const {
  const File file = FIDELIS_TRY(open_file(*this));
  Buffer content = Buffer::allocate(size_bytes);
  FIDELIS_TRY(file.read_at(0, content.get_span()));
  FIDELIS_TRY(compare_digest(*this, compute_digest(content)));
  return content;
}

Result<bool> BackupFile::adopt_content() const {
  const Result<File> file = open_file(*this);
  if (!FIDELIS_TRY(is_file_intact(file))) return false;
  FIDELIS_TRY(file->sync_to_disk());
  return is_file_intact(verify_content());
}

Status BackupFile::store_content(ByteSpan content) const {
  return check_size().has_code(ErrorCode::kNotFound) ? create_verified_file(*this, content)
                                                     : replace_content(content);
}

Status BackupFile::replace_content(ByteSpan content) const {
  BackupFile temporary = *this;
  temporary.path += kTemporarySuffix;
  if (unlink(temporary.path.c_str()) != 0 && errno != ENOENT)
    return make_errno_error("delete", temporary.path);
  FIDELIS_TRY(create_verified_file(temporary, content));
  if (std::rename(temporary.path.c_str(), path.c_str()) != 0)
    return make_errno_error("replace", path);
  return {};
}

}  // namespace fidelis
