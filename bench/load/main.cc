// Runs a trace of scans against a store of a synthetic cohort, checks every answer against the
// generator afterwards, and prints one JSON line per query.
#include <CLI/CLI.hpp>
#include <deque>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/mutex.h"
#include "bench/load/answer.h"
#include "query/plan/scan_client.h"

namespace fidelis::bench {
namespace {

/// An overloaded open loop queues past this, and the waiting counts as latency.
constexpr unsigned kMaxRunningQueryCount = 512;

struct Options {
  CohortOptions cohort;
  TraceOptions trace;
  uint32_t batch_count = 1;
  std::vector<std::string> config_paths;
  std::vector<std::string> class_names = {"region/all"};
  double queries_per_second = 0;
  unsigned concurrency = 1;
  double warmup_seconds = 0;
  double duration_seconds = 10;
  size_t max_query_count = SIZE_MAX;
  double start_unix_seconds = 0;
  double check_delay_seconds = 0;
  unsigned thread_count = get_cpu_count();
  size_t memory_limit_bytes = ScanRequest().memory_limit_bytes;
  size_t site_cache_bytes = size_t{256} << 20;
  bool disables_hedging = false;
  bool reads_all_site_columns = false;
  bool skips_check = false;
};

struct QueryRecord {
  const QueryClass* query_class;
  Query query;
  TimePoint arrival_time;
  Duration latency{};
  Status status;
  Answer answer;
  /// Without `nodes`.
  ScanStats stats;
  NodeReadStats slowest_node;
};

double get_mean_request_seconds(const NodeReadStats& node) {
  return node.request_seconds / static_cast<double>(std::max<uint64_t>(node.request_count, 1));
}

double get_unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class LoadDriver {
 public:
  LoadDriver(const Options& options, const Cohort& cohort, std::vector<QueryClass> classes)
      : options_(options),
        cohort_(cohort),
        generator_(cohort, options.batch_count, std::move(classes), options.trace),
        decode_pool_(std::make_shared<ThreadPool>(options.thread_count)) {}

  /// One user per configuration file, each with connections and caches of its own.
  Status add_users() {
    const auto user_count = static_cast<unsigned>(options_.config_paths.size());
    for (const std::string& path : options_.config_paths) {
      auto session = FIDELIS_TRY(
          Session::create_session(FIDELIS_TRY(SessionConfig::load_file(path)),
                                  (options_.thread_count + user_count - 1) / user_count));
      users_.push_back(std::make_unique<ScanClient>(
          std::move(session), ScanClientOptions{.thread_pool = decode_pool_,
                                                .site_cache_bytes = options_.site_cache_bytes,
                                                .hedges_slow_reads = !options_.disables_hedging}));
    }
    return {};
  }

  void run_trace() {
    std::this_thread::sleep_for(
        convert_from_seconds(options_.start_unix_seconds - get_unix_seconds()));
    start_unix_seconds_ = get_unix_seconds();
    start_time_ = Clock::now();
    end_time_ =
        start_time_ + convert_from_seconds(options_.warmup_seconds + options_.duration_seconds);
    const double start_cpu_seconds = get_cpu_seconds();
    options_.queries_per_second > 0 ? run_open_loop() : run_closed_loop();
    const double seconds = get_elapsed_seconds(start_time_);
    const nlohmann::json window = {
        {"start_time", start_unix_seconds_ + options_.warmup_seconds},
        {"end_time",
         start_unix_seconds_ + std::min(seconds, convert_to_seconds(end_time_ - start_time_))},
        {"client_core_count", (get_cpu_seconds() - start_cpu_seconds) / seconds}};
    fmt::print("{}\n", window.dump());
    std::this_thread::sleep_for(convert_from_seconds(options_.check_delay_seconds));
  }

  Status check_and_print_records() {
    const MutexLock lock(mutex_);
    std::set<Query> queries;
    for (const QueryRecord& record : records_) {
      if (record.status && !options_.skips_check) queries.insert(record.query);
    }
    const std::map<Query, Answer> expected_answers =
        compute_expected_answers(cohort_, options_.batch_count, queries, *decode_pool_);
    size_t bad_count = 0;
    for (const QueryRecord& record : records_) {
      std::string error = record.status ? "" : record.status.get_error().message;
      const auto expected = expected_answers.find(record.query);
      if (record.status && expected != expected_answers.end() &&
          expected->second != record.answer) {
        error = fmt::format("wrong answer: row_count={} expected_row_count={}",
                            record.answer.row_count, expected->second.row_count);
      }
      bad_count += !error.empty();
      print_record(record, error);
    }
    if (bad_count == 0) return {};
    return make_error(ErrorCode::kInternal, "{} of {} queries failed", bad_count, records_.size());
  }

 private:
  /// Returns null once the trace has ended.
  QueryRecord* add_record(TimePoint arrival_time) {
    const MutexLock lock(mutex_);
    if (arrival_time >= end_time_ || records_.size() >= options_.max_query_count) return nullptr;
    const QueryClass& query_class = generator_.draw_class();
    return &records_.emplace_back(&query_class, generator_.draw_query(query_class), arrival_time);
  }

  void run_open_loop() {
    ThreadPool query_pool(kMaxRunningQueryCount);
    TimePoint arrival_time = start_time_;
    for (size_t index = 0;; ++index) {
      arrival_time +=
          convert_from_seconds(generator_.draw_gap_seconds(options_.queries_per_second));
      QueryRecord* const record = add_record(arrival_time);
      if (record == nullptr) return;
      std::this_thread::sleep_until(arrival_time);
      query_pool.submit_task([this, record, index] { run_query(index, *record); });
    }
  }

  void run_closed_loop() {
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < options_.concurrency; ++index) {
      threads.emplace_back([this, index] {
        while (QueryRecord* const record = add_record(Clock::now())) run_query(index, *record);
      });
    }
  }

