#include "storage/disk_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file_operation_monitor.h"
#include "base/log.h"
#include "base/random.h"
#include "storage/disk.h"

namespace fidelis {
namespace {

constexpr Duration kProbeInterval = 2s;
/// btrfs serves direct reads from its cache if it has inlined or compressed the file. It inlines at
/// most one sector, of up to 64 KiB.
constexpr size_t kProbeFileBytes = 64 * 1024 + kPageBytes;

/// Returns a file whose direct reads reach the device. A full or read-only disk must still serve,
/// so there it returns the identity file.
std::filesystem::path create_probe_file(const std::filesystem::path& data_directory) {
  std::filesystem::path path = data_directory / "read_probe";
  std::error_code error;
  if (file_size(path, error) == kProbeFileBytes) return path;
  std::string content(kProbeFileBytes, 0);
  for (size_t index = 0; index < content.size(); ++index) {
    content[index] = static_cast<char>(mix_bits(index));
  }
  const Status status = write_file_atomically(path, content);
  if (status) return path;
  log_warning("cannot create the disk probe's file: {}", status.get_error().message);
  return data_directory / "identity.toml";
}

}  // namespace

DiskProbe::DiskProbe(const std::filesystem::path& data_directory)
    : path_(create_probe_file(data_directory)),
      shared_read_([this]() -> Result<std::monostate> {
        const TimePoint start_time = Clock::now();
        has_read_failure_ = read_first_page().has_code(ErrorCode::kIoError);
        if (!has_read_failure_) has_write_failure_ = false;
        const TimePoint end_time = Clock::now();
        const Duration duration = end_time - start_time;
        valid_until_ = end_time + 2 * std::min(duration, std::exchange(last_duration_, duration));
        return std::monostate();
      }),
      task_(kProbeInterval, [this] { std::ignore = shared_read_.get_result(); }) {}

void DiskProbe::wait_for_response() {
  if (Clock::now() > valid_until_.load()) std::ignore = shared_read_.get_result();
}

Status DiskProbe::check_disk() const {
  if (!has_read_failure_ || !has_write_failure_) return {};
  return make_error(ErrorCode::kUnavailable, "the disk of data_directory={} fails reads and writes",
                    path_.parent_path().string());
}

Status DiskProbe::read_first_page() {
  const File file = FIDELIS_TRY(open_direct_file(path_, O_RDONLY));
  const Buffer page = Buffer::allocate(kPageBytes, kPageBytes);
  // File::read_at() would count as progress of the chunk reads, and needs a whole page.
  const FileOperationScope operation(FileOperationKind::kProbe, path_);
  if (TEMP_FAILURE_RETRY(pread(file.get_descriptor(), page.data(), page.size(), 0)) >= 0) return {};
  return make_errno_error("read", path_);
}

}  // namespace fidelis
