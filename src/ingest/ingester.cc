#include "ingest/ingester.h"

#include <fmt/format.h>

#include "base/allocation_failure.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "ingest/batch_manifest.h"
#include "ingest/batch_profile.h"
#include "ingest/batch_writer.h"

namespace fidelis {
namespace {

constexpr Duration kMinCommitTimeout = 120s;
constexpr size_t kMaxListedNameCount = 100;

void warn_about_added_names(std::span<const std::string> names) {
  if (names.empty()) return;
  const size_t listed_count = std::min(names.size(), kMaxListedNameCount);
  log_warning("the header does not declare {}{}; declarations were added",
              fmt::join(names.first(listed_count), ", "),
              listed_count == names.size()
                  ? ""
                  : fmt::format(" and {} more names", names.size() - listed_count));
}

}  // namespace

/// The state of one ingest_batch() call. Its destructor waits for the running stages.
class Ingester::Execution {
 public:
  Execution(const std::shared_ptr<Session>& session, IngestOptions options, IngestAttempt& attempt)
      : options_(std::move(options)),
        attempt_(attempt),
        read_pool_(std::make_shared<ThreadPool>(options_.thread_count)),
        scan_client_(session, {.thread_pool = read_pool_, .site_cache_bytes = 0}) {}

  Result<IngestStats> run_ingest() {
    profile_ = FIDELIS_TRY(BatchProfile::create_profile(options_));
    reader_ = FIDELIS_TRY(BatchReader::open_files(options_.paths, *read_pool_));
    FIDELIS_TRY(profile_.check_callable_contigs(reader_->get_header().get_contigs()));
    const proto::BeginIngestResponse cluster = FIDELIS_TRY(
        attempt_.begin_attempt(describe_batch(*reader_, options_, attempt_.get_attempt_id()),
                               options_.allows_reused_names));
    hit_failpoint("ingest.reserved");
    adopt_store_keys(cluster, reader_->get_header());
    stats_.was_already_stored = !cluster.committed_content_digest().empty();
    if (!stats_.was_already_stored) {
      writer_.emplace(options_, *reader_, cluster, attempt_, scan_client_);
    }
    FIDELIS_TRY(read_input());
    FIDELIS_TRY(writer_ ? commit_new_batch() : confirm_stored_batch(cluster));
    hit_failpoint("ingest.committed");
    stats_.total_seconds = get_elapsed_seconds(start_time_);
    return stats_;
  }

 private:
  Status read_input() {
    const auto input_size = static_cast<double>(reader_->get_input_size().value_or(0));
    stats_.sample_count = reader_->get_sample_names().size();
    reader_->limit_line_expansion(plan_memory(options_).segment_bytes);
    prefetcher_.emplace(*reader_, plan_memory(options_).read_size_bytes);
    for (bool is_at_end = false; !is_at_end;) {
      const PrefetchedRecords records = FIDELIS_TRY(prefetcher_->take_records());
      FIDELIS_TRY(attempt_.check_active());
      is_at_end = records.blocks.empty();
      for (const auto& block : records.blocks) stats_.site_count += block->cells.site_count;
      stats_.input_bytes = records.consumed_bytes;
      FIDELIS_TRY(profile_.add_records(records));
      if (writer_) FIDELIS_TRY(writer_->add_records(records));
      if (options_.progress) options_.progress(static_cast<double>(stats_.input_bytes), input_size);
    }
    prefetcher_.reset();
    warn_about_added_names(reader_->get_header().get_added_names());
    stats_.write_seconds = get_elapsed_seconds(start_time_);
    return {};
  }

  Digest compute_content_digest() const {
    return profile_.compute_content_digest(reader_->compute_content_digest());
  }

  Status commit_new_batch() {
    proto::Manifest manifest = describe_batch(*reader_, options_, attempt_.get_attempt_id());
    profile_.complete_manifest(manifest);
    manifest.set_content_digest(compute_content_digest().serialize_bytes());
    manifest.set_input_size_bytes(stats_.input_bytes);
    // Waiting for a repair is worthwhile for as long as repeating the ingest would take.
    FIDELIS_TRY(
        writer_->commit_batch(manifest, std::max(kMinCommitTimeout, Clock::now() - start_time_)));
    stats_.sample_group_count = manifest.sample_group_starts_size() - 1;
    stats_.site_group_count = manifest.site_groups_size();
    stats_.stripes = writer_->get_stripe_totals();
    stats_.spilled_bytes = writer_->get_spilled_bytes();
    return {};
  }

  Status confirm_stored_batch(const proto::BeginIngestResponse& cluster) {
    if (compute_content_digest() != Digest::parse_bytes(cluster.committed_content_digest())) {
      return make_error(
          ErrorCode::kAlreadyExists,
          "batch \"{}\" already exists with different content, --unlisted or --callable",
          options_.batch_name);
    }
    // The earlier ingest may have ended before its commit records were written.
    proto::CommitBatchRequest request;
    request.set_attempt_id(cluster.committed_attempt_id());
    return send_commit(attempt_.get_session(), request, kMinCommitTimeout);
  }

  const TimePoint start_time_ = Clock::now();
  const IngestOptions options_;
  IngestAttempt& attempt_;
  IngestStats stats_;
  const std::shared_ptr<ThreadPool> read_pool_;
  ScanClient scan_client_;
  std::unique_ptr<BatchReader> reader_;
  BatchProfile profile_;
  std::optional<BatchWriter> writer_;
  std::optional<RecordPrefetcher> prefetcher_;
};

Ingester::Ingester(std::shared_ptr<Session> session, IngestOptions options)
    : session_(std::move(session)), options_(std::move(options)), attempt_(*session_) {}

Result<IngestStats> Ingester::ingest_batch() {
  Execution execution(session_, FIDELIS_TRY(complete_options(options_)), attempt_);
  Result<IngestStats> stats = catch_allocation_failure([&] { return execution.run_ingest(); });
  if (!stats) attempt_.abort_attempt(stats.get_error());
  return stats;
}

void Ingester::cancel_ingest() {
  attempt_.abort_attempt(make_error(ErrorCode::kCancelled, "the ingest was cancelled"));
}

}  // namespace fidelis
