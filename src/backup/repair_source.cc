#include "backup/repair_source.h"

#include <algorithm>
#include <ranges>

#include "backup/snapshot_merge.h"
#include "codec/tile_encoder.h"

namespace fidelis {

Result<RepairSource> RepairSource::load_source(const BackupDirectory& directory,
                                               const proto::BackupSnapshot& snapshot,
                                               const proto::BackupBatch& stored) {
  const proto::BackupBatch* saved = find_batch(snapshot, stored.batch_id());
  if (saved == nullptr || !saved->has_files())
    return make_error(ErrorCode::kNotFound, "the backup lacks that batch");
  RepairSource source(directory, *saved, stored);
  source.manifest_ = FIDELIS_TRY(directory.load_manifest(*saved));
  source.chunks_ = FIDELIS_TRY(directory.load_chunk_list(*saved));
  return source;
}

std::vector<uint32_t> RepairSource::list_erased_samples(const BackupChunk& chunk,
                                                        uint32_t erased_sample_count) const {
  const auto& starts = manifest_.sample_group_starts();
  const uint32_t start = starts.at(static_cast<int>(chunk.column_index));
  const uint32_t end = starts.at(static_cast<int>(chunk.column_index + 1));
  std::vector<uint32_t> indexes;
  for (const uint32_t index :
       stored_.record().withdrawn_sample_indexes() | std::views::take(erased_sample_count)) {
    if (index >= start && index < end) indexes.push_back(index - start);
  }
  std::ranges::sort(indexes);
  return indexes;
}

Result<RestoredChunk> RepairSource::select_chunk(const proto::Slot& slot,
                                                 uint32_t erased_sample_count) const {
  const auto expected = BackupChunk::describe_slot(slot);
  const BackupChunk* chunk = find_chunk(chunks_, expected);
  if (chunk == nullptr) return make_error(ErrorCode::kNotFound, "the backup lacks that chunk");
  const BackupFile file = directory_.get_chunk_file(saved_.batch_id(), *chunk);
  FIDELIS_TRY(file.check_size());
  // Unless it is another version of a site chunk, it has every erasure of its stripe.
  RestoredChunk restored{*chunk, {UINT32_MAX, UINT32_MAX}, [file] { return file.load_content(); }};
  const std::vector<uint32_t> indexes = chunk->is_site() || chunk->digest == expected.digest
                                            ? std::vector<uint32_t>()
                                            : list_erased_samples(*chunk, erased_sample_count);
  if (!indexes.empty()) {
    const auto erase_tile = [file, cell_digest = chunk->cell_digest,
                             indexes]() -> Result<EncodedTile> {
      return erase_samples(ByteSource(FIDELIS_TRY(file.load_content())), cell_digest, indexes);
    };
    const EncodedTile tile = FIDELIS_TRY(erase_tile());
    restored.chunk.size_bytes = tile.sample_major.size_bytes;
    restored.chunk.index_size_bytes = tile.sample_major.index_size_bytes;
    restored.chunk.digest = tile.sample_major.digest;
    restored.chunk.cell_digest = tile.cell_digest;
    restored.load_content = [erase_tile]() -> Result<Buffer> {
      return FIDELIS_TRY(erase_tile()).sample_major_chunk.load_all();
    };
  }
  if (restored.chunk.digest == expected.digest) return restored;
  if (lacks_erasure(saved_, stored_)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the backup's version has a withdrawal that the cluster has lost; repeat "
                      "that withdrawal first");
  }
  if (chunk->is_site())
    restored.erasure_counts = ErasureCounts::describe_marked_files(rebase_files(saved_, stored_));
  return restored;
}

}  // namespace fidelis
