#include "node/erasure_service.h"

#include "base/failpoint.h"
#include "executor/catalog_queries.h"
#include "executor/chunk_recovery.h"
#include "executor/manifest_cache.h"
#include "model/position_major_version.h"
#include "node/field_usage.h"
#include "operators/info_recount.h"
#include "query/exec/node_counter.h"
#include "storage/directory_listing.h"

namespace fidelis {
namespace {

constexpr unsigned kRecountThreadCount = 2;
constexpr size_t kRecountMemoryBytes = size_t{128} << 20;

class StripeErasure {
 public:
  StripeErasure(const NodeContext& context, std::shared_ptr<Session> session,
                const proto::EraseStripeRequest& request, const ServerCall& call)
      : context_(context),
        session_(std::move(session)),
        request_(request),
        options_{proto::TRAFFIC_CLASS_MAINTENANCE, call.get_stop_token()},
        stripe_(request.stripe()) {
    stripe_.set_version(stripe_.generation());
    stripe_.set_erased_sample_count(request.erased_sample_count());
    stripe_.set_has_redacted_fields(true);
  }

  Result<proto::EraseStripeResponse> erase_stripe() {
    FIDELIS_TRY(validate_stripe(stripe_));
    // The inventory lists this file, so a later erasure deletes it before it completes.
    const auto marker_file = FIDELIS_TRY(
        context_.store.create_writer({stripe_.attempt_id(), stripe_.stripe_index(),
                                      get_data_slot_count(stripe_), false, stripe_.version()},
                                     {}));
    for (const proto::SlotErasure& erasure : request_.slots()) FIDELIS_TRY(rewrite_slot(erasure));
    FIDELIS_TRY(rewrite_parity());
    proto::EraseStripeResponse response;
    // Each chunk file carries the whole new record, so nothing is written before it is complete.
    for (const auto& [slot_index, payload] : new_primaries_) {
      const uint32_t node_id = get_chunk(stripe_, slot_index, false).node_id();
      if (node_id == 0) continue;
      if (options_.stop_token.stop_requested() || !read_file_status(marker_file->get_path())) {
        return make_error(ErrorCode::kCancelled, "the erasure was cancelled or superseded");
      }
      const std::string address = FIDELIS_TRY(find_node_address(request_.nodes(), node_id));
      const Status status = write_chunk(context_.rpc_client, address, stripe_, slot_index, false,
                                        ByteSource(payload), options_);
      if (!status) {
        response.set_failed_node_id(node_id);
        response.set_error_message(status.get_error().message);
        return response;
      }
      hit_failpoint("erasure_after_chunk_write");
    }
    *response.mutable_stripe() = stripe_;
    return response;
  }

 private:
  Result<Buffer> read_old_primary(uint32_t slot_index) const {
    return FIDELIS_TRY(recover_chunk(context_.rpc_client, request_.nodes(), request_.stripe(),
                                     slot_index, false, options_))
        .payload.load_all();
  }

  /// A primary stays on its node, or without one; a secondary is left for the reconciler to build.
  void replace_chunk(uint32_t slot_index, bool is_secondary, const ChunkSummary& summary) {
    proto::Chunk& chunk = get_mutable_chunk(stripe_, slot_index, is_secondary);
    set_content(summary, chunk);
    chunk.set_version(stripe_.version());
    chunk.set_generation(is_secondary ? 0 : stripe_.generation());
    if (is_secondary) chunk.set_node_id(0);
  }

  void replace_slot(uint32_t slot_index, Buffer primary, const ChunkSummary& primary_summary,
                    const ChunkSummary& secondary_summary) {
    new_primaries_[slot_index] = std::move(primary);
    replace_chunk(slot_index, false, primary_summary);
    if (has_secondary(stripe_.slots(static_cast<int>(slot_index)))) {
      replace_chunk(slot_index, true, secondary_summary);
    }
  }

