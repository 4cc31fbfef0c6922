#include "ingest/batch_writer.h"

#include <algorithm>
#include <thread>

#include "base/failpoint.h"
#include "ingest/batch_manifest.h"
#include "model/slot_intervals.h"
#include "rpc/retry_policy.h"

namespace fidelis {

Status send_commit(Session& session, const proto::CommitBatchRequest& request, Duration timeout) {
  const auto response = session.call_coordinator<proto::Empty>(request, timeout);
  if (response) return {};
  if (!response.get_error().is_retryable()) return response.get_error();
  return response.get_error().add_context(
      "the commit was not acknowledged, so the batch does not count as saved; run the same "
      "command again");
}

BatchWriter::BatchWriter(const IngestOptions& options, const BatchReader& reader,
                         const proto::BeginIngestResponse& cluster, IngestAttempt& attempt,
                         ScanClient& scan_client)
    : options_(options),
      memory_plan_(plan_memory(options)),
      geometry_{.sample_count = static_cast<uint32_t>(reader.get_sample_names().size()),
                .machine_count = cluster.machine_count(),
                .data_slot_count = cluster.max_data_slot_count(),
                .input_size_bytes = reader.get_input_size(),
                .max_tile_size_bytes = memory_plan_.max_tile_size_bytes,
                .samples_per_tile = options.samples_per_tile,
                .extent_size_bytes = options.extent_size_bytes},
      attempt_(attempt),
      scan_client_(scan_client),
      chunk_store_(options.spill_directory, memory_plan_.chunk_store_bytes),
      cell_store_(options.spill_directory, 0),
      reference_store_(options.spill_directory, memory_plan_.reference_store_bytes),
      reference_index_(reference_store_),
      stripe_writer_(attempt, cluster.max_data_slot_count(), options.write_window, memory_plan_,
                     chunk_store_) {}

void BatchWriter::start_encoder(const RecordBlocks& first_blocks) {
  if (!first_blocks.empty()) {
    const RecordBlock& block = *first_blocks.front();
    geometry_.cell_size_bytes = static_cast<double>(block.record_size_bytes) /
                                block.cells.site_count / block.cells.sample_count;
  }
  encoder_.emplace(
      geometry_, memory_plan_,
      TileConsumer{.consume_site_group = std::bind_front(&BatchWriter::add_site_group, this),
                   .consume_tile = std::bind_front(&BatchWriter::add_chunk, this)},
      chunk_store_, cell_store_);
}

Status BatchWriter::add_records(const PrefetchedRecords& records) {
  for (const HeaderContig& contig : records.new_contigs) contig_names_.push_back(contig.name);
  FIDELIS_TRY(check_position_fields(records.format_keys, options_));
  if (!encoder_) start_encoder(records.blocks);
  FIDELIS_TRY(encoder_->add_records(records.blocks, list_fields(records.format_keys, options_)));
  if (records.blocks.empty()) stripe_totals_ = FIDELIS_TRY(stripe_writer_.finish_stripes());
  return {};
}

Status BatchWriter::add_site_group(FinishedSiteGroup group) {
  for (const EncodedSitePage& page : group.pages) {
    FIDELIS_TRY(reference_index_.add_page(contig_names_[page.page.contig_index], page));
  }
  // Another assembly shows in the first sites, so it is refused now and not hours later.
  if (site_groups_.size() == 1) {
    std::vector<uint64_t> checked_attempt_ids;
    FIDELIS_TRY(check_references(checked_attempt_ids));
  }
  EncodedSiteChunk encoded = build_site_chunk(group.pages);
  proto::Slot slot;
  slot.set_kind(proto::SLOT_KIND_SITE);
  slot.set_site_group_index(static_cast<uint32_t>(site_groups_.size()));
  set_content(encoded.summary, *slot.mutable_primary());
  *slot.mutable_secondary() = slot.primary();
  site_groups_.push_back(std::move(group.description));
  return add_chunk(
      {slot, FIDELIS_TRY(chunk_store_.store_bytes(std::move(encoded.chunk))).get_source()});
}

Status BatchWriter::add_chunk(PendingChunk chunk) {
  set_slot_intervals(site_groups_[chunk.slot.site_group_index()], contig_names_, chunk.slot);
  return stripe_writer_.add_chunk(std::move(chunk));
}

Status BatchWriter::check_references(std::vector<uint64_t>& checked_attempt_ids) const {
  const Status status = reference_index_.compare_batches(scan_client_, checked_attempt_ids);
  // A batch that is withdrawn during the comparison fails it once.
  if (status) return {};
  return reference_index_.compare_batches(scan_client_, checked_attempt_ids);
}

Status BatchWriter::commit_batch(proto::Manifest& manifest, Duration timeout) {
  const std::vector<uint32_t>& starts = encoder_->get_sample_group_starts();
  manifest.mutable_sample_group_starts()->Assign(starts.begin(), starts.end());
  manifest.mutable_site_groups()->Assign(site_groups_.begin(), site_groups_.end());
  manifest.set_stripe_count(stripe_totals_.stripe_count);
  proto::CommitBatchRequest request;
  request.set_attempt_id(attempt_.get_attempt_id());
  *request.mutable_manifest() = manifest;

  std::vector<uint64_t> checked_attempt_ids;
  // Each conflict means that another batch was committed, so their number has no limit.
  for (Backoff backoff(10ms, 100ms);;) {
    FIDELIS_TRY(check_references(checked_attempt_ids));
    request.mutable_checked_attempt_ids()->Assign(checked_attempt_ids.begin(),
                                                  checked_attempt_ids.end());
    hit_failpoint("ingest.before_commit");
    FIDELIS_TRY(attempt_.check_active());
    Status status = send_commit(attempt_.get_session(), request, timeout);
    if (!status.has_code(ErrorCode::kConflict)) return status;
    std::this_thread::sleep_for(backoff.take_delay());
  }
}

uint64_t BatchWriter::get_spilled_bytes() const {
  return chunk_store_.get_spilled_bytes() + cell_store_.get_spilled_bytes() +
         reference_store_.get_spilled_bytes();
}

}  // namespace fidelis
