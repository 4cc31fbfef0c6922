#include "codec/chunk/chunk_index.h"

#include <numeric>

#include "base/digest.h"
#include "codec/tile_encoder.h"

namespace fidelis::codec {
namespace {

constexpr uint32_t kMagic = 0x4c495446;  // "FTIL"
constexpr size_t kChecksumOffset = 5;
constexpr size_t kIndexSizeOffset = 9;
constexpr size_t kPreambleSize = 13;

/// A checkpoint locates every kCheckpointInterval-th record after the first: its offset from the
/// first record in 6 bytes, and the offset of its size in 4.
constexpr uint64_t kCheckpointInterval = 64;
constexpr size_t kCheckpointSize = 10;
constexpr uint64_t kOffsetMask = get_low_mask(48);

/// It depends on the version, so that damage cannot turn one into the other.
uint32_t compute_index_checksum(ByteSpan index) {
  return compute_crc32c(index.subspan(kIndexSizeOffset), index[sizeof(kMagic)] - 1);
}

/// A sample-major record ends with a checksum, because a range that was decoded from parity has no
/// other. That of a short record has 16 bits.
size_t get_record_checksum_size(size_t payload_size) { return payload_size < 128 ? 2 : 4; }

bool has_record_checksum(const ChunkHeader& header, size_t payload_size) {
  return header.is_sample_major() && payload_size != 0;
}

Result<ByteSpan> remove_record_checksum(uint64_t record, ByteSpan bytes) {
  const size_t checksum_size = std::min(get_record_checksum_size(bytes.size() - 2), bytes.size());
  const ByteSpan payload = bytes.first(bytes.size() - checksum_size);
  const uint32_t checksum = compute_crc32c(payload, record);
  if (payload.empty() || std::memcmp(&checksum, &bytes[payload.size()], checksum_size) != 0) {
    return make_error(ErrorCode::kCorruption,
                      "tile record checksum mismatch: record={} size_bytes={}", record,
                      bytes.size());
  }
  return payload;
}

/// A record has the sizes of all streams but the last, and then the streams.
[[gnu::flatten]] std::optional<ByteSpan> find_stream(ByteSpan payload, uint32_t index,
                                                     uint32_t stream_count) {
  ByteReader reader(payload);
  uint64_t offset = 0;
  uint64_t size = 0;
  for (uint32_t stream = 0; stream + 1 < stream_count; ++stream) {
    const uint64_t stream_size = reader.read_varint() & kOffsetMask;
    offset += stream < index ? stream_size : 0;
    size += stream == index ? stream_size : 0;
  }
  if (reader.has_failed() || offset + size > reader.get_remaining().size()) return std::nullopt;
  return reader.get_remaining().subspan(offset,
                                        index + 1 < stream_count ? size : std::dynamic_extent);
}

Status check_preamble(ByteSpan index) {
  if (index.size() < kPreambleSize || load_unaligned<uint32_t>(index.data()) != kMagic) {
    return make_error(ErrorCode::kCorruption, "not a tile chunk: index_size_bytes={}",
                      index.size());
  }
  if (const uint8_t version = index[sizeof(kMagic)];
      version == 0 || version > kLatestPositionMajorFormat) {
    return make_error(
        version > kLatestPositionMajorFormat ? ErrorCode::kUnsupported : ErrorCode::kCorruption,
        "unknown tile chunk format: version={} supported_version={}", version,
        kLatestPositionMajorFormat);
  }
  if (const auto size = load_unaligned<uint32_t>(&index[kIndexSizeOffset]); size != index.size()) {
    return make_error(ErrorCode::kCorruption, "wrong tile index size: expected={} actual={}", size,
                      index.size());
  }
  const auto expected = load_unaligned<uint32_t>(&index[kChecksumOffset]);
  if (const uint32_t actual = compute_index_checksum(index); actual != expected) {
    return make_error(ErrorCode::kCorruption,
                      "tile index checksum mismatch: expected={:#x} actual={:#x}", expected,
                      actual);
  }
  return {};
}

}  // namespace

Result<ChunkIndex> ChunkIndex::parse_index(Buffer bytes) {
  FIDELIS_TRY(check_preamble(bytes.get_span()));
  ByteReader reader(bytes.get_span().subspan(kPreambleSize));
  ChunkIndex index;
  index.header_ = FIDELIS_TRY(ChunkHeader::parse_header(reader));
  index.header_.format_version = bytes.data()[sizeof(kMagic)];
  if (index.header_.is_sample_major() && index.header_.format_version != 1) {
    return make_error(ErrorCode::kUnsupported, "unknown sample-major chunk format: version={}",
                      index.header_.format_version);
  }
  index.number_records();
  const uint64_t record_count = index.get_first_record(index.header_.get_extent_count());
  index.record_sizes_ = reader.read_bytes(reader.read_varint());
  index.checkpoints_ = reader.read_bytes(record_count / kCheckpointInterval * kCheckpointSize);
  if (reader.has_failed() || record_count > index.record_sizes_.size()) {
    return make_error(ErrorCode::kCorruption,
                      "truncated tile index: record_count={} index_size_bytes={}", record_count,
                      bytes.size());
  }
  index.first_record_offset_ = bytes.size() - reader.get_remaining().size();
  index.bytes_ = std::move(bytes);
  return index;
}

Result<ChunkIndex> ChunkIndex::load_index(const ByteSource& chunk) {
  return parse_index(FIDELIS_TRY(chunk.load_range({0, get_index_size(chunk)})));
}

size_t ChunkIndex::get_index_size(const ByteSource& chunk) {
  const Result<Buffer> preamble = chunk.load_range({0, kPreambleSize});
  const size_t size = preamble ? load_unaligned<uint32_t>(preamble->data() + kIndexSizeOffset) : 0;
  return size >= kPreambleSize && size <= chunk.get_size() ? size : 0;
}

Bytes ChunkIndex::build_prefix(const ChunkHeader& header, std::span<const uint64_t> record_sizes) {
  Bytes sizes;
  Bytes checkpoints;
  uint64_t offset = 0;
  for (size_t record = 0; record < record_sizes.size(); ++record) {
    append_varint(sizes, record_sizes[record]);
    offset += record_sizes[record];
    if ((record + 1) % kCheckpointInterval != 0) continue;
    append_fixed<uint32_t>(checkpoints, offset);
    append_fixed<uint16_t>(checkpoints, offset >> 32);
    append_fixed<uint32_t>(checkpoints, sizes.size());
  }
  Bytes prefix;
  append_fixed(prefix, kMagic);
  append_fixed(prefix, header.format_version);
  prefix.resize(kPreambleSize);
  header.append_header(prefix);
  append_varint(prefix, sizes.size());
  append_bytes(prefix, sizes);
  append_bytes(prefix, checkpoints);
  return prefix;
}

void ChunkIndex::seal_index(MutableByteSpan index) {
  store_unaligned<uint32_t>(&index[kIndexSizeOffset], index.size());
  store_unaligned(&index[kChecksumOffset], compute_index_checksum(index));
}

uint64_t ChunkIndex::compute_record_size(const ChunkHeader& header,
                                         std::span<const uint64_t> stream_sizes) {
  uint64_t payload_size = stream_sizes.back();
  for (const uint64_t size : stream_sizes.first(stream_sizes.size() - 1))
    payload_size += (std::bit_width(size | 1) + 6) / 7 + size;
  return payload_size +
         (has_record_checksum(header, payload_size) ? get_record_checksum_size(payload_size) : 0);
}

void ChunkIndex::append_record(const ChunkHeader& header, uint64_t record,
                               std::span<const ByteSpan> streams, Bytes& output) {
  const size_t start = output.size();
  for (const ByteSpan stream : streams.first(streams.size() - 1))
    append_varint(output, stream.size());
  for (const ByteSpan stream : streams) append_bytes(output, stream);
  const size_t payload_size = output.size() - start;
  if (!has_record_checksum(header, payload_size)) return;
  const uint32_t checksum = compute_crc32c(ByteSpan(output).last(payload_size), record);
  append_bytes(output, {reinterpret_cast<const uint8_t*>(&checksum),
                        get_record_checksum_size(payload_size)});
}

void ChunkIndex::number_records() {
  first_records_ = {0};
  for (size_t extent = 0; extent < header_.fields.size() * 2; ++extent) {
    const uint32_t block_count = header_.get_record_block_count(extent);
    const uint32_t record_count = (header_.get_block_count() + block_count - 1) / block_count;
    first_records_.push_back(first_records_.back() +
                             (header_.get_block_stream_count(extent) != 0 ? record_count : 0));
  }
}

uint64_t ChunkIndex::get_first_record(size_t extent) const {
  const size_t field_count = header_.fields.size();
  if (extent < field_count) return first_records_[extent];
  const uint64_t group_record_count = first_records_.back() - first_records_[field_count];
  return (extent / field_count - 1) * group_record_count +
         first_records_[field_count + extent % field_count];
}

uint64_t ChunkIndex::seek_record(uint64_t record, ByteReader& sizes) const {
  uint64_t offset = 0;
  size_t size_offset = 0;
  if (record >= kCheckpointInterval) {
    const uint8_t* checkpoint = &checkpoints_[(record / kCheckpointInterval - 1) * kCheckpointSize];
    offset = load_unaligned<uint64_t>(checkpoint) & kOffsetMask;
    size_offset = std::min<size_t>(load_unaligned<uint32_t>(checkpoint + 6), record_sizes_.size());
  }
  sizes = ByteReader(record_sizes_.subspan(size_offset));
  for (uint64_t count = record % kCheckpointInterval; count > 0; --count) {
    offset += sizes.read_varint();
  }
  return first_record_offset_ + (offset & kOffsetMask);
}

[[gnu::flatten]] ByteRange ChunkIndex::locate_records(uint64_t first_record, uint64_t count) const {
  ByteReader sizes({});
  const uint64_t offset = seek_record(first_record, sizes);
  if (count == 1) return {offset, sizes.read_varint() & kOffsetMask};
  return {offset, std::max(offset, seek_record(first_record + count, sizes)) - offset};
}

ByteRange ChunkIndex::locate_blocks(size_t extent, uint32_t first_block,
                                    uint32_t block_count) const {
  const uint32_t record_block_count = header_.get_record_block_count(extent);
  const uint32_t first = first_block / record_block_count;
  return locate_records(get_first_record(extent) + first,
                        (first_block + block_count - 1) / record_block_count - first + 1);
}

Result<ChunkIndex::Record> ChunkIndex::open_record(size_t extent, uint32_t block,
                                                   const ChunkFragments& fragments) const {
  const uint32_t record_block_count = header_.get_record_block_count(extent);
  const uint64_t record = get_first_record(extent) + block / record_block_count;
  const ByteRange range = locate_records(record, 1);
  if (range.size == 0) return Record{record, {bytes_.data(), 0}};
  const uint8_t* address =
      range.get_end() <= bytes_.size() ? bytes_.data() + range.offset : fragments.find_range(range);
  if (address == nullptr || range.size > INT32_MAX) {
    return make_error(ErrorCode::kCorruption,
                      "tile record is outside the bytes read: record={} offset={} size_bytes={}",
                      record, range.offset, range.size);
  }
  ByteSpan payload(address, range.size);
  if (header_.is_sample_major()) payload = FIDELIS_TRY(remove_record_checksum(record, payload));
  const uint32_t index = block % record_block_count;
  const uint32_t block_count =
      std::min(record_block_count, header_.get_block_count() - (block - index));
  const uint32_t block_stream_count = header_.get_block_stream_count(extent);
  return Record{record, payload, index * block_stream_count, block_count * block_stream_count};
}

Status ChunkIndex::verify_range(ByteRange range, const ChunkFragments& fragments) const {
  const uint64_t record_count = get_first_record(header_.get_extent_count());
  if (!header_.is_sample_major() || record_count == 0) return {};
  uint64_t record = 0;
  for (uint64_t end = record_count; record < end;) {
    const uint64_t middle = std::midpoint(record, end);
    if (locate_records(middle, 1).offset < range.offset) {
      record = middle + 1;
    } else {
      end = middle;
    }
  }
  if (record == record_count) return {};
  ByteReader sizes({});
  for (uint64_t offset = seek_record(record, sizes); record < record_count; ++record) {
    const ByteRange stored{offset, sizes.read_varint() & kOffsetMask};
    offset = stored.get_end();
    if (offset > range.get_end()) break;
    const uint8_t* const address = stored.size == 0 ? nullptr : fragments.find_range(stored);
    if (address != nullptr) FIDELIS_TRY(remove_record_checksum(record, {address, stored.size}));
  }
  return {};
}

Result<BitReader> ChunkIndex::Record::open_stream(uint32_t stream_index) const {
  if (payload.empty()) return BitReader(payload);
  const std::optional<ByteSpan> stream =
      find_stream(payload, first_stream + stream_index, stream_count);
  if (!stream)
    return make_error(ErrorCode::kCorruption, "invalid stream sizes in tile record={}", number);
  // The decoder prefetches only what follows these bytes.
  for (size_t offset = 0; offset < std::min(stream->size(), kPrefetchDistanceBytes); offset += 64)
    __builtin_prefetch(stream->data() + offset);
  return BitReader(*stream);
}

Result<BitReader> ChunkIndex::open_stream(size_t extent, uint32_t block, uint32_t stream_index,
                                          const ChunkFragments& fragments) const {
  return FIDELIS_TRY(open_record(extent, block, fragments)).open_stream(stream_index);
}

}  // namespace fidelis::codec
