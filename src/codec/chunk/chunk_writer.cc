#include "codec/chunk/chunk_writer.h"

#include <numeric>

#include "codec/chunk/chunk_index.h"
#include "codec/spill_store.h"

namespace fidelis::codec {
namespace {

// Clients cache the index, and it saves a seek. Every read needs the first field's site columns;
// the others join them while they are short.
uint32_t choose_index_extent_count(const ChunkHeader& header,
                                   std::span<const uint64_t> extent_sizes) {
  if (!header.is_sample_major()) return 0;
  uint64_t size_bytes = 0;
  uint32_t count = 1;
  for (; count < header.fields.size(); ++count) {
    size_bytes += extent_sizes[count];
    if (size_bytes > 4096 + header.site_count / 32) break;
  }
  return count;
}

}  // namespace

ChunkWriter::ChunkWriter(ChunkHeader header)
    : header_(std::move(header)), extents_(header_.get_extent_count()) {
  header_.site_count = 0;
  for (ChunkField& field : header_.fields) field.max_cell_size = 0;
}

Status ChunkWriter::add_segment(ByteSource segment) {
  const SegmentTable table = FIDELIS_TRY(SegmentTable::load_table(segment));
  const auto make_mismatch_error = [&] {
    return make_error(ErrorCode::kCorruption,
                      "segment does not fit its chunk: segment_index={} site_count={}",
                      segments_.size(), table.site_count);
  };
  if (header_.site_count % kSegmentSiteCount != 0 || table.site_count > kSegmentSiteCount ||
      table.site_count > INT32_MAX - header_.site_count ||
      table.max_cell_sizes.size() != header_.fields.size()) {
    return make_mismatch_error();
  }
  uint64_t offset = 0;
  for (const auto& [extent, size_bytes, checksum] : table.streams) {
    if (extent >= extents_.size()) return make_mismatch_error();
    extents_[extent].push_back(
        {static_cast<uint32_t>(segments_.size()), checksum, {offset, size_bytes}});
    offset += size_bytes;
  }
  header_.site_count += table.site_count;
  if (!has_expected_stream_counts()) return make_mismatch_error();
  for (size_t index = 0; index < header_.fields.size(); ++index) {
    uint32_t& max_cell_size = header_.fields[index].max_cell_size;
    max_cell_size = std::max(max_cell_size, table.max_cell_sizes[index]);
  }
  cell_digest_.add_digest({table.cell_digest, table.site_count});
  segments_.push_back(std::move(segment));
  return {};
}

bool ChunkWriter::has_expected_stream_counts() const {
  for (size_t extent = 0; extent < extents_.size(); ++extent) {
    const size_t count = size_t{header_.get_block_count()} * header_.get_block_stream_count(extent);
    if (extents_[extent].size() != count) return false;
  }
  return true;
}

uint64_t ChunkWriter::sum_sizes(const Extent& streams) {
  uint64_t size_bytes = 0;
  for (const Stream& stream : streams) size_bytes += stream.range.size;
  return size_bytes;
}

uint64_t ChunkWriter::get_position_field_bytes() const {
  uint64_t size_bytes = 0;
  for (size_t field = 0; field < header_.fields.size(); ++field) {
    if (!header_.fields[field].is_position_major) continue;
    for (uint32_t group = 0; group < header_.get_group_count(); ++group) {
      const size_t extent = header_.get_cell_extent(group, field);
      const size_t step = header_.get_block_stream_count(extent);
      for (size_t index = header_.get_cell_stream(field); index < extents_[extent].size();
           index += step) {
        size_bytes += extents_[extent][index].range.size;
      }
    }
  }
  return size_bytes;
}

// Reads are in pages, so locating less than one or two would only enlarge the index.
void ChunkWriter::choose_record_sizes() {
  // A region scan of a sample-major chunk reads at least a record for each sample.
  const uint64_t record_size_bytes = header_.is_sample_major() ? 4096 : 8192;
  const auto choose_block_count = [&](uint64_t size_bytes, uint64_t extent_count) {
    const uint64_t block_count =
        record_size_bytes * extent_count * header_.get_block_count() / (size_bytes + 1);
    return static_cast<uint32_t>(std::clamp<uint64_t>(block_count, 1, kMaxRecordBlockCount));
  };
  for (size_t index = 0; index < header_.fields.size(); ++index) {
    uint64_t cell_size_bytes = 0;
    for (uint32_t group = 0; group < header_.get_group_count(); ++group) {
      cell_size_bytes += sum_sizes(extents_[header_.get_cell_extent(group, index)]);
    }
    header_.fields[index].site_record_block_count =
        choose_block_count(sum_sizes(extents_[index]), 1);
    header_.fields[index].cell_record_block_count =
        choose_block_count(cell_size_bytes, header_.get_group_count());
  }
}

std::vector<std::span<const ChunkWriter::Stream>> ChunkWriter::list_records(size_t extent) const {
  const std::span<const Stream> streams = extents_[extent];
  const size_t record_stream_count =
      size_t{header_.get_record_block_count(extent)} * header_.get_block_stream_count(extent);
  std::vector<std::span<const Stream>> records;
  for (size_t first = 0; first < streams.size(); first += record_stream_count)
    records.push_back(
        streams.subspan(first, std::min(record_stream_count, streams.size() - first)));
  return records;
}

Status ChunkWriter::frame_records(size_t end_extent, const ByteSink& write) {
  Bytes record;
  std::vector<Buffer> owners;
  std::vector<ByteSpan> streams;
  for (; framed_extent_count_ < end_extent; ++framed_extent_count_) {
    for (const std::span<const Stream> locations : list_records(framed_extent_count_)) {
      owners.clear();
      streams.clear();
      for (const auto& [segment_index, checksum, range] : locations) {
        owners.push_back(FIDELIS_TRY(segments_[segment_index].load_range(range)));
        FIDELIS_TRY(check_spilled_bytes(owners.back(), checksum));
        streams.emplace_back(owners.back().get_span());
      }
      record.clear();
      ChunkIndex::append_record(header_, framed_record_count_++, streams, record);
      FIDELIS_TRY(write(record));
    }
  }
  return {};
}

Result<ChunkWriter::FramedIndex> ChunkWriter::build_index() {
  choose_record_sizes();
  std::vector<uint64_t> record_sizes;
  std::vector<uint64_t> extent_sizes(extents_.size());
  std::vector<uint64_t> stream_sizes;
  for (size_t extent = 0; extent < extents_.size(); ++extent) {
    for (const std::span<const Stream> streams : list_records(extent)) {
      stream_sizes.clear();
      for (const Stream& stream : streams) stream_sizes.push_back(stream.range.size);
      extent_sizes[extent] +=
          record_sizes.emplace_back(ChunkIndex::compute_record_size(header_, stream_sizes));
    }
  }
  if (!record_sizes.empty() && std::ranges::max(record_sizes) > INT32_MAX) {
    return make_error(ErrorCode::kResourceExhausted,
                      "tile record is too large: size_bytes={} max={}",
                      std::ranges::max(record_sizes), INT32_MAX);
  }
  header_.index_extent_count = choose_index_extent_count(header_, extent_sizes);
  Bytes index = ChunkIndex::build_prefix(header_, record_sizes);
  const uint64_t chunk_size = index.size() + std::reduce(extent_sizes.begin(), extent_sizes.end());
  FIDELIS_TRY(frame_records(header_.index_extent_count, [&](ByteSpan record) {
    append_bytes(index, record);
    return Status();
  }));
  if (index.size() > INT32_MAX) {
    return make_error(ErrorCode::kResourceExhausted,
                      "tile index is too large: index_size_bytes={} max={}", index.size(),
                      INT32_MAX);
  }
  ChunkIndex::seal_index(index);
  return FramedIndex{std::move(index), chunk_size};
}

Result<EncodedChunk> ChunkWriter::finish_chunk(const ByteStorage& storage) && {
  const FramedIndex index = FIDELIS_TRY(build_index());
  DigestBuilder digest;
  ByteSource bytes =
      FIDELIS_TRY(storage(index.chunk_size_bytes, [&](const ByteSink& write) -> Status {
        const ByteSink digest_and_write = [&](ByteSpan part) {
          digest.add_bytes(part);
          return write(part);
        };
        FIDELIS_TRY(digest_and_write(index.bytes));
        return frame_records(extents_.size(), digest_and_write);
      }));
  segments_.clear();
  return EncodedChunk{
      std::move(bytes),
      {index.chunk_size_bytes, static_cast<uint32_t>(index.bytes.size()), digest.get_digest()}};
}

}  // namespace fidelis::codec
