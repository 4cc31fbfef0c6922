#include "storage/disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "storage/user_counters.h"

namespace fidelis {
namespace {

TrafficCounters create_traffic_counters(const char* class_name) {
  const MetricLabels labels = {{"class", class_name}};
  return {get_counter("fidelis_disk_read_bytes_total", "Bytes read from the disk.", labels),
          get_counter("fidelis_disk_written_bytes_total", "Bytes written to the disk.", labels),
          get_counter("fidelis_disk_requests_total", "Disk reads and writes.", labels),
          get_counter("fidelis_node_sent_bytes_total", "Chunk bytes sent to readers.", labels),
          get_counter("fidelis_node_read_requests_total", "Read requests answered.", labels)};
}

template <typename Function>
auto run_scheduled(DiskScheduler& scheduler, const DiskFlow& flow, uint64_t size_bytes,
                   Function function) {
  auto task = std::make_shared<std::packaged_task<decltype(function())()>>(std::move(function));
  auto result = task->get_future();
  scheduler.submit_request(flow, size_bytes, [task] { (*task)(); });
  return result.get();
}

}  // namespace

const TrafficCounters& get_traffic_counters(proto::TrafficClass traffic_class) {
  static const std::array kCounters = {create_traffic_counters("scan"),
                                       create_traffic_counters("ingest"),
                                       create_traffic_counters("maintenance")};
  FIDELIS_CHECK(proto::TrafficClass_IsValid(traffic_class));
  return kCounters[traffic_class];
}

Result<File> open_direct_file(const std::filesystem::path& path, int flags) {
  File file = FIDELIS_TRY(File::open_path(path, flags));
  // Fails with EINVAL on a file system without direct I/O, where the kernel's cache is used.
  fcntl(file.get_descriptor(), F_SETFL, O_DIRECT);
  return file;
}

TimePoint Disk::reserve_emulated_time(uint64_t size_bytes, TimePoint start_time) {
  double emulated_seconds = 0;
  if (options_.emulated_bytes_per_second > 0) {
    emulated_seconds += static_cast<double>(size_bytes) / options_.emulated_bytes_per_second;
  }
  if (options_.emulated_requests_per_second > 0) {
    emulated_seconds += 1 / options_.emulated_requests_per_second;
  }
  if (emulated_seconds == 0) return start_time;
  const MutexLock lock(mutex_);
  emulated_busy_until_ =
      std::max(emulated_busy_until_, start_time) + convert_from_seconds(emulated_seconds);
  return emulated_busy_until_;
}

Status Disk::run_transfer(const File& file, ByteRange range, const DiskFlow* flow,
                          const std::function<Status()>& transfer) {
  MutexLock lock(mutex_);
  const bool needs_seek = end_position_ != std::pair(file.get_descriptor(), range.offset);
  end_position_ = {file.get_descriptor(), range.get_end()};
  lock.unlock();
  const TimePoint start_time = Clock::now();
  const TimePoint earliest_end_time = reserve_emulated_time(range.size, start_time);
  Status status = transfer();
  std::this_thread::sleep_until(earliest_end_time);
  if (flow != nullptr) get_traffic_counters(flow->traffic_class).disk_request_count.add_value();
  if (!status) return status;
  const Duration service_time =
      scheduler_.record_transfer({range.size, start_time, Clock::now(), needs_seek});
  if (flow == nullptr) return {};
  UserCounters& counters = get_user_counters(flow->traffic_class == proto::TRAFFIC_CLASS_MAINTENANCE
                                                 ? kMaintenanceUserName
                                                 : flow->user_name);
  counters.disk_seconds += convert_to_seconds(service_time);
  counters.disk_bytes += range.size;
  return {};
}

Status Disk::perform_read(const File& file, uint64_t first_page, MutableByteSpan pages,
                          const DiskFlow& flow) {
  const ByteRange range{first_page * kPageBytes, pages.size()};
  FIDELIS_TRY(run_transfer(file, range, &flow, [&] { return file.read_at(range.offset, pages); }));
  get_traffic_counters(flow.traffic_class)
      .disk_bytes_read.add_value(static_cast<double>(pages.size()));
  return {};
}

Status Disk::perform_calibration_read(const File& file, PageRange pages) {
  const ByteRange range{pages.first_page * kPageBytes, pages.page_count * kPageBytes};
  const Buffer bytes = Buffer::allocate(range.size, kPageBytes);
  return run_transfer(file, range, nullptr, [&]() -> Status {
    // File::read_at() would count as progress of the chunk reads, which may hang.
    const auto offset = static_cast<off_t>(range.offset);
    if (pread(file.get_descriptor(), bytes.data(), bytes.size(), offset) >= 0) return {};
    return make_error(ErrorCode::kIoError, "calibration read failed: errno={}", errno);
  });
}

Result<Buffer> Disk::read_pages(const File& file, PageRange pages, const DiskFlow& flow) {
  Buffer bytes = Buffer::allocate(pages.page_count * kPageBytes, kPageBytes);
  FIDELIS_TRY(run_scheduled(scheduler_, flow, bytes.size(), [&] {
    return perform_read(file, pages.first_page, bytes.get_span(), flow);
  }));
  return bytes;
}

Status Disk::write_pages(const File& file, uint64_t first_page, ByteSpan pages,
                         const DiskFlow& flow) {
  for (size_t offset = 0; offset < pages.size();) {
    const size_t size_bytes = std::min<size_t>(
        pages.size() - offset,
        scheduler_.get_request_page_count(flow.get_scheduled_class()) * kPageBytes);
    const Buffer aligned_pages = Buffer::allocate(size_bytes, kPageBytes);
    std::ranges::copy(pages.subspan(offset, size_bytes), aligned_pages.data());
    FIDELIS_TRY(run_scheduled(scheduler_, flow, size_bytes, [&] {
      const ByteRange range{(first_page * kPageBytes) + offset, size_bytes};
      return run_transfer(file, range, &flow,
                          [&] { return file.write_at(range.offset, aligned_pages.get_span()); });
    }));
    get_traffic_counters(flow.traffic_class)
        .disk_bytes_written.add_value(static_cast<double>(size_bytes));
    offset += size_bytes;
  }
  return {};
}

}  // namespace fidelis
