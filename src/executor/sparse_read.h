#pragma once

#include <memory>
#include <span>
#include <vector>

#include "codec/sparse/sparse_index.h"
#include "executor/fetch_context.h"

namespace fidelis {

/// Returns the sparse chunks of a site group that the scan may read, by first sample group. They
/// are disjoint, and may leave out any tile. Each of their tiles has a selected sample, and none
/// has a cell of a withdrawn sample. The caller checks SparseSlot.format_version.
std::span<const proto::LocatedSparseSlot> list_sparse_chunks(const ScanBatch& batch,
                                                             uint32_t site_group_index);
/// The same for the chunk that has the counts of all tiles. Returns null without one.
const proto::LocatedSparseSlot* find_counts_chunk(const ScanBatch& batch,
                                                  uint32_t site_group_index);

/// Whether a copy of `chunk` is on a node that is not suspected to have failed.
bool has_healthy_copy(FetchContext& context, const proto::LocatedSparseSlot& chunk);

/// Reads verified bytes of a sparse chunk or a counts chunk. It tries each copy once, and fails as
/// soon as they are down, slow, missing, corrupt or refused. After any error, the caller reads the
/// tiles instead. It fails the scan only when a withdrawal affects the snapshot.
///
/// Use it on the scan's control thread. The references must outlive it. The callback runs as a
/// later event. Destroying the read cancels it.
class SparseRead : public TimedRead, public std::enable_shared_from_this<SparseRead> {
 public:
  /// Gives the first `index_size_bytes` of the chunk, from the client's cache if it has them.
  static std::shared_ptr<SparseRead> read_index(FetchContext& context, const ScanBatch& batch,
                                                const proto::LocatedSparseSlot& chunk,
                                                std::function<void(Result<Buffer>)> callback);
  /// Gives each of the sorted, disjoint `ranges` inside one fragment. With `index`, a copy whose
  /// pages fail their checksums is reported. `output_fraction` is as in ReadOrder.
  static std::shared_ptr<SparseRead> read_ranges(FetchContext& context, const ScanBatch& batch,
                                                 const proto::LocatedSparseSlot& chunk,
                                                 std::shared_ptr<const SparseIndex> index,
                                                 std::vector<ByteRange> ranges,
                                                 FragmentsCallback callback,
                                                 double output_fraction = 0);

  SparseRead(FetchContext& context, const ScanBatch& batch, const proto::LocatedSparseSlot& chunk,
             std::vector<ByteRange> ranges, FragmentsCallback callback, double output_fraction);

  bool check_progress(TimePoint now) override;

 private:
  /// Reads the next healthy copy, or else fails with `last_error`.
  void read_next_copy(const Error& last_error);
  void send_read();
  void finish_attempt(Result<ChunkFragments> fragments);
  Status verify_pages(const ChunkFragments& fragments) const;
  void apply_renewal(const Status& status);
  std::shared_ptr<const std::string> find_grant() const;
  /// Of the next copy, or else of the tiles.
  ReadCost estimate_alternative_cost() const;
  void post_result(Result<ChunkFragments> fragments);
  void finish_read(Result<ChunkFragments> fragments);

  FetchContext& context_;
  const ScanBatch& batch_;
  const proto::SparseSlot& slot_;
  const std::vector<ByteRange> ranges_;
  std::shared_ptr<const SparseIndex> index_;
  const double output_fraction_;
  /// Empty once it has run.
  FragmentsCallback callback_;
  /// The `is_secondary` of each copy that has not been tried; the last is next.
  std::vector<bool> untried_copies_;
  ChunkLocation location_;
  std::shared_ptr<RangeRead> range_read_;
};

}  // namespace fidelis
