#include "base/files.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/file_operation_monitor.h"
#include "base/random.h"

namespace fidelis {
namespace {

std::filesystem::path get_directory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

}  // namespace

Error make_errno_error(std::string_view operation, const std::filesystem::path& path) {
  const int number = errno;
  ErrorCode code = ErrorCode::kIoError;
  if (number == ENOENT) code = ErrorCode::kNotFound;
  if (number == ENOSPC || number == EDQUOT || number == EMFILE || number == ENFILE ||
      number == ENOMEM) {
    code = ErrorCode::kResourceExhausted;
  }
  return make_error(code, "cannot {} {}: {}", operation, path.string(),
                    std::generic_category().message(number));
}

Result<File> File::open_path(const std::filesystem::path& path, int flags, int mode) {
  const FileOperationScope operation((flags & O_ACCMODE) == O_RDONLY
                                         ? FileOperationKind::kLookup
                                         : FileOperationKind::kDirectoryChange,
                                     path);
  const int descriptor = TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (descriptor < 0) return make_errno_error("open", path);
  return File(descriptor, path);
}

Result<File> File::create_temporary(const std::filesystem::path& directory) {
  const FileOperationScope operation(FileOperationKind::kDirectoryChange, directory);
  std::string path = (directory / "fidelis-XXXXXX").string();
  const int descriptor = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_errno_error("create a temporary file in", directory);
  unlink(path.c_str());
  return File(descriptor, path);
}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

Status File::read_at(uint64_t offset, MutableByteSpan destination) const {
  const FileOperationScope operation(FileOperationKind::kRead, path_);
  while (!destination.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pread(descriptor_, destination.data(), destination.size(), static_cast<off_t>(offset)));
    if (count < 0) return make_errno_error("read", path_);
    if (count == 0) {
      return make_error(ErrorCode::kCorruption, "{} is truncated: no data at offset={}",
                        path_.string(), offset);
    }
    offset += count;
    destination = destination.subspan(count);
  }
  return {};
}

Status File::write_at(uint64_t offset, ByteSpan bytes) const {
  const FileOperationScope operation(FileOperationKind::kWrite, path_);
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (count < 0) return make_errno_error("write", path_);
    offset += count;
    bytes = bytes.subspan(count);
  }
  return {};
}

Status File::sync_to_disk() const {
  const FileOperationScope operation(FileOperationKind::kSync, path_);
  if (fsync(descriptor_) != 0) return make_errno_error("fsync", path_);
  return {};
}

Status File::close_file() {
  const FileOperationScope operation(FileOperationKind::kSync, path_);
  if (close(std::exchange(descriptor_, -1)) != 0) return make_errno_error("close", path_);
  return {};
}

Result<uint64_t> File::get_size() const {
  const FileOperationScope operation(FileOperationKind::kStatus, path_);
  struct stat attributes{};
  if (fstat(descriptor_, &attributes) != 0) return make_errno_error("stat", path_);
  return static_cast<uint64_t>(attributes.st_size);
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const File file = FIDELIS_TRY(File::open_path(path, O_RDONLY));
  std::string content;
  char block[16384];
  const FileOperationScope operation(FileOperationKind::kLookup, path);
  while (true) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(file.get_descriptor(), block, sizeof(block)));
    if (count < 0) return make_errno_error("read", path);
    if (count == 0) return content;
    content.append(block, count);
  }
}

Status write_file_atomically(const std::filesystem::path& path, std::string_view content,
                             int mode) {
  const std::string temporary_path =
      fmt::format("{}.{:x}.tmp", path.string(), generate_random_id());
  const auto write_and_rename = [&]() -> Status {
    File file = FIDELIS_TRY(File::open_path(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
    FIDELIS_TRY(file.write_at(0, view_as_bytes(content)));
    FIDELIS_TRY(file.sync_to_disk());
    FIDELIS_TRY(file.close_file());
    const FileOperationScope operation(FileOperationKind::kDirectoryChange, path);
    if (rename(temporary_path.c_str(), path.c_str()) != 0) return make_errno_error("replace", path);
    return {};
  };
  if (Status status = write_and_rename(); !status) {
    unlink(temporary_path.c_str());
    return status;
  }
  return sync_directory(get_directory(path));
}

Status sync_directory(const std::filesystem::path& path) {
  return FIDELIS_TRY(File::open_path(path, O_RDONLY | O_DIRECTORY)).sync_to_disk();
}

Status create_directories(const std::filesystem::path& path) {
  std::error_code ignored;
  if (std::filesystem::is_directory(path, ignored)) return {};
  // Without search permission on the working directory, "." is not seen as a directory.
  if (get_directory(path) != path) FIDELIS_TRY(fidelis::create_directories(get_directory(path)));
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_errno_error("create directory", path);
  }
  return sync_directory(get_directory(path));
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // The kernel's table starts with 64 descriptors. Once the process has a second thread, each
  // doubling waits for an RCU grace period, tens of milliseconds (journal/start-up.md).
  constexpr rlim_t kTableSize = 4096;
  const int last_descriptor = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC,
                                    static_cast<int>(std::min(limit.rlim_cur, kTableSize) - 1));
  if (last_descriptor >= 0) close(last_descriptor);
}

}  // namespace fidelis
