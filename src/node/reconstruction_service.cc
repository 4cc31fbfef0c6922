#include "node/reconstruction_service.h"

#include "base/allocation_failure.h"
#include "base/metrics.h"
#include "codec/checksummed_storage.h"
#include "codec/spill_store.h"
#include "executor/coordinator_call.h"
#include "executor/decoder_choice.h"
#include "model/disk_speed.h"
#include "node/delegated_decode.h"

namespace fidelis {
namespace {

/// The pages of one decode, which reads up to 18 times as many.
constexpr size_t kMaxDecodePageCount = 256;
/// The sources of fewer pages arrive sooner than a delegate has connected to them.
constexpr size_t kMinDelegatedPageCount = 32;
constexpr size_t kMaxSourceBytes = size_t{64} << 20;
/// Further reads wait while this many pages are being decoded.
constexpr size_t kMaxPendingPageCount = 4 * kMaxDecodePageCount;
/// The same for a short read. It exceeds what longer ones can have pending.
constexpr size_t kMaxOvertakenPageCount = (2 * kMaxPendingPageCount) + kMaxReadPageCount;
/// A waiting read is overtaken by those that arrive within this time per page that it is longer.
constexpr Duration kPageDeferral = 200us;
/// For how long a stripe's record and the failure of a recovery are reused.
constexpr Duration kReuseTime = 1s;
/// The first idle moment after this time frees all decoded data, which an erasure may have
/// replaced.
constexpr Duration kDecoderLifetime = 60s;
constexpr unsigned kDecodeThreadCount = 2;

Metric& get_page_counter(const char* source) {
  return get_counter("fidelis_node_reconstructed_pages_total",
                     "Pages of lost chunks that this node has served, by where it took them from.",
                     {{"source", source}});
}

Result<std::shared_ptr<const LocatedStripe>> fetch_record(Transport& transport,
                                                          const ChunkKey& key) {
  proto::GetStripesRequest request;
  request.set_attempt_id(key.attempt_id);
  request.add_stripe_indexes(key.stripe_index);
  proto::GetStripesResponse response = FIDELIS_TRY(transport.get_stripes(request));
  if (response.stripes_size() != 1 ||
      !validate_stripe_chunk(response.stripes(0), key.slot_index, false) ||
      make_chunk_key(response.stripes(0), key.slot_index, false) != key) {
    return make_error(ErrorCode::kNotFound, "not a current primary: {}", format_chunk_key(key));
  }
  return std::make_shared<const LocatedStripe>(
      LocatedStripe{std::move(*response.mutable_stripes(0)),
                    std::make_shared<const NodeEndpoints>(std::move(*response.mutable_nodes()))});
}

/// Keeps the outcome of the latest whole-chunk recovery. Not thread-safe.
class RecoveredChunkCache {
 public:
  Result<ChunkFragments> load_ranges(const ChunkKey& key, std::span<const ByteRange> ranges,
                                     const std::function<Result<RecoveredChunk>()>& recover) {
    if (!chunk_ || key != key_ || (!*chunk_ && Clock::now() > end_time_ + kReuseTime)) {
      chunk_.reset();
      chunk_.emplace(recover());
      key_ = key;
      end_time_ = Clock::now();
    }
    if (!*chunk_) return chunk_->get_error();
    const ByteSource& payload = (*chunk_)->payload;
    ChunkFragments fragments;
    for (const ByteRange& range : clip_ranges(ranges, payload.get_size())) {
      Result<Buffer> bytes = payload.load_range(range);
      if (!bytes) {
        // The temporary file has failed, so the next read recovers the chunk again.
        chunk_.reset();
        return Error{ErrorCode::kUnavailable, bytes.get_error().message};
      }
      fragments.add_fragment(range.offset, bytes.take_value());
    }
    return fragments;
  }

 private:
  ChunkKey key_;
  std::optional<Result<RecoveredChunk>> chunk_;
  TimePoint end_time_;
};

}  // namespace

struct ReconstructionService::Read {
  Read(const ChunkKey& chunk_key, proto::Reconstruction mode, PageReadRequest page_request)
      : key(chunk_key), reconstruction(mode), request(std::move(page_request)) {}
  ~Read() { finish_read(Error{ErrorCode::kUnavailable, "the decoder has dropped the read"}); }

  void finish_read(Result<std::vector<Buffer>> result) {
    if (request.callback) std::exchange(request.callback, {})(std::move(result));
  }
  void deliver_page(size_t index, Buffer page) {
    pages[index] = std::move(page);
    if (--missing_page_count == 0) finish_read(std::move(pages));
  }

