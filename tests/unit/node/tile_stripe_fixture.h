#pragma once

#include <random>

#include "executor/fetch_context.h"
#include "model/position_major_version.h"
#include "operators/count_request.h"
#include "operators/sample_sums_operator.h"
#include "operators/tile_task.h"
#include "proto/tile_task.pb.h"
#include "tests/unit/node/node_fixture.h"
#include "tests/unit/site_chunk/site_generator.h"

namespace fidelis {

/// Eight nodes with a stripe of 3 GT tiles and a site chunk. Node i + 1 has the primary of slot i,
/// and node 8 the position-major chunks.
class TileStripeFixture : public NodeFixture {
 protected:
  static constexpr uint32_t kTileCount = 3;
  static constexpr uint32_t kSiteCount = 4096;
  static constexpr uint32_t kSampleCount = 48;
  static constexpr uint32_t kSecondaryNodeId = 8;
  static constexpr uint32_t kSiteSlotIndex = kTileCount;

  TileStripeFixture() {
    start_nodes(kSecondaryNodeId);
    std::vector<ByteSpan> primaries;
    stripe_.record.set_attempt_id(0xa77e);
    for (uint32_t index = 0; index < kTileCount; ++index) {
      const EncodedTile& tile = tiles_.emplace_back(encode_random_tile(index));
      stripe_.payloads.push_back(copy_bytes(tile.sample_major_chunk.load_all().take_value()));
      primaries.emplace_back(stripe_.payloads.back());
      add_slot(proto::SLOT_KIND_TILE).set_index_size_bytes(tile.sample_major.index_size_bytes);
    }
    const EncodedSiteChunk sites = encode_site_chunk(generate_pages(1, {500, 900})).take_value();
    primaries.emplace_back(stripe_.payloads.emplace_back(copy_bytes(sites.chunk)));
    add_slot(proto::SLOT_KIND_SITE).set_index_size_bytes(sites.summary.index_size_bytes);
    for (const Buffer& parity : encode_parity(primaries)) {
      stripe_.payloads.push_back(copy_bytes(parity));
      add_slot(proto::SLOT_KIND_PARITY);
    }
    place_primaries(stripe_);
    for (uint32_t index = 0; index < kTileCount; ++index) place_secondary(index);
    publish_stripe(stripe_.record);
  }

  /// Returns a task of each operator on cells, for a sparse selection.
  static std::vector<proto::TileTask> make_tasks() {
    proto::TileTask selection;
    for (const uint32_t first_site : {3, 2000, 3990}) {
      selection.add_first_site_indexes(first_site);
      selection.add_site_counts(100);
    }
    for (const uint32_t sample_index : {1, 2, 9, 23}) selection.add_sample_indexes(sample_index);
    selection.add_field_ids(0);
    std::vector<proto::TileTask> tasks(6, selection);
    tasks[0].mutable_cells()->set_frame_site_count(256);
    *tasks[1].mutable_counts()->mutable_call_fields() = encode_call_fields({.genotype = 0});
    tasks[1].mutable_counts()->set_lists_carriers(true);
    proto::CallsOperator& calls = *tasks[2].mutable_calls();
    *calls.mutable_call_fields() = encode_call_fields({.genotype = 0});
    calls.mutable_allele_counts()->Resize(300, 1);
    calls.mutable_allele_indexes()->Resize(300, 1);
    *tasks[3].mutable_carriers()->mutable_call_fields() = calls.call_fields();
    tasks[4].mutable_usage()->set_reads_block_lengths(true);
    proto::SampleSumsOperator& sums = *tasks[5].mutable_sample_sums();
    *sums.mutable_calls()->mutable_call_fields() = calls.call_fields();
    std::vector<ListedTerm> terms;
    for (const uint32_t first_site : selection.first_site_indexes()) {
      for (uint32_t offset = 0; offset < 100; ++offset)
        terms.push_back({first_site + offset, 1, {.call_weight = 1, .allele_flags = offset % 16}});
    }
    sums.set_terms(encode_sample_terms(terms, {}));
    // Only the Sites operator, which reads no cell, is left out.
    const auto& descriptor = *proto::TileTask::descriptor();
    size_t operator_count = 0;
    for (int index = 0; index < descriptor.field_count(); ++index) {
      const auto& field = *descriptor.field(index);
      operator_count += field.message_type() != nullptr && !field.is_repeated();
    }
    EXPECT_EQ(tasks.size() + 1, operator_count);
    return tasks;
  }

  static Bytes run_local_task(const proto::TileTask& task, const ChunkFragments& chunk,
                              uint32_t index_size_bytes) {
    const auto index =
        OpenedIndex::open_index(task.has_sites(), chunk, index_size_bytes).take_value();
    return copy_bytes(run_tile_task(task, index, chunk).take_value().bytes);
  }

