#include "operators/calls_reader.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/compression.h"
#include "codec/byte_column.h"
#include "operators/calls_operator.h"

namespace fidelis {

Result<TileCalls> TileCalls::take_frame(Buffer& result, size_t field_count,
                                        uint32_t first_sample_index, uint32_t sample_count) {
  constexpr size_t kMaxStreamBytes = size_t{1} << 31;
  TileCalls calls{.first_sample_index = first_sample_index, .sample_count = sample_count};
  ByteReader reader(result.get_span());
  for (size_t index = 0; index < kFirstCallFieldStream + field_count; ++index) {
    const ByteSpan stream = reader.read_bytes(reader.read_varint());
    calls.streams.push_back(FIDELIS_TRY(decompress_zstd(stream, kMaxStreamBytes)));
  }
  const size_t remaining_bytes = reader.get_remaining().size();
  result = remaining_bytes == 0
               ? Buffer()
               : result.get_slice(result.size() - remaining_bytes, remaining_bytes);
  return calls;
}

CallsReader::CallsReader(std::vector<TileCalls> tiles, size_t field_count)
    : tiles_(std::move(tiles)), fields_(field_count), cell_sizes_(field_count) {
  // Each carrier takes at least a byte of its stream.
  size_t carrier_bytes = 0;
  std::vector<size_t> field_sizes(field_count, Buffer::kPaddingBytes);
  for (const auto& [streams, first_sample_index, sample_count] : tiles_) {
    cursors_.push_back({ByteReader(streams[kCallAlleleStream].get_span()),
                        ByteReader(streams[kCallSampleStream].get_span()), first_sample_index,
                        sample_count});
    carrier_bytes += streams[kCallSampleStream].size() * sizeof(uint32_t);
    for (size_t field = 0; field < field_count; ++field) {
      cell_readers_.emplace_back(streams[kFirstCallFieldStream + field].get_span());
      field_sizes[field] += streams[kFirstCallFieldStream + field].size();
    }
  }
  storage_ =
      Buffer::allocate_recycled(std::reduce(field_sizes.begin(), field_sizes.end(), carrier_bytes));
  carriers_end_ = reinterpret_cast<uint32_t*>(storage_.data());
  uint8_t* start = storage_.data() + carrier_bytes;
  for (const size_t size_bytes : field_sizes)
    cell_ends_.push_back(std::exchange(start, start + size_bytes));
}

[[gnu::flatten]] Result<std::span<const uint32_t>> CallsReader::read_allele() {
  const uint32_t* const carriers = carriers_end_;
  for (size_t field = 0; field < fields_.size(); ++field) fields_[field].data = cell_ends_[field];
  for (size_t tile_index = 0; tile_index < cursors_.size(); ++tile_index) {
    Cursor& cursor = cursors_[tile_index];
    const uint64_t carrier_count = cursor.alleles.read_varint();
    if (carrier_count == 0 && !cursor.alleles.has_failed()) continue;
    // Most alleles have the shapes of their predecessor, and all tiles those of the first.
    const ByteSpan remaining = cursor.alleles.get_remaining();
    bool is_valid = !descriptors_.empty() && remaining.size() >= descriptors_.size() &&
                    std::ranges::equal(descriptors_, remaining.first(descriptors_.size()));
    if (is_valid) {
      cursor.alleles.read_bytes(descriptors_.size());
    } else {
      is_valid = carriers == carriers_end_ && read_shapes(cursor.alleles);
    }
    if (is_valid && read_carriers(cursor, carrier_count) && read_cells(tile_index, carrier_count))
      continue;
    return make_error(ErrorCode::kCorruption,
                      "a tile's calls do not fit the request or the other tiles: carrier_count={} "
                      "first_sample_index={} sample_count={}",
                      carrier_count, cursor.first_sample_index, cursor.sample_count);
  }
  return std::span<const uint32_t>(carriers, carriers_end_);
}

bool CallsReader::read_shapes(ByteReader& alleles) {
  const ByteSpan start = alleles.get_remaining();
  descriptors_ = {};
  for (size_t field = 0; field < fields_.size(); ++field) {
    const std::optional<FieldShape> shape = read_type_descriptor(alleles);
    if (!shape) return false;
    fields_[field].shape = *shape;
    cell_sizes_[field] = shape->get_cell_size();
  }
  descriptors_ = start.first(start.size() - alleles.get_remaining().size());
  return true;
}

[[gnu::flatten]] bool CallsReader::read_carriers(Cursor& cursor, uint64_t carrier_count) {
  if (carrier_count > cursor.sample_count) return false;
  // Copies, which the stores cannot alias.
  ByteReader samples = cursor.samples;
  const uint32_t first_index = cursor.first_sample_index;
  const uint32_t sample_count = cursor.sample_count;
  uint32_t carrier = 0;
  for (uint32_t& sample_index : std::span(carriers_end_, carrier_count)) {
    const uint64_t gap = samples.read_varint();
    if (gap >= sample_count - carrier || samples.has_failed()) return false;
    carrier += gap;
    sample_index = first_index + carrier;
  }
  carriers_end_ += carrier_count;
  cursor.samples = samples;
  return true;
}

bool CallsReader::read_cells(size_t tile_index, size_t carrier_count) {
  const size_t field_count = fields_.size();
  ByteReader* const readers = &cell_readers_[tile_index * field_count];
  const size_t* const cell_sizes = cell_sizes_.data();
  uint8_t** const ends = cell_ends_.data();
  for (size_t field = 0; field < field_count; ++field) {
    const ByteSpan cells = readers[field].read_bytes(carrier_count * cell_sizes[field]);
    if (readers[field].has_failed()) return false;
    ends[field] = copy_padded(cells.data(), cells.size(), ends[field]);
  }
  return true;
}

}  // namespace fidelis
