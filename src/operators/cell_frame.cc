#include "operators/cell_frame.h"

#include <algorithm>
#include <vector>

#include "base/byte_io.h"
#include "base/compression.h"

namespace fidelis {
namespace {

/// From this size on, a Huffman table of a plane's own saves more than it takes.
constexpr size_t kMinPartBytes = 512;
constexpr size_t kMaxContentBytes = size_t{1} << 32;

struct PlaneRow {
  /// The byte of the first sample in plane 0.
  uint8_t* cells;
  size_t cell_size;
};

/// Calls `visit_plane(plane_index, rows)` for each plane, with the rows that have a byte in it.
void visit_planes(const CellBlock& cells, uint32_t first_site, uint32_t site_count,
                  const auto& visit_plane) {
  std::vector<PlaneRow> rows;
  for (const FieldColumn& column : cells.columns) {
    rows.resize(site_count);
    for (uint32_t index = 0; index < site_count; ++index)
      rows[index] = {column.rows[first_site + index],
                     column.shapes[first_site + index].get_cell_size()};
    for (size_t plane = 0, min_cell_size = 0;; ++plane) {
      if (plane == min_cell_size) {
        std::erase_if(rows, [&](const PlaneRow& row) { return row.cell_size <= plane; });
        if (rows.empty()) break;
        min_cell_size = std::ranges::min(rows, {}, &PlaneRow::cell_size).cell_size;
      }
      visit_plane(plane, std::span<const PlaneRow>(rows));
    }
  }
}

/// Calls `copy_byte(cell_byte, plane_offset)` for each byte of a plane.
void visit_plane_bytes(size_t plane, std::span<const PlaneRow> rows, size_t sample_count,
                       auto copy_byte) {
  if (sample_count == 1) {
    for (size_t index = 0; index < rows.size(); ++index) copy_byte(rows[index].cells[plane], index);
    return;
  }
  size_t offset = 0;
  for (const auto [cells, cell_size] : rows) {
    for (size_t sample = 0; sample < sample_count; ++sample)
      copy_byte(cells[plane + (sample * cell_size)], offset++);
  }
}

/// Nearly all have one byte.
uint64_t read_short_varint(ByteReader& reader) {
  const ByteSpan bytes = reader.get_remaining();
  return !bytes.empty() && bytes[0] < 0x80 ? reader.read_fixed<uint8_t>() : reader.read_varint();
}

Result<Buffer> decompress_parts(ByteSpan frame) {
  std::vector<std::pair<ByteSpan, size_t>> parts;
  size_t size_bytes = 0;
  for (ByteReader reader(frame); !reader.get_remaining().empty();) {
    const ByteSpan part = reader.read_bytes(reader.read_varint());
    parts.emplace_back(part,
                       FIDELIS_TRY(read_zstd_content_size(part, kMaxContentBytes - size_bytes)));
    size_bytes += parts.back().second;
  }
  Buffer content = Buffer::allocate(size_bytes);
  MutableByteSpan remaining = content.get_span();
  for (const auto& [part, part_bytes] : parts) {
    FIDELIS_TRY(decompress_zstd_into(part, remaining.first(part_bytes)));
    remaining = remaining.subspan(part_bytes);
  }
  return content;
}

}  // namespace

Bytes encode_cell_frame(const CellBlock& cells, uint32_t first_site, uint32_t site_count) {
  Bytes frame;
  Bytes part;
  const auto flush_part = [&](size_t min_size_bytes) {
    if (part.size() < min_size_bytes) return;
    const Bytes compressed = compress_zstd(part, 1);
    append_varint(frame, compressed.size());
    append_bytes(frame, compressed);
    part.clear();
  };
  for (const uint16_t count : std::span(cells.allele_counts).subspan(first_site, site_count)) {
    append_varint(part, count);
  }
  for (const FieldColumn& column : cells.columns) {
    for (const FieldShape& shape : std::span(column.shapes).subspan(first_site, site_count)) {
      append_varint(part, (uint64_t{shape.value_count} << 3) | static_cast<uint8_t>(shape.type));
    }
  }
  visit_planes(cells, first_site, site_count, [&](size_t plane, std::span<const PlaneRow> rows) {
    const size_t offset = part.size();
    part.resize(offset + (rows.size() * cells.sample_count));
    visit_plane_bytes(
        plane, rows, cells.sample_count,
        [target = part.data() + offset](uint8_t byte, size_t index) { target[index] = byte; });
    flush_part(kMinPartBytes);
  });
  flush_part(1);
  return frame;
}

Result<CellBlock> decode_cell_frame(ByteSpan frame, uint32_t site_count, uint32_t sample_count,
                                    std::span<const FieldId> field_ids) {
  const Buffer content = FIDELIS_TRY(decompress_parts(frame));
  ByteReader reader(content.get_span());
  CellBlock cells{site_count, sample_count, std::vector<uint16_t>(site_count)};
  for (uint16_t& count : cells.allele_counts)
    count = static_cast<uint16_t>(read_short_varint(reader));
  // Floating-point, so that no shapes overflow it. It is exact up to kMaxContentBytes.
  double cell_bytes = 0;
  for (const FieldId field_id : field_ids) {
    cells.columns.push_back({field_id, std::vector<FieldShape>(site_count)});
    for (FieldShape& shape : cells.columns.back().shapes) {
      const uint64_t code = read_short_varint(reader);
      shape = {static_cast<ValueType>(code & 7), static_cast<uint32_t>(code >> 3)};
      cell_bytes += static_cast<double>(shape.get_cell_size());
    }
  }
  const ByteSpan planes = reader.get_remaining();
  if (reader.has_failed() || cell_bytes * sample_count != static_cast<double>(planes.size())) {
    return make_error(ErrorCode::kCorruption,
                      "a cell frame of size_bytes={} does not fit site_count={} sample_count={}",
                      content.size(), site_count, sample_count);
  }
  cells.allocate_rows();
  visit_planes(cells, 0, site_count, [&](size_t plane, std::span<const PlaneRow> rows) {
    visit_plane_bytes(plane, rows, sample_count,
                      [source = reader.read_bytes(rows.size() * sample_count).data()](
                          uint8_t& byte, size_t index) { byte = source[index]; });
  });
  return cells;
}

}  // namespace fidelis
