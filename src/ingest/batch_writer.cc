#include "ingest/batch_writer.h"

#include <algorithm>

#include "ingest/batch_manifest.h"
#include "model/slot_intervals.h"

namespace fidelis {

BatchWriter::BatchWriter(const IngestOptions& options, const BatchReader& reader,
                         const proto::BeginIngestResponse& cluster, IngestAttempt& attempt,
                         PartAllocator& allocator, ScanClient& scan_client, ThreadPool& thread_pool)
    : options_(options),
      memory_plan_(plan_memory(options)),
      geometry_{.sample_count = static_cast<uint32_t>(reader.get_sample_names().size()),
                .machine_count = cluster.machine_count(),
                .data_slot_count = cluster.max_data_slot_count(),
                .part_count = static_cast<uint32_t>(options.part.value_or(IngestPart()).count),
                .input_size_bytes = reader.get_input_size(),
                .max_tile_size_bytes = memory_plan_.max_tile_size_bytes,
                .has_rotating_disks = cluster.has_rotating_disks(),
                .samples_per_tile = options.samples_per_tile,
                .extent_size_bytes = options.extent_size_bytes},
      attempt_(attempt),
      allocator_(allocator),
      scan_client_(scan_client),
      thread_pool_(thread_pool),
      chunk_store_(options.spill_directory, memory_plan_.chunk_store_bytes),
      cell_store_(options.spill_directory, 0),
      reference_store_(options.spill_directory, memory_plan_.reference_store_bytes),
      reference_index_(reference_store_),
      stripe_writer_(attempt, allocator, cluster.max_data_slot_count(), plan_write_window(options),
                     memory_plan_, chunk_store_, thread_pool) {}

Status BatchWriter::start_encoder(const RecordBlocks& first_blocks) {
  if (!first_blocks.empty()) {
    const RecordBlock& block = *first_blocks.front();
    geometry_.cell_size_bytes = static_cast<double>(block.record_size_bytes) /
                                block.cells.site_count / block.cells.sample_count;
  }
  const uint32_t sample_group_count = FIDELIS_TRY(
      allocator_.propose_sample_group_count(choose_sample_groups(geometry_).size() - 1));
  encoder_.emplace(
      geometry_, sample_group_count, memory_plan_,
      TileConsumer{.consume_site_group = std::bind_front(&BatchWriter::add_site_group, this),
                   .consume_tile = std::bind_front(&BatchWriter::add_chunk, this)},
      chunk_store_, cell_store_, thread_pool_);
  return {};
}

Status BatchWriter::add_records(const InputRecords& records) {
  for (const HeaderContig& contig : records.new_contigs) contig_names_.push_back(contig.name);
  FIDELIS_TRY(check_position_fields(records.format_keys, options_));
  if (!encoder_) FIDELIS_TRY(start_encoder(records.blocks));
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
    FIDELIS_TRY(reference_index_.compare_batches(scan_client_, checked_attempt_ids));
  }
  FIDELIS_TRY(allocator_.allocate_site_group());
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
  const uint32_t own_group_index = chunk.slot.site_group_index();
  set_slot_intervals(site_groups_[own_group_index], contig_names_, chunk.slot);
  chunk.slot.set_site_group_index(allocator_.get_site_group_indexes()[own_group_index]);
  return stripe_writer_.add_chunk(std::move(chunk));
}

Result<std::vector<uint64_t>> BatchWriter::check_references() {
  FIDELIS_TRY(reference_index_.compare_batches(scan_client_, checked_attempt_ids_));
  FIDELIS_TRY(attempt_.check_active());
  return checked_attempt_ids_;
}

void BatchWriter::describe_part(proto::PartDescription& part) const {
  const std::vector<uint32_t>& starts = encoder_->get_sample_group_starts();
  part.mutable_sample_group_starts()->Assign(starts.begin(), starts.end());
  for (size_t index = 0; index < site_groups_.size(); ++index) {
    (*part.mutable_site_groups())[allocator_.get_site_group_indexes()[index]] = site_groups_[index];
  }
  const std::vector<uint32_t> stripe_indexes = allocator_.get_stripe_indexes();
  part.mutable_stripe_indexes()->Assign(stripe_indexes.begin(), stripe_indexes.end());
}

uint64_t BatchWriter::get_spilled_bytes() const {
  return chunk_store_.get_spilled_bytes() + cell_store_.get_spilled_bytes() +
         reference_store_.get_spilled_bytes();
}

}  // namespace fidelis