  Status rewrite_slot(const proto::SlotErasure& erasure) {
    const uint32_t slot_index = erasure.slot_index();
    const Buffer chunk = FIDELIS_TRY(read_old_primary(slot_index));
    proto::Slot& slot = *stripe_.mutable_slots(static_cast<int>(slot_index));
    if (slot.kind() == proto::SLOT_KIND_SITE) {
      const EncodedSiteChunk sites =
          FIDELIS_TRY(recount_site_chunk(chunk, slot.site_group_index(), erasure));
      replace_slot(slot_index, sites.chunk, sites.summary, sites.summary);
      return {};
    }
    const std::vector sample_indexes(erasure.sample_indexes().begin(),
                                     erasure.sample_indexes().end());
    const EncodedTile tile = FIDELIS_TRY(
        erase_samples(ByteSource(chunk), Digest::parse_bytes(slot.cell_digest()), sample_indexes));
    slot.set_cell_digest(tile.cell_digest.serialize_bytes());
    replace_slot(slot_index, FIDELIS_TRY(tile.sample_major_chunk.load_all()), tile.sample_major,
                 {});
    reset_position_major_chunk(tile.estimated_position_major_bytes, slot);
    return {};
  }

  /// Counts the samples that remain, so the result does not depend on the order in which the
  /// batch's stripes are erased. One page is decoded at a time.
  Result<EncodedSiteChunk> recount_site_chunk(const Buffer& chunk, uint32_t site_group_index,
                                              const proto::SlotErasure& erasure) const {
    const auto reader = FIDELIS_TRY(SiteChunkReader::open_index(chunk));
    const ChunkFragments fragments(chunk);
    const size_t page_count = reader->get_pages().size();
    std::vector<uint16_t> allele_counts;
    for (uint32_t page_index = 0; page_index < page_count; ++page_index) {
      const SiteBlock page =
          FIDELIS_TRY(reader->decode_page(page_index, {.columns = kSiteAlleles}, fragments));
      allele_counts.insert(allele_counts.end(), page.allele_counts.begin(),
                           page.allele_counts.end());
    }
    // Without caches, so that nothing of a withdrawn sample stays in memory.
    ScanClient client(session_, {.thread_pool = std::make_shared<ThreadPool>(kRecountThreadCount),
                                 .index_cache_bytes = 0,
                                 .site_cache_bytes = 0});
    FieldUsage usage(stripe_.attempt_id(), site_group_index, reader->get_site_count());
    const std::vector<std::string> sample_names =
        FIDELIS_TRY(list_samples(*session_, {request_.batch_name()}));
    FIDELIS_TRY(sample_names.empty()
                    ? load_empty_usage(usage)
                    : usage.scan_samples(client, make_scan_request(erasure), sample_names));
    GenotypeCounts counts(allele_counts, false);
    uint32_t required_call_count = 0;
    const proto::CountKeys& keys = request_.count_keys();
    if (has_count_key(keys) &&
        (keys.genotype_field_id() >= 0 || keys.local_genotype_field_id() >= 0)) {
      required_call_count =
          FIDELIS_TRY(count_site_group(client, site_group_index, erasure, allele_counts, counts));
    }
    const InfoKeyFilter filter{
        {request_.erased_info_key_indexes().begin(), request_.erased_info_key_indexes().end()}};
    uint32_t first_site_index = 0;
    std::vector<EncodedSitePage> pages;
    for (uint32_t page_index = 0; page_index < page_count; ++page_index) {
      SiteBlock page = FIDELIS_TRY(reader->decode_whole_page(page_index, fragments));
      filter.filter_info(page.info);
      recount_info(request_.count_keys(), counts, first_site_index, required_call_count, page);
      usage.redact_page(first_site_index, page);
      first_site_index += page.get_site_count();
      pages.push_back(FIDELIS_TRY(encode_site_page(page, reader->get_format_version())));
    }
    return build_site_chunk(pages);
  }

  /// A scan omits a batch without samples, so it cannot supply that batch's manifest.
  Status load_empty_usage(FieldUsage& usage) const {
    proto::ListBatchesRequest request;
    request.add_batch_names(request_.batch_name());
    const auto listing =
        FIDELIS_TRY(session_->call_coordinator<proto::ListBatchesResponse>(request));
    const auto batch = std::ranges::find(listing.batches(), stripe_.attempt_id(),
                                         &proto::BatchSummary::attempt_id);
    if (batch == listing.batches().end() || batch->sample_count() != 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "batch \"{}\" is not listed with attempt_id={:016x} and sample_count=0",
                        request_.batch_name(), stripe_.attempt_id());
    }
    const ManifestQuery query{.attempt_id = batch->attempt_id(),
                              .manifest_digest = batch->manifest_digest(),
                              .loads_description = true};
    ThreadPool thread_pool(1);
    ManifestCache manifests(SIZE_MAX);
    const auto contents =
        FIDELIS_TRY(manifests.load_manifests(*session_, {&query, 1}, thread_pool));
    usage.mark_all_samples_withdrawn(contents[0].description->get_manifest(),
                                     batch->withdrawn_sample_count());
    return {};
  }

