#pragma once

#include <span>
#include <utility>
#include <vector>

#include "base/digest.h"
#include "base/result.h"
#include "proto/stripe.pb.h"

namespace fidelis {

/// One tile or site chunk of a batch, whichever stripe holds it. The layout is that of a chunk
/// list's entry (docs/internals/format/backup.md).
struct BackupChunk {
  static constexpr uint32_t kSiteColumn = UINT32_MAX;

  static BackupChunk describe_slot(const proto::Slot& slot);
  /// Returns the data slot of a new stripe, without intervals.
  proto::Slot make_slot() const;

  bool is_site() const { return column_index == kSiteColumn; }
  std::pair<uint32_t, uint32_t> get_position() const { return {site_group_index, column_index}; }

  uint32_t site_group_index = 0;
  /// A tile's sample group index, or kSiteColumn.
  uint32_t column_index = 0;
  uint64_t size_bytes = 0;
  Digest digest;
  Digest cell_digest;
  /// An estimate for a tile. Zero without a secondary.
  uint64_t secondary_size_bytes = 0;
  uint32_t index_size_bytes = 0;
  uint32_t is_secondary_partial = 0;
};

/// Ascending by get_position().
using ChunkList = std::vector<BackupChunk>;

ByteSpan view_chunk_list(const ChunkList& chunks);
/// Errors: kCorruption.
Result<ChunkList> parse_chunk_list(ByteSpan bytes);

/// Returns the element at the position of `chunk`, or null.
const BackupChunk* find_chunk(const ChunkList& chunks, const BackupChunk& chunk);

}  // namespace fidelis