  ChunkKey key;
  proto::Reconstruction reconstruction;
  /// Its callback is empty once it has run.
  PageReadRequest request;
  std::vector<Buffer> pages;
  size_t missing_page_count = 0;
};

struct ReconstructionService::Cache {
  explicit Cache(const ReconstructionOptions& options)
      : pages(options.cache_size_bytes),
        spill_store(options.spill_directory, options.recovery_memory_bytes) {}

  /// With their checksums.
  LruCache<PageKey, Buffer> pages;
  SpillStore spill_store;
  /// Belongs to the thread of Decoder::recovery_pool_.
  RecoveredChunkCache recovered_chunk;
};

/// The state of the control thread.
class ReconstructionService::Decoder {
 public:
  explicit Decoder(ReconstructionService& service) : service_(service) {}
  ~Decoder() {
    stop_source_.request_stop();
    context_.loop->close_queue();
  }

  const std::shared_ptr<EventLoop>& get_loop() const { return context_.loop; }

  void add_read(std::shared_ptr<Read> read) {
    Chunk& chunk = chunks_[read->key];
    if (chunk.record && Clock::now() < chunk.record_time + kReuseTime) {
      return queue_read(std::move(read), chunk.record);
    }
    const ChunkKey key = read->key;
    chunk.waiting_reads.push_back(std::move(read));
    if (chunk.waiting_reads.size() > 1) return;
    context_.loop->offload_task(
        resources_.coordinator_pool,
        [transport = service_.transport_, key, stop_token = context_.loop->get_stop_token()] {
          const CoordinatorCallScope scope(stop_token);
          return fetch_record(*transport, key);
        },
        [this, key](const auto& record) { apply_record(key, record); });
  }

  bool has_expired() const { return Clock::now() >= end_time_ && is_idle(); }

  void run_events() {
    for (auto& [reconstruction, queue] : queues_) {
      for (auto next = queue.reads.begin(); next != queue.reads.end();) {
        // One long read can fill the limit for seconds, and a lookup must not wait for it.
        const bool is_short = next->second.first->missing_page_count < kMinDelegatedPageCount;
        if (queue.pending_page_count >=
            (is_short ? kMaxOvertakenPageCount : kMaxPendingPageCount)) {
          ++next;
          continue;
        }
        const auto [read, record] = std::move(queue.reads.extract(next++).mapped());
        if (!read->request.stop_token.stop_requested()) start_read(read, record);
      }
    }
    const bool was_idle = is_idle();
    if (was_idle) context_.loop->wait_for_event(end_time_);
    context_.run_events(/*waits_for_event=*/!was_idle);
    std::erase_if(chunks_, [now = Clock::now()](const auto& entry) {
      return entry.second.waiting_reads.empty() && now >= entry.second.record_time + kReuseTime;
    });
  }

 private:
  using Record = std::shared_ptr<const LocatedStripe>;
  struct Chunk {
    Record record;
    TimePoint record_time;
    /// Not empty while the record is being fetched.
    std::vector<std::shared_ptr<Read>> waiting_reads;
  };
  struct Decode {
    /// Ascending pages of one chunk.
    std::vector<PageKey> pages;
    uint64_t chunk_size_bytes = 0;
    std::weak_ptr<Cache> cache;
    /// Null for a recovery.
    std::shared_ptr<TimedRead> read;
  };
  struct ReadQueue {
    std::multimap<TimePoint, std::pair<std::shared_ptr<Read>, Record>> reads;
    /// Of `decodes_`.
    size_t pending_page_count = 0;
  };
  using DecodeIterator = std::list<Decode>::iterator;

  bool is_idle() const {
    return decodes_.empty() &&
           std::ranges::all_of(queues_,
                               [](const auto& entry) { return entry.second.reads.empty(); }) &&
           std::ranges::all_of(
               chunks_, [](const auto& entry) { return entry.second.waiting_reads.empty(); });
  }

  void apply_record(const ChunkKey& key, const Result<Record>& record) {
    Chunk& chunk = chunks_.at(key);
    if (record) {
      context_.fetcher.update_nodes(*(*record)->nodes);
      chunk.record = *record;
      chunk.record_time = Clock::now();
    }
    for (std::shared_ptr<Read>& read : std::exchange(chunk.waiting_reads, {})) {
      record ? queue_read(std::move(read), *record) : read->finish_read(record.get_error());
    }
  }

