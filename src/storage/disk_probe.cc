#include "storage/disk_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file_operation_monitor.h"
#include "storage/disk.h"

namespace fidelis {
namespace {

constexpr Duration kProbeInterval = 2s;

}  // namespace

DiskProbe::DiskProbe(std::filesystem::path path)
    : path_(std::move(path)),
      shared_read_([this]() -> Result<std::monostate> {
        const TimePoint start_time = Clock::now();
        read_first_page();
        const TimePoint end_time = Clock::now();
        valid_until_ = end_time + 2 * (end_time - start_time);
        return std::monostate();
      }),
      task_(kProbeInterval, [this] { std::ignore = shared_read_.get_result(); }) {}

void DiskProbe::wait_for_response() {
  if (Clock::now() > valid_until_.load()) std::ignore = shared_read_.get_result();
}

void DiskProbe::read_first_page() {
  const Result<File> file = open_direct_file(path_, O_RDONLY);
  if (!file) return;
  const Buffer page = Buffer::allocate(kPageBytes, kPageBytes);
  // File::read_at() would count as progress of the chunk reads, and needs a whole page.
  const FileOperationScope operation(FileOperationKind::kProbe, path_);
  std::ignore = pread(file->get_descriptor(), page.data(), page.size(), 0);
}

}  // namespace fidelis
