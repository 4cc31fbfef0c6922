#include "operators/cell_frame.h"

#include <numeric>
#include <vector>

#include "base/byte_io.h"
#include "base/compression.h"

namespace fidelis {
namespace {

/// From this size on, a Huffman table of a plane's own saves more than it takes.
constexpr size_t kMinPartBytes = 512;
constexpr size_t kMaxContentBytes = size_t{1} << 32;

/// Calls `visit_row(first_byte, stride)` for each row of each plane, and `end_plane()` after each
/// plane.
void visit_planes(const CellBlock& cells, uint32_t first_site, uint32_t site_count,
                  const auto& visit_row, const auto& end_plane) {
  std::vector<uint32_t> sites;
  for (const FieldColumn& column : cells.columns) {
    sites.resize(site_count);
    std::iota(sites.begin(), sites.end(), first_site);
    for (size_t plane = 0;; ++plane) {
      std::erase_if(sites,
                    [&](uint32_t site) { return column.shapes[site].get_cell_size() <= plane; });
      if (sites.empty()) break;
      for (const uint32_t site : sites) {
        visit_row(column.rows[site] + plane, column.shapes[site].get_cell_size());
      }
      end_plane();
    }
  }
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
  const auto append_row = [&](const uint8_t* source, size_t stride) {
    const size_t sample_count = cells.sample_count;
    part.resize(part.size() + sample_count);
    uint8_t* const target = part.data() + part.size() - sample_count;
    for (size_t sample = 0; sample < sample_count; ++sample)
      target[sample] = source[sample * stride];
  };
  visit_planes(cells, first_site, site_count, append_row, [&] { flush_part(kMinPartBytes); });
  flush_part(1);
  return frame;
}

Result<CellBlock> decode_cell_frame(ByteSpan frame, uint32_t site_count, uint32_t sample_count,
                                    std::span<const FieldId> field_ids) {
  const Buffer content = FIDELIS_TRY(decompress_parts(frame));
  ByteReader reader(content.get_span());
  CellBlock cells{site_count, sample_count, std::vector<uint16_t>(site_count)};
  for (uint16_t& count : cells.allele_counts) count = static_cast<uint16_t>(reader.read_varint());
  // Floating-point, so that no shapes overflow it. It is exact up to kMaxContentBytes.
  double cell_bytes = 0;
  for (const FieldId field_id : field_ids) {
    cells.columns.push_back({field_id, std::vector<FieldShape>(site_count)});
    for (FieldShape& shape : cells.columns.back().shapes) {
      const uint64_t code = reader.read_varint();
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
  const auto store_row = [&reader, sample_count](uint8_t* target, size_t stride) {
    const ByteSpan source = reader.read_bytes(sample_count);
    for (size_t sample = 0; sample < source.size(); ++sample)
      target[sample * stride] = source[sample];
  };
  visit_planes(cells, 0, site_count, store_row, [] {});
  return cells;
}

}  // namespace fidelis