  void queue_read(std::shared_ptr<Read> read, Record record) {
    const uint64_t page_count =
        get_page_count(get_chunk(record->stripe, read->key.slot_index, false).size_bytes());
    for (const PageRange& run : read->request.runs) {
      if (run.get_end_page() > page_count) {
        return read->finish_read(
            make_error(ErrorCode::kInvalidArgument, "end_page={} exceeds page_count={}: {}",
                       run.get_end_page(), page_count, format_chunk_key(read->key)));
      }
      read->missing_page_count += run.page_count;
    }
    if (read->missing_page_count == 0) return read->finish_read(std::vector<Buffer>());
    if (read->reconstruction != proto::RECONSTRUCTION_LOCAL_PARITY) {
      service_.options_.report_demand(read->key, read->missing_page_count * kPageBytes);
    }
    const TimePoint rank =
        Clock::now() + (static_cast<int64_t>(read->missing_page_count) * kPageDeferral);
    ReadQueue& queue = queues_[read->reconstruction];
    queue.reads.emplace(rank, std::pair(std::move(read), std::move(record)));
  }

  void start_read(const std::shared_ptr<Read>& read, const Record& record) {
    static Metric& cached_counter = get_page_counter("cache");
    static Metric& shared_counter = get_page_counter("shared_decode");
    const std::shared_ptr<Cache> cache = service_.get_cache();
    read->pages.resize(read->missing_page_count);
    std::vector<PageKey> new_pages;
    size_t index = 0;
    for (const PageRange& run : read->request.runs) {
      for (uint64_t page = run.first_page; page < run.get_end_page(); ++page, ++index) {
        const PageKey key{read->key, read->reconstruction, page};
        if (std::optional<Buffer> cached = cache->pages.find_value(key)) {
          cached_counter.add_value();
          read->deliver_page(index, std::move(*cached));
          continue;
        }
        auto& waiters = page_waiters_[key];
        waiters.empty() ? new_pages.push_back(key) : shared_counter.add_value();
        waiters.emplace_back(read, index);
      }
    }
    queues_[read->reconstruction].pending_page_count += new_pages.size();
    std::ranges::sort(new_pages);
    for (const auto& [node_id, node_pages] : assign_pages(new_pages, record->stripe)) {
      for (std::span<const PageKey> pages = node_pages; !pages.empty();) {
        const size_t page_count = std::min(pages.size(), kMaxDecodePageCount);
        start_decode(pages.first(page_count), record, node_id);
        pages = pages.subspan(page_count);
      }
    }
  }

  /// Groups the `pages` of one read by their delegate's node ID, which is 0 for this node.
  std::map<uint32_t, std::vector<PageKey>> assign_pages(const std::vector<PageKey>& pages,
                                                        const proto::Stripe& stripe) const {
    if (pages.size() < kMinDelegatedPageCount ||
        pages.front().reconstruction != proto::RECONSTRUCTION_PARITY) {
      return {{0, pages}};
    }
    const auto node_ids = rank_decoder_nodes(stripe, pages.front().chunk.slot_index);
    const bool has_rotating_disks =
        DiskSpeed::parse_load(context_.fetcher.get_disk_speeds().get_median_load()).is_rotating();
    std::map<uint32_t, std::vector<PageKey>> groups;
    for (const PageKey& page : pages) {
      groups[node_ids.size() < 2
                 ? 0
                 : choose_delegate_node(node_ids, page.page_index, has_rotating_disks)]
          .push_back(page);
    }
    return groups;
  }

  void start_decode(std::span<const PageKey> pages, const Record& record, uint32_t delegate_id) {
    static Metric& decoded_counter = get_page_counter("decode");
    static Metric& delegated_counter = get_page_counter("delegate");
    (delegate_id == 0 ? decoded_counter : delegated_counter)
        .add_value(static_cast<double>(pages.size()));
    const ChunkKey& key = pages.front().chunk;
    const std::shared_ptr<Cache> cache = service_.get_cache();
    const auto decode = decodes_.insert(
        decodes_.end(), {{pages.begin(), pages.end()},
                         get_chunk(record->stripe, key.slot_index, false).size_bytes(),
                         cache});
    std::vector<PageRange> runs;
    for (const PageKey& page : pages) runs.push_back({page.page_index, 1});
    std::vector<ByteRange> ranges;
    for (const PageRange& run : coalesce_runs(runs, 0)) ranges.push_back(run.get_payload_range());
    auto callback = [this, decode](const Result<ChunkFragments>& fragments) {
      finish_decode(decode, fragments);
    };
    if (delegate_id != 0) {
      decode->read = DelegatedDecode::start_decode(context_, record, key.slot_index, delegate_id,
                                                   std::move(ranges), callback);
      return;
    }
    if (pages.front().reconstruction != proto::RECONSTRUCTION_RECOVERY) {
      decode->read =
          ParityRead::start_read(context_, record, key.slot_index, std::move(ranges), callback);
      return;
    }
    auto recover =
        make_recovery_task(context_, *record, key.slot_index,
                           {.stop_token = stop_source_.get_token(),
                            .storage = make_checksummed_storage(cache->spill_store.get_storage())});
    context_.loop->offload_task(
        recovery_pool_,
        [cache, key, ranges = std::move(ranges), recover = std::move(recover)] {
          return cache->recovered_chunk.load_ranges(key, ranges, recover);
        },
        callback);
  }

