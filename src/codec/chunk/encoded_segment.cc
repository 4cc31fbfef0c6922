#include "codec/chunk/encoded_segment.h"

#include "base/byte_io.h"
#include "codec/spill_store.h"

namespace fidelis::codec {

void SegmentTable::append_table(Bytes& segment) const {
  const size_t start = segment.size();
  append_fixed(segment, site_count);
  append_fixed(segment, cell_digest);
  append_fixed<uint16_t>(segment, max_cell_sizes.size());
  for (const uint32_t size_bytes : max_cell_sizes) append_fixed(segment, size_bytes);
  for (const SegmentStream& stream : streams) {
    append_varint(segment, stream.extent);
    append_varint(segment, stream.size_bytes);
    if (stream.size_bytes != 0) append_fixed(segment, stream.checksum);
  }
  append_fixed(segment, compute_crc32c(ByteSpan(segment).subspan(start)));
  append_fixed<uint32_t>(segment, segment.size() - start);
}

size_t SegmentTable::get_table_size(ByteSpan segment) {
  return load_unaligned<uint32_t>(segment.last(sizeof(uint32_t)).data()) + sizeof(uint32_t);
}

Result<SegmentTable> SegmentTable::load_table(const ByteSource& segment) {
  const uint64_t table_end = segment.get_size() - sizeof(uint32_t);
  const auto table_size = load_unaligned<uint32_t>(
      FIDELIS_TRY(segment.load_range({table_end, sizeof(uint32_t)})).data());
  const Buffer bytes = FIDELIS_TRY(segment.load_range({table_end - table_size, table_size}));
  const ByteSpan content =
      bytes.get_span().first(bytes.size() - std::min(bytes.size(), sizeof(uint32_t)));
  FIDELIS_TRY(check_spilled_bytes(
      content, ByteReader(bytes.get_span().subspan(content.size())).read_fixed<uint32_t>()));
  ByteReader reader(content);
  SegmentTable table{reader.read_fixed<uint32_t>(), reader.read_fixed<Digest>()};
  table.max_cell_sizes.resize(reader.read_fixed<uint16_t>());
  for (uint32_t& size_bytes : table.max_cell_sizes) size_bytes = reader.read_fixed<uint32_t>();
  uint64_t stream_size_bytes = 0;
  while (!reader.get_remaining().empty()) {
    SegmentStream stream{reader.read_varint(), reader.read_varint()};
    if (stream.size_bytes != 0) stream.checksum = reader.read_fixed<uint32_t>();
    table.streams.push_back(stream);
    stream_size_bytes += stream.size_bytes;
  }
  if (!reader.has_failed() && stream_size_bytes == table_end - table_size) return table;
  return make_error(ErrorCode::kCorruption, "invalid table of an encoded segment: size_bytes={}",
                    segment.get_size());
}

}  // namespace fidelis::codec
