// Measures one node's read path without the network: the rate of the real disk under $TMPDIR, and
// on an emulated disk the latency of lookups beside an export and the share of background reads.
#include <benchmark/benchmark.h>

#include <future>
#include <random>
#include <thread>

#include "storage/chunk_store.h"

namespace fidelis::bench {
namespace {

constexpr uint64_t kChunkPageCount = 128 << 10;
constexpr double kEmulatedBytesPerSecond = 100e6;

/// A directory with one chunk of 512 MiB.
class ChunkDirectory {
 public:
  ChunkDirectory() {
    fidelis::create_directories(path_).take_value();
    const Bytes payload(kChunkPageCount * kPagePayloadBytes, 1);
    proto::Stripe stripe;
    stripe.add_slots()->set_kind(proto::SLOT_KIND_SITE);
    while (get_slot_count(stripe) <= kParitySlotCount) {
      stripe.add_slots()->set_kind(proto::SLOT_KIND_PARITY);
    }
    proto::Chunk& chunk = get_mutable_chunk(stripe, 0, false);
    chunk.set_size_bytes(payload.size());
    chunk.set_digest(compute_digest(payload).serialize_bytes());
    open_store({})
        ->store_chunk(stripe, 0, false, 1, ByteSource(Buffer::copy_from(payload)))
        .take_value();
  }
  ~ChunkDirectory() { std::filesystem::remove_all(path_); }

  std::unique_ptr<ChunkStore> open_store(const DiskOptions& disk) const {
    return ChunkStore::open_store(path_, {disk, {.cache_size_bytes = 0}}).take_value();
  }

 private:
  const std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / fmt::format("scheduler-{:x}", generate_random_id());
};

std::unique_ptr<ChunkStore> open_store(const DiskOptions& disk) {
  static const ChunkDirectory directory;
  return directory.open_store(disk);
}

void read_random_run(ChunkStore& store, uint64_t page_count, const DiskFlow& flow) {
  thread_local std::mt19937_64 generator(generate_random_id());
  const auto done = std::make_shared<std::promise<void>>();
  store.get_reader().start_read({store.list_chunks().front(),
                                 {{generator() % (kChunkPageCount - page_count), page_count}},
                                 flow,
                                 std::stop_token(),
                                 [done](auto pages) {
                                   pages.take_value();
                                   done->set_value();
                                 }});
  done->get_future().wait();
}

/// Keeps `window` reads of `page_count` pages pending until it is destroyed.
class ReadLoad {
 public:
  ReadLoad(ChunkStore& store, uint64_t page_count, size_t window, const DiskFlow& flow)
      : counter_(get_traffic_counters(flow.traffic_class).disk_bytes_read) {
    while (threads_.size() < window) {
      threads_.emplace_back([this, &store, page_count, flow] {
        while (!is_stopping_) read_random_run(store, page_count, flow);
      });
    }
  }
  ~ReadLoad() { is_stopping_ = true; }

  /// Of the load's whole traffic class.
  double get_megabytes_per_second() const {
    return (counter_.get_value() - initial_bytes_) / 1e6 / get_elapsed_seconds(start_time_);
  }

 private:
  const Metric& counter_;
  const double initial_bytes_ = counter_.get_value();
  const TimePoint start_time_ = Clock::now();
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

/// With `queue_depth:0`, the node derives all settings.
void measure_disk_rate(benchmark::State& state) {
  DiskSchedulerOptions options;
  if (state.range(1) != 0) options = {state.range(1), state.range(2) << 10, 16 << 10};
  const auto store = open_store({.scheduler = options});
  const ReadLoad load(*store, state.range(0) / 4, 32, {proto::TRAFFIC_CLASS_SCAN});
  for ([[maybe_unused]] const auto iteration : state) std::this_thread::sleep_for(1s);
  state.counters["MB/s"] = load.get_megabytes_per_second();
}
BENCHMARK(measure_disk_rate)
    ->ArgNames({"read_kib", "queue_depth", "request_kib"})
    ->ArgsProduct({{4, 64, 4096}, {0, 2, 8, 32}, {1024}})
    ->ArgsProduct({{4096}, {8}, {256, 4096}})
    ->Iterations(1)
    ->MeasureProcessCPUTime();

/// The time is the lookup's. With `fair:0` it shares the export's flow, as under FIFO scheduling.
void measure_lookup_beside_export(benchmark::State& state) {
  const auto store =
      open_store({{.request_size_bytes = static_cast<uint64_t>(state.range(1)) << 10},
                  kEmulatedBytesPerSecond});
  const ReadLoad load(*store, 1024, 8, {proto::TRAFFIC_CLASS_SCAN, "export"});
  const DiskFlow flow{proto::TRAFFIC_CLASS_SCAN, state.range(0) != 0 ? "lookup" : "export"};
  for ([[maybe_unused]] const auto iteration : state) read_random_run(*store, 4, flow);
  state.counters["scan MB/s"] = load.get_megabytes_per_second();
}
BENCHMARK(measure_lookup_beside_export)
    ->ArgNames({"fair", "request_kib"})
    ->Args({0, 1024})
    ->ArgsProduct({{1}, {256, 1024, 4096}})
    ->Iterations(20)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

/// The time is that of one scan read while repair wants the whole disk.
void measure_scans_beside_repair(benchmark::State& state) {
  const auto store = open_store({.emulated_bytes_per_second = kEmulatedBytesPerSecond});
  const ReadLoad repair(*store, 512, 4, {proto::TRAFFIC_CLASS_MAINTENANCE});
  const ReadLoad scans(*store, 1024, state.range(0), {proto::TRAFFIC_CLASS_SCAN, "export"});
  for ([[maybe_unused]] const auto iteration : state) {
    read_random_run(*store, 4, {proto::TRAFFIC_CLASS_SCAN, "lookup"});
  }
  state.counters["scan MB/s"] = scans.get_megabytes_per_second();
  state.counters["repair MB/s"] = repair.get_megabytes_per_second();
}
BENCHMARK(measure_scans_beside_repair)
    ->ArgName("export_window")
    ->Arg(0)
    ->Arg(4)
    ->Iterations(300)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace fidelis::bench

BENCHMARK_MAIN();