  void run_query(size_t user_index, QueryRecord& record) {
    record.status = run_scan(*users_[user_index % users_.size()], record);
    record.latency = Clock::now() - record.arrival_time;
  }

  Status run_scan(ScanClient& client, QueryRecord& record) {
    ScanRequest request = make_scan_request(cohort_, options_.batch_count, record.query);
    request.memory_limit_bytes = options_.memory_limit_bytes;
    if (options_.reads_all_site_columns) request.site_columns = kAllSiteColumns;
    const auto scan = FIDELIS_TRY(client.open_scan(std::move(request)));
    const BlockSummarizer summarizer(scan->get_snapshot());
    Status status = scan->run_scan<Answer>(
        [&](RowBlock& block) -> Result<Answer> {
          return options_.skips_check ? Answer() : summarizer.summarize_block(block);
        },
        [&](Answer part) -> Status {
          record.answer.add_answer(part);
          return {};
        });
    record.stats = scan->get_stats();
    for (const auto& [node_id, node] : std::exchange(record.stats.nodes, {})) {
      record.slowest_node =
          std::ranges::max(record.slowest_node, node, {}, get_mean_request_seconds);
    }
    return status;
  }

  void print_record(const QueryRecord& record, const std::string& error) const {
    std::vector<std::string> regions;
    for (const GeneRange& range : record.query.ranges) {
      const uint32_t contig_index = cohort_.get_genes()[range.gene_index].contig_index;
      regions.push_back(fmt::format("{}:{}-{}", Cohort::get_contig_name(contig_index),
                                    range.start + 1, range.end));
    }
    const ScanStats& stats = record.stats;
    const nlohmann::json line = {
        {"query_class", record.query_class->name},
        {"regions", regions},
        {"sample_indexes", record.query.sample_indexes},
        {"arrival_time",
         start_unix_seconds_ + convert_to_seconds(record.arrival_time - start_time_)},
        {"seconds", convert_to_seconds(record.latency)},
        {"plan_seconds", stats.plan_seconds},
        {"decode_seconds", stats.decode_seconds},
        {"cell_count", stats.cell_count},
        {"useful_bytes", stats.useful_bytes},
        {"read_bytes", stats.bytes_read.get_total()},
        {"hedged_read_count", stats.hedged_read_count},
        {"degraded_read_count", stats.degraded_read_count},
        {"slowest_machine", record.slowest_node.machine},
        {"slowest_request_seconds", get_mean_request_seconds(record.slowest_node)},
        {"slowest_machine_bytes", record.slowest_node.bytes_read},
        {"error", error}};
    fmt::print("{}\n", line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }

  const Options& options_;
  const Cohort& cohort_;
  QueryGenerator generator_;
  const std::shared_ptr<ThreadPool> decode_pool_;
  std::vector<std::unique_ptr<ScanClient>> users_;
  Mutex mutex_;
  std::deque<QueryRecord> records_ FIDELIS_GUARDED_BY(mutex_);
  double start_unix_seconds_ = 0;
  TimePoint start_time_;
  TimePoint end_time_;
};

Status run_load(const Options& options) {
  const Cohort cohort = FIDELIS_TRY(Cohort::create_cohort(options.cohort));
  std::vector<QueryClass> classes;
  for (const std::string& name : options.class_names)
    classes.push_back(FIDELIS_TRY(parse_query_class(name)));
  LoadDriver driver(options, cohort, std::move(classes));
  FIDELIS_TRY(driver.add_users());
  driver.run_trace();
  return driver.check_and_print_records();
}

void add_options(CLI::App& application, Options& options) {
  add_cohort_options(application, options.cohort);
  application.add_option("--config", options.config_paths, "One client.toml per user")
      ->required()
      ->take_all();
  application.add_option("--batches", options.batch_count, "Scans read batch-0 to batch-(N-1)");
  application
      .add_option("--classes", options.class_names,
                  "KIND/all, KIND/gt or KIND/counts (of ALT alleles), each with an optional "
                  "=WEIGHT; KIND is region, genome, "
                  "variant, exons, region-subset or genome-subset")
      ->delimiter(',')
      ->take_all();
  application.add_option("--rate", options.queries_per_second,
                         "Open loop: Poisson arrivals per second");
  application.add_option("--concurrency", options.concurrency, "Closed loop: scans at a time");
  application.add_option("--warmup-seconds", options.warmup_seconds, "Load before the measurement");
  application.add_option("--seconds", options.duration_seconds, "Duration of the measurement");
  application.add_option("--queries", options.max_query_count, "The most queries");
  application.add_option("--start-time", options.start_unix_seconds, "Unix time of the start");
  application.add_option("--check-delay", options.check_delay_seconds,
                         "Seconds between the last query and the check");
  application.add_option("--trace-seed", options.trace.seed,
                         "Seed of the queries and of gene popularity");
  application.add_option("--zipf", options.trace.zipf_exponent, "Exponent of gene popularity");
  application.add_flag("--sweep", options.trace.is_sweep, "Take genes and samples in turn");
  application.add_option("--shard-index", options.trace.shard_index, "Index of this driver");
  application.add_option("--shard-count", options.trace.shard_count, "Drivers that run together");
  application.add_option("--threads", options.thread_count, "Decoding threads of all users");
  application.add_option("--memory-limit", options.memory_limit_bytes, "Bytes per scan");
  application.add_option("--site-cache", options.site_cache_bytes, "Bytes per user");
  application.add_flag("--no-hedging", options.disables_hedging, "Never hedge a slow read");
  application.add_flag("--all-site-columns", options.reads_all_site_columns,
                       "Read ID, QUAL, FILTER and INFO too");
  application.add_flag("--no-check", options.skips_check,
                       "Compute no checksum, to time queries that another run has checked");
}

}  // namespace
}  // namespace fidelis::bench

int main(int argument_count, char** arguments) {
  fidelis::raise_descriptor_limit();
  fidelis::bench::Options options;
  CLI::App application("Runs checked scans against a store of fidelis-generate's batches");
  // A later option overrides an earlier one.
  application.option_defaults()->take_last();
  fidelis::bench::add_options(application, options);
  CLI11_PARSE(application, argument_count, arguments);

  const fidelis::Status status = fidelis::bench::run_load(options);
  if (!status) fmt::print(stderr, "fidelis-load: {}\n", status.get_error().message);
  return status ? 0 : 1;
}
