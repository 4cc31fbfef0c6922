#include "executor/sparse_read.h"

#include <algorithm>

#include "executor/tuning.h"
#include "model/sparse_slot.h"

namespace fidelis {
namespace {

/// The bytes of the tiles, over those of the sparse chunk that replaces them.
constexpr double kSparseAmplification = 25;
/// The same for each tile of a counts chunk.
constexpr double kCountsAmplificationPerTile = 8;

std::span<const proto::LocatedSparseSlot> list_group_chunks(const ScanBatch& batch,
                                                            uint32_t site_group_index) {
  return std::ranges::equal_range(
      batch.sparse_slots, site_group_index, {},
      [](const proto::LocatedSparseSlot& chunk) { return chunk.slot().site_group_index(); });
}

}  // namespace

std::span<const proto::LocatedSparseSlot> list_sparse_chunks(const ScanBatch& batch,
                                                             uint32_t site_group_index) {
  const auto chunks = list_group_chunks(batch, site_group_index);
  return chunks.subspan(!chunks.empty() && chunks[0].slot().has_only_counts() ? 1 : 0);
}

const proto::LocatedSparseSlot* find_counts_chunk(const ScanBatch& batch,
                                                  uint32_t site_group_index) {
  const auto chunks = list_group_chunks(batch, site_group_index);
  return !chunks.empty() && chunks[0].slot().has_only_counts() ? chunks.data() : nullptr;
}

bool has_healthy_copy(FetchContext& context, const proto::LocatedSparseSlot& chunk) {
  return context.fetcher.is_node_healthy(chunk.slot().primary().node_id()) ||
         context.fetcher.is_node_healthy(chunk.slot().secondary().node_id());
}

std::shared_ptr<SparseRead> SparseRead::read_index(FetchContext& context, const ScanBatch& batch,
                                                   const proto::LocatedSparseSlot& chunk,
                                                   std::function<void(Result<Buffer>)> callback) {
  const ChunkSummary content = get_content(chunk.slot().primary());
  const ByteRange range{0, content.index_size_bytes};
  LruCache<Digest, Buffer>& cache = context.resources.sparse_indexes;
  if (const std::optional<Buffer> index = cache.find_value(content.digest)) {
    return read_ranges(context, batch, chunk, nullptr, {},
                       [index = *index, callback = std::move(callback)](
                           const Result<ChunkFragments>&) { callback(index); });
  }
  return read_ranges(
      context, batch, chunk, nullptr, {range},
      [&cache, content, range, callback = std::move(callback)](Result<ChunkFragments> fragments) {
        if (!fragments) return callback(fragments.get_error());
        const Buffer index = Buffer::copy_from({fragments->find_range(range), range.size});
        cache.insert_value(content.digest, index, index.size());
        callback(index);
      });
}

std::shared_ptr<SparseRead> SparseRead::read_ranges(FetchContext& context, const ScanBatch& batch,
                                                    const proto::LocatedSparseSlot& chunk,
                                                    std::shared_ptr<const SparseIndex> index,
                                                    std::vector<ByteRange> ranges,
                                                    FragmentsCallback callback,
                                                    double output_fraction) {
  const uint64_t end = ranges.empty() ? 0 : ranges.back().get_end();
  const uint64_t size_bytes = chunk.slot().primary().size_bytes();
  auto read = std::make_shared<SparseRead>(context, batch, chunk, std::move(ranges),
                                           std::move(callback), output_fraction);
  read->index_ = std::move(index);
  if (end == 0) {
    read->post_result(ChunkFragments());
  } else if (end > size_bytes) {
    read->post_result(make_error(ErrorCode::kCorruption,
                                 "the index gives end={} in a sparse chunk of size_bytes={}", end,
                                 size_bytes));
  } else {
    context.watch_read(read);
    read->read_next_copy({ErrorCode::kUnavailable, "no healthy node has the sparse chunk"});
  }
  return read;
}

SparseRead::SparseRead(FetchContext& context, const ScanBatch& batch,
                       const proto::LocatedSparseSlot& chunk, std::vector<ByteRange> ranges,
                       FragmentsCallback callback, double output_fraction)
    : context_(context),
      batch_(batch),
      slot_(chunk.slot()),
      ranges_(std::move(ranges)),
      output_fraction_(output_fraction),
      callback_(std::move(callback)),
      untried_copies_{false},
      location_{{batch.manifest->attempt_id(), chunk.stripe_index(), slot_.slot_index(), false,
                 slot_.primary().version()},
                ChunkKind::kSparse} {
  if (slot_.secondary().node_id() == 0) return;
  const auto get_user_count = [&](const proto::Chunk& copy) {
    return context.fetcher.get_source_load(copy.node_id()).active_user_count;
  };
  // On an idle cluster, all scans share the cached pages of one copy.
  const bool prefers_replica =
      get_user_count(slot_.secondary()) + 1 < get_user_count(slot_.primary());
  untried_copies_ = {!prefers_replica, prefers_replica};
}

void SparseRead::read_next_copy(const Error& last_error) {
  range_read_.reset();
  while (!untried_copies_.empty()) {
    location_.chunk.is_secondary = untried_copies_.back();
    untried_copies_.pop_back();
    location_.node_id = get_chunk(slot_, location_.chunk.is_secondary).node_id();
    // The tiles are on several disks, and so faster than one slow disk.
    if (context_.fetcher.is_node_healthy(location_.node_id) &&
        !context_.is_delayed_by_slow_disk(location_.node_id, ranges_))
      return send_read();
  }
  post_result(last_error);
}

std::shared_ptr<const std::string> SparseRead::find_grant() const {
  return context_.grants.find_grant(batch_, location_.chunk.stripe_index, slot_.slot_index())
      .signed_grant;
}

void SparseRead::send_read() {
  location_.access.grant = find_grant();
  const bool needs_grant =
      batch_.grants &&
      batch_.grants->find_grant(location_.chunk.stripe_index, slot_.slot_index()).signed_grant;
  if (needs_grant && !location_.access.grant) {
    return post_result(Error{ErrorCode::kNotFound, "the renewed grants lack the sparse chunk"});
  }
  range_read_ = context_.fetcher.start_read(location_, ranges_,
                                            bind_weakly(*this, &SparseRead::finish_attempt),
                                            {.output_fraction = output_fraction_});
}

Status SparseRead::verify_pages(const ChunkFragments& fragments) const {
  if (!index_) return {};
  for (const ByteRange range : ranges_) FIDELIS_TRY(verify_sparse_range(*index_, range, fragments));
  return {};
}

void SparseRead::finish_attempt(Result<ChunkFragments> fragments) {
  range_read_.reset();
  if (fragments) {
    const Status status = verify_pages(*fragments);
    if (status) return finish_read(std::move(fragments));
    context_.fetcher.report_corruption(location_);
    return read_next_copy(status.get_error());
  }
  if (!fragments.has_code(ErrorCode::kConflict)) return read_next_copy(fragments.get_error());
  if (!location_.access.grant || location_.access.is_grant_renewed) {
    return read_next_copy({ErrorCode::kUnavailable, fragments.get_error().message});
  }
  if (find_grant() != location_.access.grant) return send_read();
  location_.access.is_grant_renewed = true;
  context_.grants.renew_grants(batch_, bind_weakly(*this, &SparseRead::apply_renewal));
}

void SparseRead::apply_renewal(const Status& status) {
  if (status.has_code(ErrorCode::kConflict)) context_.fail_scan(status.get_error());
  status ? send_read() : finish_read(status.get_error());
}

ReadCost SparseRead::estimate_alternative_cost() const {
  const auto size_bytes = static_cast<double>(sum_range_sizes(ranges_));
  const SourceLoad mean_load = context_.fetcher.get_source_load(0);
  if (!untried_copies_.empty()) return estimate_read_cost({.page_bytes = size_bytes}, 1, mean_load);
  const double tile_count = std::max(1U, slot_.sample_group_count());
  const double tile_bytes =
      size_bytes *
      (slot_.has_only_counts() ? kCountsAmplificationPerTile : kSparseAmplification / tile_count);
  // The tiles' nodes work in parallel.
  const ReadCost cost =
      estimate_read_cost({.runs_on_node = true, .page_bytes = tile_bytes}, 1, mean_load);
  return {cost.time, cost.size_bytes * tile_count};
}

bool SparseRead::check_progress(TimePoint now) {
  if (!range_read_) return callback_ != nullptr;
  if (!range_read_->is_stalled() && !context_.is_delayed_by_slow_disk(location_.node_id, ranges_)) {
    const ReadCost cost = estimate_alternative_cost();
    const double gain = context_.estimate_hedge_gain(range_read_->get_age(now), cost);
    // The read is abandoned, not raced, and the tiles cost many times the work.
    const double min_gain =
        untried_copies_.empty() ? tuning::kUnbudgetedGain : tuning::kMinSwitchGain;
    if (gain <= min_gain || !context_.admit_hedge(location_.node_id, gain, cost)) return true;
  }
  read_next_copy(make_error(ErrorCode::kUnavailable, "node_id={} is slow or does not answer",
                            location_.node_id));
  return true;
}

void SparseRead::post_result(Result<ChunkFragments> fragments) {
  context_.loop->post_event(
      std::bind_front(bind_weakly(*this, &SparseRead::finish_read), std::move(fragments)));
}

void SparseRead::finish_read(Result<ChunkFragments> fragments) {
  if (!fragments) ++context_.stats.degraded_read_count;
  std::exchange(callback_, {})(std::move(fragments));
}

}  // namespace fidelis
