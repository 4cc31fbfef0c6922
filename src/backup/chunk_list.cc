#include "backup/chunk_list.h"

#include <algorithm>

#include "base/byte_io.h"
#include "model/position_major_version.h"

namespace fidelis {

static_assert(sizeof(BackupChunk) == 64 && std::has_unique_object_representations_v<BackupChunk>);

BackupChunk BackupChunk::describe_slot(const proto::Slot& slot) {
  return {.site_group_index = slot.site_group_index(),
          .column_index =
              slot.kind() == proto::SLOT_KIND_SITE ? kSiteColumn : slot.sample_group_index(),
          .size_bytes = slot.primary().size_bytes(),
          .digest = Digest::parse_bytes(slot.primary().digest()),
          .cell_digest = Digest::parse_bytes(slot.cell_digest()),
          .secondary_size_bytes = slot.secondary().size_bytes(),
          .index_size_bytes = slot.primary().index_size_bytes(),
          .is_secondary_partial = slot.is_secondary_partial() ? 1U : 0U};
}

proto::Slot BackupChunk::make_slot() const {
  proto::Slot slot;
  slot.set_kind(is_site() ? proto::SLOT_KIND_SITE : proto::SLOT_KIND_TILE);
  slot.set_site_group_index(site_group_index);
  set_content({size_bytes, index_size_bytes, digest}, *slot.mutable_primary());
  if (is_site()) {
    *slot.mutable_secondary() = slot.primary();
    return slot;
  }
  slot.set_sample_group_index(column_index);
  slot.set_cell_digest(cell_digest.serialize_bytes());
  slot.set_is_secondary_partial(is_secondary_partial != 0);
  if (secondary_size_bytes != 0) reset_position_major_chunk(secondary_size_bytes, slot);
  return slot;
}

ByteSpan view_chunk_list(const ChunkList& chunks) {
  return {reinterpret_cast<const uint8_t*>(chunks.data()), chunks.size() * sizeof(BackupChunk)};
}

Result<ChunkList> parse_chunk_list(ByteSpan bytes) {
  ChunkList chunks(bytes.size() / sizeof(BackupChunk));
  ByteReader reader(bytes);
  for (BackupChunk& chunk : chunks) chunk = reader.read_fixed<BackupChunk>();
  if (!reader.get_remaining().empty() ||
      std::ranges::adjacent_find(chunks, std::greater_equal(), &BackupChunk::get_position) !=
          chunks.end()) {
    return make_error(ErrorCode::kCorruption, "invalid chunk list: size_bytes={}", bytes.size());
  }
  return chunks;
}

const BackupChunk* find_chunk(const ChunkList& chunks, const BackupChunk& chunk) {
  const auto found =
      std::ranges::lower_bound(chunks, chunk.get_position(), {}, &BackupChunk::get_position);
  return found != chunks.end() && found->get_position() == chunk.get_position() ? &*found : nullptr;
}

}  // namespace fidelis
