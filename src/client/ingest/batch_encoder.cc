#include "client/ingest/batch_encoder.h"

#include <algorithm>

namespace fidelis {
namespace {

/// Building a tile holds its blocks and both of its chunks.
constexpr size_t kTileMemoryFactor = 3;

uint32_t get_max_group_size(const std::vector<uint32_t>& starts) {
  // The sizes differ by at most 1, and the last group is one of the largest.
  return starts.back() - starts[starts.size() - 2];
}

size_t sum_sizes(const std::vector<StoredBytes>& parts) {
  size_t size_bytes = 0;
  for (const StoredBytes& part : parts) size_bytes += part.get_size();
  return size_bytes;
}

/// Returns the share of `quantity` that the block has of the record blocks that it comes from.
template <typename T>
double sum_run_shares(const AssembledBlock& block, T RecordBlock::* quantity) {
  double sum = 0;
  for (const RecordRun& run : block.runs) {
    sum += static_cast<double>(*run.block.*quantity) * run.site_count / run.block->cells.site_count;
  }
  return sum;
}

}  // namespace

proto::Chunk describe_chunk(const ChunkSummary& summary) {
  proto::Chunk chunk;
  chunk.set_size_bytes(summary.size_bytes);
  chunk.set_index_size_bytes(summary.index_size_bytes);
  chunk.set_digest(summary.digest.serialize_bytes());
  return chunk;
}

BatchEncoder::BatchEncoder(BatchEncoderOptions options, SpillStore& store)
    : options_(std::move(options)),
      store_(store),
      sample_group_starts_(choose_sample_groups(options_.geometry)),
      schema_(std::make_shared<TileSchema>(TileSchema{
          .block_site_count = choose_block_site_count(get_max_group_size(sample_group_starts_))})),
      assembler_(schema_->block_site_count),
      cutter_(options_.geometry, get_sample_group_count()),
      tile_parts_(get_sample_group_count()),
      tile_budget_(options_.memory.tile_build_bytes),
      block_pool_(options_.memory.block_thread_count),
      tile_pool_(options_.memory.tile_thread_count),
      block_tasks_(block_pool_, options_.memory.record_bytes,
                   [this](EncodedBlock block) { return add_to_site_group(std::move(block)); }),
      tile_tasks_(tile_pool_,
                  get_sample_group_count() + (4 * size_t{options_.memory.tile_thread_count}),
                  [this](GroupOutput output) { return consume_output(std::move(output)); }) {}

BatchEncoder::~BatchEncoder() { is_stopping_ = true; }

Status BatchEncoder::add_records(const RecordBlocks& records, std::vector<FieldSpec> fields) {
  if (fields.size() != schema_->fields.size()) {
    schema_ =
        std::make_shared<TileSchema>(TileSchema{std::move(fields), schema_->block_site_count});
  }
  for (AssembledBlock& block : assembler_.add_records(records)) {
    const auto cost = static_cast<size_t>(sum_run_shares(block, &RecordBlock::record_size_bytes));
    FIDELIS_TRY(block_tasks_.submit_task(
        cost, [this, schema = schema_, block = std::move(block)]() mutable {
          return encode_block(*schema, std::move(block));
        }));
  }
  if (!records.empty()) {
    FIDELIS_TRY(block_tasks_.consume_finished());
    return tile_tasks_.consume_finished();
  }
  FIDELIS_TRY(block_tasks_.consume_all());
  if (sites_ != nullptr) FIDELIS_TRY(end_site_group());
  return tile_tasks_.consume_all();
}

Result<BatchEncoder::EncodedBlock> BatchEncoder::encode_block(const TileSchema& schema,
                                                              AssembledBlock records) {
  const CellBlock cells = records.join_cells();
  std::vector<StoredBytes> parts(get_sample_group_count());
  FIDELIS_TRY(block_pool_.run_parallel(parts.size(), [&](size_t group) -> Status {
    const uint32_t first_sample = sample_group_starts_[group];
    const uint32_t sample_count = sample_group_starts_[group + 1] - first_sample;
    parts[group] = FIDELIS_TRY(store_.store_bytes(
        FIDELIS_TRY(encode_tile_block(schema, cells, first_sample, sample_count))));
    return {};
  }));
  return EncodedBlock{std::move(records), std::move(parts)};
}

Status BatchEncoder::add_to_site_group(EncodedBlock block) {
  if (sites_ == nullptr) sites_ = std::make_shared<SiteGroupBuilder>(block_pool_);
  for (const RecordRun& run : block.records.runs) sites_->add_run(run);
  const bool ends_group =
      cutter_.add_block(block.records.site_count, sum_sizes(block.parts),
                        sum_run_shares(block.records, &RecordBlock::input_size_bytes));
  for (size_t group = 0; group < block.parts.size(); ++group) {
    tile_parts_[group].push_back(std::move(block.parts[group]));
  }
  return ends_group ? end_site_group() : Status();
}

Status BatchEncoder::end_site_group() {
  sites_->close_page();
  FIDELIS_TRY(tile_tasks_.submit_task(1, [sites = std::move(sites_)]() -> Result<GroupOutput> {
    return FIDELIS_TRY(sites->finish_group());
  }));
  proto::Slot slot;
  slot.set_kind(proto::SLOT_KIND_TILE);
  slot.set_site_group_index(site_group_index_++);
  for (uint32_t group = 0; group < get_sample_group_count(); ++group) {
    slot.set_sample_group_index(group);
    FIDELIS_TRY(tile_tasks_.submit_task(
        1, [this, schema = schema_, slot, parts = std::exchange(tile_parts_[group], {})]() mutable {
          return encode_tile(*schema, std::move(slot), std::move(parts));
        }));
  }
  return {};
}

Result<BatchEncoder::GroupOutput> BatchEncoder::encode_tile(const TileSchema& schema,
                                                            proto::Slot slot,
                                                            std::vector<StoredBytes> parts) {
  const MemoryBudget::Reservation memory(tile_budget_, kTileMemoryFactor * sum_sizes(parts));
  if (is_stopping_) return make_error(ErrorCode::kCancelled, "the ingest has ended");
  std::vector<Buffer> blocks;
  blocks.reserve(parts.size());
  for (const StoredBytes& part : parts) blocks.push_back(FIDELIS_TRY(part.load_bytes()));
  parts.clear();
  EncodedTile tile = FIDELIS_TRY(build_tile(schema, blocks, &tile_pool_));
  slot.set_cell_digest(tile.cell_digest.serialize_bytes());
  *slot.mutable_primary() = describe_chunk(tile.sample_major);
  *slot.mutable_secondary() = describe_chunk(tile.position_major);
  slot.set_is_secondary_partial(!std::ranges::all_of(schema.fields, &FieldSpec::is_position_major));
  return PendingChunk{std::move(slot),
                      FIDELIS_TRY(store_.store_bytes(std::move(tile.sample_major_chunk)))};
}

Status BatchEncoder::consume_output(GroupOutput output) const {
  if (auto* tile = std::get_if<PendingChunk>(&output))
    return options_.consume_tile(std::move(*tile));
  return options_.consume_site_group(std::get<FinishedSiteGroup>(std::move(output)));
}

}  // namespace fidelis