  ScanRequest make_scan_request(const proto::SlotErasure& erasure) const {
    RegionSet::RangesByContig regions;
    for (const proto::Interval& region : erasure.regions()) {
      regions[region.contig()].push_back(
          {static_cast<int64_t>(region.start()), static_cast<int64_t>(region.end())});
    }
    return {.regions = RegionSet(regions),
            .batch_names = {request_.batch_name()},
            .field_names = std::vector<std::string>(),
            .lists_tile_slots = true,
            .loads_sample_names = false,
            .memory_limit_bytes = kRecountMemoryBytes,
            .traffic_class = proto::TRAFFIC_CLASS_MAINTENANCE};
  }

  /// Sets `counts`, and returns count_required_calls() for the counted samples.
  Result<uint32_t> count_site_group(ScanClient& client, uint32_t site_group_index,
                                    const proto::SlotErasure& erasure,
                                    std::span<const uint16_t> allele_counts,
                                    GenotypeCounts& counts) const {
    const ScanRequest request = make_scan_request(erasure);
    const std::unique_ptr<Scan> scan = FIDELIS_TRY(client.open_scan(request));
    const ScanSnapshot& snapshot = scan->get_snapshot();
    // Every sample has been withdrawn.
    if (snapshot.batches.empty()) return 0U;
    if (snapshot.batches[0].manifest->attempt_id() != stripe_.attempt_id()) {
      return make_error(ErrorCode::kFailedPrecondition, "batch \"{}\" has been withdrawn",
                        request_.batch_name());
    }
    BatchQuery query;
    for (const uint16_t allele_count : allele_counts) {
      query.sites.push_back({make_site_key(site_group_index, query.sites.size()), allele_count});
    }
    NodeCounter counter(client, request, snapshot, /*lists_carriers=*/false);
    counts = std::move(FIDELIS_TRY(counter.count_batches({&query, 1})).front().sites);
    const ScanBatch& batch = snapshot.batches[0];
    return count_required_calls(*batch.manifest, batch.sample_indexes.size());
  }

  Status rewrite_parity() {
    const uint32_t data_slot_count = get_data_slot_count(stripe_);
    uint64_t size_bytes = 0;
    for (uint32_t slot_index = 0; slot_index < data_slot_count; ++slot_index) {
      size_bytes = std::max(size_bytes, get_chunk(stripe_, slot_index, false).size_bytes());
    }
    SlotDecoder encoder =
        FIDELIS_TRY(SlotDecoder::create_parity_encoder(data_slot_count, size_bytes));
    for (uint32_t slot_index = 0; slot_index < data_slot_count; ++slot_index) {
      const auto rewritten = new_primaries_.find(slot_index);
      const Buffer primary = rewritten != new_primaries_.end()
                                 ? rewritten->second
                                 : FIDELIS_TRY(read_old_primary(slot_index));
      encoder.add_source(slot_index, primary.get_span());
    }
    for (uint32_t index = 0; index < kParitySlotCount; ++index) {
      const Buffer& parity = encoder.get_targets()[index];
      replace_slot(data_slot_count + index, parity,
                   {.size_bytes = parity.size(), .digest = compute_digest(parity.get_span())}, {});
    }
    return {};
  }

  const NodeContext& context_;
  const std::shared_ptr<Session> session_;
  const proto::EraseStripeRequest& request_;
  const TransferOptions options_;
  /// The new record.
  proto::Stripe stripe_;
  std::map<uint32_t, Buffer> new_primaries_;
};

}  // namespace

void add_erasure_methods(const NodeContext& context, const std::shared_ptr<Session>& session) {
  context.server.add_method<proto::EraseStripeRequest>(
      Access::kServerOnly, context.build_pool,
      [context, &session](const proto::EraseStripeRequest& request, const ServerCall& call) {
        return StripeErasure(context, session, request, call).erase_stripe();
      });
}

}  // namespace fidelis