  void finish_decode(DecodeIterator decode, const Result<ChunkFragments>& fragments) {
    for (const PageKey& key : decode->pages) {
      const auto waiters = page_waiters_.extract(key);
      if (!fragments) {
        for (const auto& [read, index] : waiters.mapped()) read->finish_read(fragments.get_error());
        continue;
      }
      ByteRange range = PageRange{key.page_index, 1}.get_payload_range();
      range.size = std::min(range.size, decode->chunk_size_bytes - range.offset);
      const Buffer page =
          seal_pages(key.chunk, key.page_index, {fragments->find_range(range), range.size});
      if (const auto cache = decode->cache.lock()) cache->pages.insert_value(key, page, kPageBytes);
      for (const auto& [read, index] : waiters.mapped()) read->deliver_page(index, page);
    }
    queues_[decode->pages.front().reconstruction].pending_page_count -= decode->pages.size();
    decodes_.erase(decode);
  }

  ReconstructionService& service_;
  const TimePoint end_time_ = Clock::now() + kDecoderLifetime;
  ScanResources resources_{service_.transport_,
                           [] { return Clock::now(); },
                           ClientLink::get_process_link(),
                           {.thread_pool = std::make_shared<ThreadPool>(kDecodeThreadCount)}};
  ScanStats stats_;
  FetchContext context_{resources_, std::make_shared<EventLoop>(), {}, kMaxSourceBytes, stats_};
  std::map<ChunkKey, Chunk> chunks_;
  std::map<proto::Reconstruction, ReadQueue> queues_;
  /// For each page of `decodes_`: the reads that need it, and its index in each.
  std::map<PageKey, std::vector<std::pair<std::shared_ptr<Read>, size_t>>> page_waiters_;
  std::list<Decode> decodes_;

  std::stop_source stop_source_;
  ThreadPool recovery_pool_{1};
};

ReconstructionService::ReconstructionService(std::shared_ptr<Transport> transport,
                                             ReconstructionOptions options)
    : transport_(std::move(transport)), options_(std::move(options)) {}

ReconstructionService::~ReconstructionService() { stop_service(); }

void ReconstructionService::start_read(const ChunkKey& key, proto::Reconstruction reconstruction,
                                       PageReadRequest request) {
  const auto read = std::make_shared<Read>(key, reconstruction, std::move(request));
  const MutexLock lock(mutex_);
  if (is_stopping_) return;
  arrived_reads_.push_back(read);
  if (loop_) loop_->wake_thread();
  condition_.notify_one();
  if (!thread_.joinable()) thread_ = std::thread([this] { run_control_thread(); });
}

std::shared_ptr<ReconstructionService::Cache> ReconstructionService::get_cache() {
  const MutexLock lock(mutex_);
  if (!cache_) cache_ = std::make_shared<Cache>(options_);
  return cache_;
}

void ReconstructionService::clear_cache() {
  // Declared first, so that its files are closed after the lock is released.
  std::shared_ptr<Cache> former_cache;
  const MutexLock lock(mutex_);
  former_cache.swap(cache_);
}

void ReconstructionService::apply_erasure(int64_t revision) {
  if (revision == 0 || revision == erasure_revision_) return;
  clear_cache();
  erasure_revision_ = revision;
}

void ReconstructionService::stop_service() {
  MutexLock lock(mutex_);
  is_stopping_ = true;
  const auto dropped_reads = std::exchange(arrived_reads_, {});
  if (loop_) loop_->wake_thread();
  condition_.notify_one();
  lock.unlock();
  if (thread_.joinable()) thread_.join();
}

bool ReconstructionService::wait_for_read() {
  const MutexLock lock(mutex_);
  condition_.wait(mutex_, [this]() FIDELIS_REQUIRES(mutex_) {
    return is_stopping_ || !arrived_reads_.empty();
  });
  return !is_stopping_;
}

Status ReconstructionService::run_decoder() {
  Decoder decoder(*this);
  MutexLock lock(mutex_);
  loop_ = decoder.get_loop();
  while (!is_stopping_ && !decoder.has_expired()) {
    auto reads = std::exchange(arrived_reads_, {});
    lock.unlock();
    for (std::shared_ptr<Read>& read : reads) decoder.add_read(std::move(read));
    decoder.run_events();
    lock.lock();
  }
  return {};
}

void ReconstructionService::run_control_thread() {
  while (wait_for_read()) {
    // A failed allocation fails the pending reads, and the next ones get a new decoder.
    std::ignore = catch_allocation_failure([this] { return run_decoder(); });
    clear_cache();
  }
}

}  // namespace fidelis
