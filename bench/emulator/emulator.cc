// Preloaded into nodes and clients, this emulates a disk below pread() and pwrite(), and a link
// below read(). A program sees only how long those calls take
// (docs/internals/benchmarks.md#emulation).
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kDirectAlignmentBytes = 4096;
/// A socket's buffer fills while its reader decrypts.
constexpr int64_t kLinkBufferNanoseconds = 2'000'000;

/// A file that the users of one device map. main_benchmark/devices.py has the same layout.
struct Device {
  /// Zero for no limit.
  std::atomic<int64_t> bytes_per_second;
  std::atomic<int64_t> seek_nanoseconds;
  std::atomic<int64_t> busy_nanoseconds;
  std::atomic<int64_t> transferred_bytes;
  std::atomic<int64_t> seek_count;
  std::atomic<int64_t> busy_until;
  std::atomic<uint64_t> next_address;

  /// Returns once the device has served all earlier requests and this one.
  void wait_for_transfer(int64_t size_bytes, bool needs_seek, int64_t submit_time) {
    transferred_bytes += size_bytes;
    seek_count += needs_seek ? 1 : 0;
    const int64_t rate = bytes_per_second;
    if (rate == 0) return;
    const int64_t duration =
        (size_bytes * 1'000'000'000 / rate) + (needs_seek ? seek_nanoseconds.load() : 0);
    busy_nanoseconds += duration;
    int64_t previous_end_time = busy_until;
    int64_t end_time = 0;
    do {
      end_time = std::max(previous_end_time, submit_time) + duration;
    } while (!busy_until.compare_exchange_weak(previous_end_time, end_time));
    std::this_thread::sleep_until(Clock::time_point(std::chrono::nanoseconds(end_time)));
  }
};

Device* emulated_disk = nullptr;
Device* emulated_link = nullptr;

int64_t get_time() { return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count(); }

/// Returns null if `path` does not exist.
Device* map_device(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor < 0) return nullptr;
  void* const address =
      mmap(nullptr, sizeof(Device), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  close(descriptor);
  return static_cast<Device*>(address);
}

/// The disk of `fidelis node --config FILE` is FILE.disk.
[[gnu::constructor]] void map_devices(int argument_count, char** arguments) {
  if (argument_count == 4 && std::string(arguments[1]) == "node") {
    emulated_disk = map_device(std::string(arguments[3]) + ".disk");
  }
  if (const char* const path = std::getenv("FIDELIS_EMULATED_LINK")) {
    emulated_link = map_device(path);
  }
}

/// Only direct I/O is charged. Records and unlinked temporary files stay in the kernel's cache.
ssize_t transfer_pages(int system_call, int descriptor, const void* data, size_t size_bytes,
                       off_t offset) {
  const int64_t submit_time = get_time();
  const ssize_t count = syscall(system_call, descriptor, data, size_bytes, offset);
  struct stat attributes{};
  if (emulated_disk != nullptr && count > 0 && (size_bytes | offset) % kDirectAlignmentBytes == 0 &&
      fstat(descriptor, &attributes) == 0 && attributes.st_nlink > 0) {
    const uint64_t address = (uint64_t{attributes.st_ino} << 34) + offset;
    const bool needs_seek = emulated_disk->next_address.exchange(address + count) != address;
    emulated_disk->wait_for_transfer(count, needs_seek, submit_time);
  }
  return count;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" {

ssize_t pread(int descriptor, void* data, size_t size_bytes, off_t offset) {
  return transfer_pages(SYS_pread64, descriptor, data, size_bytes, offset);
}

ssize_t pwrite(int descriptor, const void* data, size_t size_bytes, off_t offset) {
  return transfer_pages(SYS_pwrite64, descriptor, data, size_bytes, offset);
}

ssize_t read(int descriptor, void* data, size_t size_bytes) {
  const ssize_t count = syscall(SYS_read, descriptor, data, size_bytes);
  struct stat attributes{};
  if (emulated_link != nullptr && count > 0 && fstat(descriptor, &attributes) == 0 &&
      S_ISSOCK(attributes.st_mode)) {
    emulated_link->wait_for_transfer(count, false, get_time() - kLinkBufferNanoseconds);
  }
  return count;
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
