#include "codec/chunk/chunk_writer.h"

#include <numeric>

#include "codec/chunk/block_encoder.h"
#include "codec/chunk/chunk_index.h"

namespace fidelis::codec {
namespace {

uint64_t sum_sizes(std::span<const ByteSpan> streams) {
  uint64_t size_bytes = 0;
  for (const ByteSpan stream : streams) size_bytes += stream.size();
  return size_bytes;
}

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
    : header_(std::move(header)),
      extents_(header_.get_extent_count()),
      cell_writers_(header_.get_group_count()) {}

void ChunkWriter::add_cells(const CellBlock& cells) {
  const bool is_sample_major = header_.is_sample_major();
  const FieldStreams<BitWriter> streams{is_sample_major ? &site_writer_ : cell_writers_.data(),
                                        cell_writers_,
                                        is_sample_major ? header_.unit_sample_count : 0};
  visit_field_encoders(
      header_, cells, 0, cells.site_count, [&](size_t field, const FieldEncoder& encode) {
        PlaneEncoder encoder(Grid(header_.sample_count), header_.needs_minimal_site_columns(),
                             header_.fields[field].model, streams);
        encode(encoder);
        if (is_sample_major) add_stream(field, site_writer_);
        for (uint32_t group = 0; group < cell_writers_.size(); ++group) {
          add_stream(header_.get_cell_extent(group, field), cell_writers_[group]);
        }
      });
}

ChunkWriter ChunkWriter::join_writers(std::vector<ChunkWriter> writers) {
  ChunkWriter joined = std::move(writers[0]);
  for (const ChunkWriter& writer : std::span(writers).subspan(1)) {
    joined.slabs_.insert(joined.slabs_.end(), writer.slabs_.begin(), writer.slabs_.end());
    for (size_t index = 0; index < joined.extents_.size(); ++index) {
      std::ranges::copy(writer.extents_[index], std::back_inserter(joined.extents_[index]));
    }
  }
  return joined;
}

void ChunkWriter::add_stream(size_t extent, BitWriter& writer) {
  constexpr size_t kMinSlabSize = size_t{64} << 10;
  constexpr size_t kMaxSlabSize = (size_t{8} << 20) - Buffer::kPaddingBytes;
  const ByteSpan stream = writer.get_bytes();
  if (stream.size() > unused_slab_bytes_.size()) {
    const size_t size_bytes =
        slabs_.empty() ? kMinSlabSize : std::min(slabs_.back().size() * 4, kMaxSlabSize);
    unused_slab_bytes_ =
        slabs_.emplace_back(Buffer::allocate(std::max(size_bytes, stream.size()))).get_span();
  }
  std::ranges::copy(stream, unused_slab_bytes_.begin());
  extents_[extent].push_back(unused_slab_bytes_.first(stream.size()));
  unused_slab_bytes_ = unused_slab_bytes_.subspan(stream.size());
  writer.clear_bits();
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

template <typename Visitor>
void ChunkWriter::visit_records(size_t extent, Visitor visit) const {
  const std::span<const ByteSpan> streams = extents_[extent];
  const size_t block_stream_count = header_.get_block_stream_count(extent);
  FIDELIS_CHECK(streams.size() == header_.get_block_count() * block_stream_count);
  const size_t record_stream_count = header_.get_record_block_count(extent) * block_stream_count;
  for (size_t first = 0; first < streams.size(); first += record_stream_count)
    visit(streams.subspan(first, std::min(record_stream_count, streams.size() - first)));
}

void ChunkWriter::frame_records(size_t end_extent, const std::function<void(ByteSpan)>& write) {
  Bytes record;
  for (; framed_extent_count_ < end_extent; ++framed_extent_count_) {
    visit_records(framed_extent_count_, [&](std::span<const ByteSpan> streams) {
      record.clear();
      ChunkIndex::append_record(header_, framed_record_count_++, streams, record);
      write(record);
    });
  }
}

Result<ChunkWriter::FramedIndex> ChunkWriter::build_index() {
  choose_record_sizes();
  std::vector<uint64_t> record_sizes;
  std::vector<uint64_t> extent_sizes(extents_.size());
  for (size_t extent = 0; extent < extents_.size(); ++extent) {
    visit_records(extent, [&](std::span<const ByteSpan> streams) {
      extent_sizes[extent] +=
          record_sizes.emplace_back(ChunkIndex::compute_record_size(header_, streams));
    });
  }
  if (!record_sizes.empty() && std::ranges::max(record_sizes) > INT32_MAX) {
    return make_error(ErrorCode::kResourceExhausted,
                      "tile record is too large: size_bytes={} max={}",
                      std::ranges::max(record_sizes), INT32_MAX);
  }
  header_.index_extent_count = choose_index_extent_count(header_, extent_sizes);
  Bytes index = ChunkIndex::build_prefix(header_, record_sizes);
  const uint64_t chunk_size = index.size() + std::reduce(extent_sizes.begin(), extent_sizes.end());
  frame_records(header_.index_extent_count, [&](ByteSpan record) { append_bytes(index, record); });
  if (index.size() > INT32_MAX) {
    return make_error(ErrorCode::kResourceExhausted,
                      "tile index is too large: index_size_bytes={} max={}", index.size(),
                      INT32_MAX);
  }
  ChunkIndex::seal_index(index);
  return FramedIndex{std::move(index), chunk_size};
}

void ChunkWriter::write_chunk(const FramedIndex& index,
                              const std::function<void(ByteSpan)>& write) {
  write(index.bytes);
  frame_records(extents_.size(), write);
  extents_.clear();
  slabs_.clear();
}

Result<EncodedChunk> ChunkWriter::finish_chunk() {
  const FramedIndex index = FIDELIS_TRY(build_index());
  const Buffer chunk = Buffer::allocate(index.chunk_size_bytes);
  uint8_t* end = chunk.data();
  write_chunk(index, [&](ByteSpan bytes) { end = std::ranges::copy(bytes, end).out; });
  FIDELIS_CHECK(end == chunk.data() + chunk.size());
  return EncodedChunk{chunk, static_cast<uint32_t>(index.bytes.size())};
}

Result<ChunkSummary> ChunkWriter::summarize_chunk() {
  const FramedIndex index = FIDELIS_TRY(build_index());
  DigestBuilder digest;
  write_chunk(index, [&](ByteSpan bytes) { digest.add_bytes(bytes); });
  return ChunkSummary{index.chunk_size_bytes, static_cast<uint32_t>(index.bytes.size()),
                      digest.get_digest()};
}

void ModelFitter::add_cells(const CellBlock& cells, uint32_t site_count) {
  visit_field_encoders(
      header_, cells, 0, site_count, [&](size_t field, const FieldEncoder& encode) {
        PlaneCounter counter(Grid(header_.sample_count), header_.needs_minimal_site_columns(),
                             histograms_[field]);
        encode(counter);
      });
}

void ModelFitter::fit_models(FitEffort effort) {
  for (size_t field = 0; field < histograms_.size(); ++field) {
    header_.fields[field].model = histograms_[field].fit_model(effort);
  }
}

}  // namespace fidelis::codec