  ChunkLocation locate_chunk(uint32_t slot_index, bool is_secondary) const {
    return {.chunk = make_chunk_key(stripe_.record, slot_index, is_secondary),
            .node_id = get_chunk(stripe_.record, slot_index, is_secondary).node_id()};
  }

  ChunkLocation locate_decoder(uint32_t slot_index, proto::Reconstruction reconstruction) const {
    return {.chunk = make_chunk_key(stripe_.record, slot_index, false),
            .node_id = kSecondaryNodeId,
            .access = {reconstruction}};
  }

  /// Runs the events of a fetcher until `start_read` has called its second argument.
  template <typename Value, typename StartRead>
  Value run_fetcher(Role role, StartRead start_read) {
    const SessionConfig config{.coordinator_addresses = {format_address(coordinator_->get_port())},
                               .tls = get_tls_files(role)};
    auto& session = sessions_[role];
    if (!session) session = Session::create_session(config).take_value();
    ScanResources resources(session, {.thread_pool = std::make_shared<ThreadPool>(1)});
    ScanStats stats;
    FetchContext context(resources, std::make_shared<EventLoop>(), {}, 1 << 20, stats);
    context.fetcher.update_nodes(endpoints_);
    std::optional<Value> value;
    const auto read = start_read(context, [&](Value result) { value.emplace(std::move(result)); });
    while (!value) context.run_events(/*waits_for_event=*/true);
    return std::move(*value);
  }

  Result<Bytes> run_node_task(const ChunkLocation& location, const proto::TileTask& task,
                              Role role = Role::kServer) {
    const proto::Chunk& chunk =
        get_chunk(stripe_.record, location.chunk.slot_index, location.chunk.is_secondary);
    const std::optional<TaskResult> result =
        FIDELIS_TRY(run_fetcher<TaskOutcome>(role, [&](FetchContext& context, auto callback) {
          return context.fetcher.start_task(location, chunk.index_size_bytes(),
                                            std::make_shared<proto::TileTask>(task), 1, callback,
                                            {});
        }));
    if (!result) return Error{ErrorCode::kBusy, "the node has declined the task"};
    return copy_bytes(result->bytes);
  }

  Result<Bytes> read_range(const ChunkLocation& location, ByteRange range,
                           Role role = Role::kServer) {
    const ChunkFragments fragments = FIDELIS_TRY(
        run_fetcher<Result<ChunkFragments>>(role, [&](FetchContext& context, auto callback) {
          return context.fetcher.start_read(location, {&range, 1}, callback);
        }));
    const uint8_t* const bytes = fragments.find_range(range);
    return Bytes(bytes, bytes + range.size);
  }

  TestStripe stripe_;
  std::vector<EncodedTile> tiles_;

 private:
  static EncodedTile encode_random_tile(uint32_t seed) {
    std::mt19937 random(seed);
    CellBlock cells{kSiteCount,
                    kSampleCount,
                    std::vector<uint16_t>(kSiteCount, 2),
                    {{0, std::vector(kSiteCount, FieldShape{ValueType::kInt8, 2})}}};
    cells.allocate_rows();
    for (uint8_t& allele : cells.storage) allele = random() % (3 + seed) == 0 ? 4 : 2;
    const auto encoder = TileEncoder::create_encoder({{{"GT"}}, {0}}, cells).take_value();
    return encoder.build_tile({encoder.encode_segment(cells).take_value()}).take_value();
  }

  /// Describes the last payload.
  proto::Chunk& add_slot(proto::SlotKind kind) {
    proto::Slot& slot = *stripe_.record.add_slots();
    slot.set_kind(kind);
    describe_payload(stripe_.payloads.back(), *slot.mutable_primary());
    return *slot.mutable_primary();
  }

  void place_secondary(uint32_t slot_index) {
    const EncodedTile& tile = tiles_[slot_index];
    const auto other = transpose_chunk(tile.sample_major_chunk, tile.cell_digest).take_value();
    proto::Slot& slot = *stripe_.record.mutable_slots(static_cast<int>(slot_index));
    slot.set_cell_digest(tile.cell_digest.serialize_bytes());
    reset_position_major_chunk(other.summary.size_bytes, slot);
    set_content(other.summary, *slot.mutable_secondary());
    slot.mutable_secondary()->set_generation(1);
    slot.mutable_secondary()->set_node_id(kSecondaryNodeId);
    write_chunk(get_client(), get_address(kSecondaryNodeId), stripe_.record, slot_index, true,
                other.bytes, {proto::TRAFFIC_CLASS_INGEST})
        .take_value();
  }

  std::map<Role, std::shared_ptr<Session>> sessions_;
};

}  // namespace fidelis
