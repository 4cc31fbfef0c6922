// An LD_PRELOAD library that gives each machine of a local cluster a disk and a clock that can
// fail. It acts only in a node or coordinator whose machine has a control file in
// $FIDELIS_FAULT_DIRECTORY. shim_control.py is the other side.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string>

#define CALL_NEXT(name, ...)                                                               \
  ({                                                                                       \
    static const auto next = reinterpret_cast<decltype(&(name))>(dlsym(RTLD_NEXT, #name)); \
    next(__VA_ARGS__);                                                                     \
  })

namespace {

struct Fault {
  /// Zero when the fault is off.
  std::atomic<int64_t> value;
  std::atomic<int64_t> hit_count;
};

/// The layout of the control file.
struct Control {
  Fault failed_fsync;
  Fault full_disk;
  Fault disk_delay_milliseconds;
  Fault clock_offset_seconds;
  /// When not zero, the group of the machine's processes, by which packet filters know them.
  int64_t group_id;
  /// A read, write or fsync of the machine's files blocks for as long as its value is not zero.
  Fault hung_read;
  Fault hung_write;
  Fault hung_fsync;
  /// Reads of the machine's files fail with EIO.
  Fault failed_read;
  /// Writes, renames and removals fail with EROFS.
  Fault read_only_disk;
  /// A read or write that fails does so after this time.
  Fault failure_delay_milliseconds;
  /// `stat` and `statvfs` of the machine's chunk directories block.
  Fault hung_stat;
  /// The next read of a temporary file that has from 1 MiB to this size returns one wrong bit.
  Fault corrupt_spill_read_bytes;
};

struct Machine {
  Control* control;
  /// The real path of the machine's data, with a final slash.
  std::string data_prefix;
  std::string fault_directory;
  int journal_descriptor;
};

/// Never freed, because other threads may call in while the process exits.
const Machine* machine = nullptr;

int64_t trigger_fault(Fault Control::* member) {
  if (machine == nullptr) return 0;
  Fault& fault = machine->control->*member;
  const int64_t value = fault.value;
  if (value != 0) ++fault.hit_count;
  return value;
}

bool is_machine_path(const std::string& path) {
  return machine != nullptr && (path + "/").starts_with(machine->data_prefix);
}

std::string get_descriptor_path(int descriptor) {
  if (machine == nullptr) return {};
  std::array<char, PATH_MAX> path{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  return readlink(link.c_str(), path.data(), path.size() - 1) < 0 ? "" : path.data();
}

void append_journal(const std::string& event, const std::string& path, const std::string& detail) {
  const std::string line = event + "\t" + path + "\t" + detail + "\n";
  if (write(machine->journal_descriptor, line.data(), line.size()) < 0) std::abort();
}

/// Links the file that an operation is about to remove, so that a power cut can restore it.
std::string preserve_file(const char* path) {
  static std::atomic<uint64_t> next_index = 0;
  const std::string backup_path = machine->fault_directory + "/backup-" + std::to_string(getpid()) +
                                  "-" + std::to_string(next_index++);
  return link(path, backup_path.c_str()) == 0 ? backup_path : "";
}

void delay_disk_request() {
  if (const int64_t delay = trigger_fault(&Control::disk_delay_milliseconds); delay != 0) {
    usleep(static_cast<useconds_t>(delay * 1000));
  }
}

void block_during_fault(Fault Control::* member) {
  if (trigger_fault(member) == 0) return;
  while ((machine->control->*member).value != 0) usleep(20'000);
}

int fail_with(int error_number) {
  errno = error_number;
  return -1;
}

int fail_after_delay(int error_number) {
  usleep(static_cast<useconds_t>(trigger_fault(&Control::failure_delay_milliseconds) * 1000));
  return fail_with(error_number);
}

void block_hung_stat(const char* path) {
  if (machine != nullptr && machine->control->hung_stat.value != 0 &&
      std::string(path).starts_with(machine->data_prefix + "chunks")) {
    block_during_fault(&Control::hung_stat);
  }
}

bool trigger_spill_corruption(int descriptor, ssize_t size_bytes) {
  if (machine == nullptr || size_bytes < 1 << 20) return false;
  Fault& fault = machine->control->corrupt_spill_read_bytes;
  if (size_bytes > fault.value || !get_descriptor_path(descriptor).ends_with(" (deleted)"))
    return false;
  ++fault.hit_count;
  return fault.value.exchange(0) != 0;
}

bool trigger_read_failure(int descriptor) {
  return machine != nullptr && machine->control->failed_read.value != 0 &&
         is_machine_path(get_descriptor_path(descriptor)) &&
         trigger_fault(&Control::failed_read) != 0;
}

/// Finds the machine in a command line such as `fidelis node --config DIR/config/NAME/node-0.toml`.
__attribute__((constructor)) void attach_to_machine(int argument_count, char** arguments) {
  const char* const fault_root = std::getenv("FIDELIS_FAULT_DIRECTORY");
  if (fault_root == nullptr) return;
  for (int index = 1; index < argument_count; ++index) {
    const std::string argument = arguments[index];
    const std::string marker = "/config/";
    const size_t marker_start = argument.rfind(marker);
    if (marker_start == std::string::npos || !argument.ends_with(".toml")) continue;
    const size_t name_start = marker_start + marker.size();
    const std::string name = argument.substr(name_start, argument.rfind('/') - name_start);
    const std::string directory = std::string(fault_root) + "/" + name;
    const int descriptor = open((directory + "/control").c_str(), O_RDWR | O_CLOEXEC);
    if (descriptor < 0) return;
    auto* control = static_cast<Control*>(
        mmap(nullptr, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0));
    close(descriptor);
    if (control == MAP_FAILED) std::abort();
    if (control->group_id != 0 && setgid(static_cast<gid_t>(control->group_id)) != 0) std::abort();
    const size_t root_start = argument.find('/');
    machine = new Machine{
        control, argument.substr(root_start, marker_start - root_start) + "/machines/" + name + "/",
        directory,
        open((directory + "/journal").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600)};
    return;
  }
}

}  // namespace

extern "C" {

ssize_t read(int descriptor, void* bytes, size_t size_bytes) {
  if (trigger_read_failure(descriptor)) return fail_with(EIO);
  return CALL_NEXT(read, descriptor, bytes, size_bytes);
}

ssize_t pread(int descriptor, void* bytes, size_t size_bytes, off_t offset) {
  if (trigger_read_failure(descriptor)) return fail_after_delay(EIO);
  delay_disk_request();
  if (machine != nullptr && machine->control->hung_read.value != 0 &&
      is_machine_path(get_descriptor_path(descriptor))) {
    block_during_fault(&Control::hung_read);
  }
  const ssize_t result = CALL_NEXT(pread, descriptor, bytes, size_bytes, offset);
  if (trigger_spill_corruption(descriptor, result)) static_cast<char*>(bytes)[result / 2] ^= 1;
  return result;
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size_bytes, off_t offset) {
  if (const std::string path = get_descriptor_path(descriptor); is_machine_path(path)) {
    if (trigger_fault(&Control::full_disk) != 0) return fail_with(ENOSPC);
    if (trigger_fault(&Control::read_only_disk) != 0) return fail_after_delay(EROFS);
    delay_disk_request();
    block_during_fault(&Control::hung_write);
    append_journal("write", path, std::to_string(offset));
  }
  return CALL_NEXT(pwrite, descriptor, bytes, size_bytes, offset);
}

/// The event names the size of the journal when the call began: only earlier events are covered.
int fsync(int descriptor) {
  const std::string path = get_descriptor_path(descriptor);
  if (!is_machine_path(path)) return CALL_NEXT(fsync, descriptor);
  block_during_fault(&Control::hung_fsync);
  struct stat journal{};
  fstat(machine->journal_descriptor, &journal);
  if (trigger_fault(&Control::failed_fsync) != 0) {
    append_journal("failed_sync", path, std::to_string(journal.st_size));
    return fail_with(EIO);
  }
  const int result = CALL_NEXT(fsync, descriptor);
  if (result == 0) append_journal("sync", path, std::to_string(journal.st_size));
  return result;
}

int rename(const char* source, const char* target) noexcept {
  if (!is_machine_path(target)) return CALL_NEXT(rename, source, target);
  if (trigger_fault(&Control::read_only_disk) != 0) return fail_with(EROFS);
  const std::string backup_path = preserve_file(target);
  const int result = CALL_NEXT(rename, source, target);
  if (result == 0) append_journal("rename", target, source + ("\t" + backup_path));
  return result;
}

int unlink(const char* path) noexcept {
  if (!is_machine_path(path)) return CALL_NEXT(unlink, path);
  if (trigger_fault(&Control::read_only_disk) != 0) return fail_with(EROFS);
  const std::string backup_path = preserve_file(path);
  const int result = CALL_NEXT(unlink, path);
  if (result == 0) append_journal("unlink", path, backup_path);
  return result;
}

int stat(const char* path, struct stat* result) noexcept {
  block_hung_stat(path);
  return fstatat(AT_FDCWD, path, result, 0);
}

int statvfs(const char* path, struct statvfs* result) noexcept {
  block_hung_stat(path);
  return CALL_NEXT(statvfs, path, result);
}

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  // A sanitizer's allocator calls this, so it must not allocate, which dlsym() may do.
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME) time->tv_sec += trigger_fault(&Control::clock_offset_seconds);
  return result;
}

time_t time(time_t* output) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (output != nullptr) *output = now.tv_sec;
  return now.tv_sec;
}

}  // extern "C"
