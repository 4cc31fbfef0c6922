#include "ingest/ingester.h"

#include <fmt/format.h>

#include <set>

#include "base/allocation_failure.h"
#include "base/compression.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "ingest/batch_commit.h"
#include "ingest/batch_declaration.h"
#include "ingest/batch_manifest.h"
#include "ingest/batch_profile.h"
#include "ingest/batch_writer.h"
#include "ingest/legacy_part_check.h"
#include "ingest/part_dictionary.h"
#include "ingest/part_merge.h"
#include "ingest/repair_wait.h"
#include "ingest/repeated_ingest.h"
#include "model/manifest_encoding.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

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
        allocator_(attempt, plan_write_window(options_).stripe_count),
        dictionary_(attempt),
        thread_pool_(std::make_shared<ThreadPool>(plan_memory(options_).thread_count)),
        scan_client_(session, {.thread_pool = thread_pool_, .site_cache_bytes = 0}) {}

  Result<IngestStats> run_ingest() {
    BatchDeclaration declaration = FIDELIS_TRY(BatchDeclaration::read_options(options_));
    reader_ = FIDELIS_TRY(BatchReader::open_files(options_.paths, *thread_pool_));
    FIDELIS_TRY(declaration.apply_headers(*reader_, attempt_.get_session()));
    profile_ = BatchProfile(declaration.get_manifest(), options_.part.has_value());
    FIDELIS_TRY(check_callable_contigs(profile_.get_declaration(),
                                       reader_->get_header().get_contigs(),
                                       options_.part.has_value()));
    if (options_.part) reader_->start_raw_digest();
    const proto::BeginIngestRequest request = FIDELIS_TRY(make_begin_request());
    const proto::BeginIngestResponse cluster = FIDELIS_TRY(attempt_.begin_attempt(request));
    hit_failpoint("ingest.reserved");
    adopt_store_keys(cluster, reader_->get_header());
    stats_.was_already_stored =
        !cluster.committed_content_digest().empty() || !cluster.finished_part_digest().empty();
    if (!stats_.was_already_stored) {
      if (options_.part) FIDELIS_TRY(join_batch());
      writer_.emplace(options_, *reader_, cluster, attempt_, allocator_, scan_client_,
                      *thread_pool_);
    } else if (options_.part) {
      legacy_check_.emplace(scan_client_, *reader_, options_);
      if (!cluster.finished_part_digest().empty())
        FIDELIS_TRY(legacy_check_->load_finished_part(cluster.attempt_id()));
    }
    FIDELIS_TRY(read_input());
    FIDELIS_TRY(declaration.check_site_count(stats_.site_count));
    if (writer_) {
      describe_part();
      FIDELIS_TRY(options_.part ? finish_part() : commit_only_part());
    } else {
      FIDELIS_TRY(confirm_stored_content(cluster));
    }
    hit_failpoint("ingest.committed");
    stats_.total_seconds = get_elapsed_seconds(start_time_);
    return stats_;
  }

 private:
  proto::Manifest make_manifest() const {
    proto::Manifest manifest = describe_batch(*reader_, options_, attempt_.get_attempt_id());
    manifest.MergeFrom(profile_.get_declaration());
    return manifest;
  }

  Result<proto::BeginIngestRequest> make_begin_request() const {
    proto::BeginIngestRequest request;
    *request.mutable_manifest() = make_manifest();
    // The reservation needs no header, but one that the commit would refuse should fail now.
    FIDELIS_TRY(compress_new_manifest(request.manifest()));
    request.mutable_manifest()->set_allocated_header_text(nullptr);
    request.set_allows_reused_names(options_.allows_reused_names);
    if (!options_.part) return request;
    request.set_part_index(options_.part->number - 1);
    request.set_part_count(options_.part->count);
    std::string fields;
    if (const auto& names = options_.position_fields) {
      fields = fmt::format("[{}]", fmt::join(std::set(names->begin(), names->end()), ","));
    }
    request.set_options_digest(add_declaration(compute_digest(view_as_bytes(fields))));
    return request;
  }

  Status join_batch() {
    proto::GetPartsRequest request;
    request.set_batch_name(options_.batch_name);
    request.set_includes_reservation(true);
    const auto response =
        FIDELIS_TRY(attempt_.get_session().call_coordinator<proto::GetPartsResponse>(request));
    if (response.reservation().attempt_id() != attempt_.get_attempt_id()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "this writer was fenced: a later ingest of batch \"{}\" replaced it",
                        options_.batch_name);
    }
    const Bytes frame = compress_zstd(view_as_bytes(reader_->get_header().format_text()));
    part_.set_header_frame(frame.data(), frame.size());
    const auto& names = response.reservation().sample_names();
    return reader_->join_batch({names.begin(), names.end()},
                               std::bind_front(&PartDictionary::extend_header, &dictionary_));
  }

  Status read_input() {
    const auto input_size = static_cast<double>(reader_->get_input_size().value_or(0));
    stats_.sample_count = reader_->get_sample_names().size();
    reader_->limit_line_expansion(plan_memory(options_).segment_bytes);
    const auto add_records = [&](const InputRecords& records) -> Status {
      FIDELIS_TRY(attempt_.check_active());
      for (const auto& block : records.blocks) stats_.site_count += block->cells.site_count;
      stats_.input_bytes = records.consumed_bytes;
      FIDELIS_TRY(profile_.add_records(records));
      if (writer_) FIDELIS_TRY(writer_->add_records(records));
      if (legacy_check_) legacy_check_->add_records(records);
      if (options_.progress) options_.progress(static_cast<double>(stats_.input_bytes), input_size);
      return {};
    };
    FIDELIS_TRY(
        consume_input_records(*reader_, plan_memory(options_).read_size_bytes, add_records));
    warn_about_added_names(reader_->get_header().get_added_names());
    stats_.write_seconds = get_elapsed_seconds(start_time_);
    return {};
  }

  std::string add_declaration(const Digest& digest) const {
    return add_declaration_to_digest(digest, profile_.get_declaration()).serialize_bytes();
  }

  std::string compute_content_digest() const {
    return add_declaration(options_.part ? reader_->compute_raw_digest()
                                         : reader_->compute_content_digest());
  }

  /// Waiting for a repair is worthwhile for as long as repeating the ingest would take.
  Duration get_repair_timeout() const {
    return std::max(kMinCommitTimeout, Clock::now() - start_time_);
  }

  void describe_part() {
    writer_->describe_part(part_);
    profile_.describe_part(part_);
    part_.set_content_digest(compute_content_digest());
    part_.set_input_size_bytes(stats_.input_bytes);
    part_.set_has_phase_prefixes(reader_->has_phase_prefixes());
    part_.set_phase_conflict_file_name(reader_->find_phase_conflict());
    stats_.sample_group_count = part_.sample_group_starts_size() - 1;
    stats_.site_group_count = part_.site_groups_size();
    stats_.stripes = writer_->get_stripe_totals();
    stats_.spilled_bytes = writer_->get_spilled_bytes();
  }

  Status commit_only_part() {
    proto::Manifest manifest = make_manifest();
    manifest.set_content_digest(part_.content_digest());
    FIDELIS_TRY(merge_part_records({&part_, 1}, manifest));
    return commit_manifest(
        attempt_.get_session(), manifest, [this] { return writer_->check_references(); },
        get_repair_timeout());
  }

  /// Adds what a commit in another process cannot take from the reader and the options.
  Status finish_part() {
    dictionary_.describe_part(part_);
    // The commit records keep the description.
    if (reader_->get_header().is_declared(NameKind::kFormat, "LEN")) {
      for (auto& [group_index, group] : *part_.mutable_site_groups()) round_max_ends(group);
    }
    for (const proto::SiteSpan& span : reader_->list_file_spans()) *part_.add_file_spans() = span;
    part_.set_declaration_text(reader_->get_header().format_dictionary());
    for (const Digest& digest : reader_->list_file_digests()) {
      part_.add_file_digests(digest.serialize_bytes());
    }
    if (const auto& names = options_.position_fields) {
      part_.set_limits_position_fields(true);
      part_.mutable_position_fields()->Assign(names->begin(), names->end());
    }
    const std::vector<uint64_t> checked_ids = FIDELIS_TRY(writer_->check_references());
    part_.mutable_checked_attempt_ids()->Assign(checked_ids.begin(), checked_ids.end());
    hit_failpoint("ingest.before_commit");
    return send_finish(attempt_.get_attempt_id(), attempt_.get_writer_id());
  }

  Status send_finish(uint64_t attempt_id, uint64_t writer_id) {
    proto::FinishPartRequest request;
    request.set_attempt_id(attempt_id);
    request.set_writer_id(writer_id);
    *request.mutable_description() = part_;
    return call_until_repaired(attempt_.get_session(), request, get_repair_timeout());
  }

  Status check_committed_declarations(uint64_t attempt_id) const {
    proto::GetPartsRequest request;
    request.set_batch_name(options_.batch_name);
    request.set_includes_committed_declarations(true);
    const auto response =
        FIDELIS_TRY(attempt_.get_session().call_coordinator<proto::GetPartsResponse>(request));
    if (response.attempt_id() != attempt_id) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "batch \"{}\" was withdrawn while its content was compared",
                        options_.batch_name);
    }
    const Status status =
        compare_declarations(*reader_, options_, response.committed_declarations());
    if (status) return {};
    return status.get_error().add_context(
        fmt::format("batch \"{}\" already exists with different content", options_.batch_name));
  }

  Status confirm_stored_content(const proto::BeginIngestResponse& cluster) {
    const bool is_committed = cluster.finished_part_digest().empty();
    part_.set_content_digest(is_committed ? cluster.committed_content_digest()
                                          : cluster.finished_part_digest());
    const bool has_legacy_digest =
        legacy_check_ &&
        part_.content_digest() == add_declaration(reader_->compute_legacy_raw_digest());
    if (const Status status = has_legacy_digest ? legacy_check_->compare_content() : Status();
        !status) {
      return status.get_error().add_context(fmt::format(
          "comparing part {}/{} of batch \"{}\" with the one that an earlier version stored",
          options_.part->number, options_.part->count, options_.batch_name));
    }
    if (has_legacy_digest || part_.content_digest() == compute_content_digest() ||
        (!options_.part &&
         part_.content_digest() == add_declaration(reader_->compute_legacy_content_digest()))) {
      // The earlier ingest may have ended before its records were written to the nodes.
      if (!is_committed) return send_finish(cluster.attempt_id(), cluster.finished_writer_id());
      FIDELIS_TRY(check_committed_declarations(cluster.committed_attempt_id()));
      return confirm_commit(attempt_.get_session(), cluster.committed_attempt_id());
    }
    if (is_committed) {
      return make_error(
          ErrorCode::kAlreadyExists,
          "batch \"{}\" already exists with different content, --unlisted or --callable",
          options_.batch_name);
    }
    return make_error(ErrorCode::kAlreadyExists,
                      "part {}/{} of batch \"{}\" is finished with different content; `fidelis "
                      "ingest --abort` discards all parts",
                      options_.part->number, options_.part->count, options_.batch_name);
  }

  const TimePoint start_time_ = Clock::now();
  const IngestOptions options_;
  IngestAttempt& attempt_;
  PartAllocator allocator_;
  PartDictionary dictionary_;
  IngestStats stats_;
  /// Runs every computation: reading, encoding, verification, parity and the REF comparison.
  const std::shared_ptr<ThreadPool> thread_pool_;
  ScanClient scan_client_;
  std::unique_ptr<BatchReader> reader_;
  BatchProfile profile_;
  proto::PartDescription part_;
  std::optional<BatchWriter> writer_;
  std::optional<LegacyPartCheck> legacy_check_;
};

Ingester::Ingester(std::shared_ptr<Session> session, IngestOptions options)
    : session_(std::move(session)),
      options_(std::move(options)),
      attempt_(*session_, options_.part.has_value()) {}

Result<IngestStats> Ingester::ingest_batch(const std::stop_token& stop_token) {
  const std::stop_callback cancellation(stop_token, [this] {
    attempt_.abort_attempt(make_error(ErrorCode::kCancelled, "the ingest was cancelled"));
  });
  Execution execution(session_, FIDELIS_TRY(complete_options(options_)), attempt_);
  Result<IngestStats> stats = catch_allocation_failure([&] { return execution.run_ingest(); });
  if (!stats) attempt_.abort_attempt(stats.get_error());
  return stats;
}

}  // namespace fidelis
