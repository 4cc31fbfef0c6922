#include "formats/vcf/segment_compressor.h"

#include <algorithm>
#include <utility>

#include "formats/vcf/bgzf_compressor.h"

namespace fidelis {
namespace {

/// A segment ends with the record that reaches this size. A change alters every compressed export.
constexpr size_t kMinSegmentBytes = 1'000'000;

}  // namespace

SegmentCompressor::SegmentCompressor(const OutputFormat& format, ThreadPool& thread_pool,
                                     size_t max_pending_bytes,
                                     std::function<Status(OutputBuffer)> write)
    : format_(format), window_(thread_pool, max_pending_bytes, std::move(write)) {}

Status SegmentCompressor::add_records(RecordWriter::Records records) {
  const auto source = std::make_shared<const OutputBuffer>(std::move(records.buffer));
  std::vector<OutputBuffer::Piece> pieces = source->list_pieces();
  std::vector<size_t>& boundaries = records.start_offsets;
  boundaries.push_back(0);
  for (const OutputBuffer::Piece& piece : pieces) boundaries.back() += piece.bytes.size();
  auto piece = pieces.begin();
  for (size_t offset = 0; offset < boundaries.back();) {
    const auto boundary =
        std::ranges::lower_bound(boundaries, offset + kMinSegmentBytes - segment_.size_bytes);
    const bool is_full = boundary != boundaries.end();
    // A filter may leave few bytes of a large buffer, which a reference would keep.
    const bool copies_bytes = boundaries.back() < kMinSegmentBytes / 2;
    // Until the segment has whole records again, in case an allocation throws.
    status_ = make_allocation_error();
    if (!copies_bytes) segment_.sources.push_back(source);
    for (const size_t end = is_full ? *boundary : boundaries.back(); offset < end;) {
      const ByteSpan bytes = piece->bytes.first(std::min(piece->bytes.size(), end - offset));
      segment_.records.append_piece({bytes, piece->period}, copies_bytes);
      segment_.size_bytes += bytes.size();
      if (piece->period != 0) segment_.periodic_size_bytes += bytes.size();
      offset += bytes.size();
      piece->bytes = piece->bytes.subspan(bytes.size());
      if (piece->bytes.empty()) ++piece;
    }
    status_ = is_full ? submit_segment() : Status();
    if (status_) status_ = window_.consume_finished();
    if (!status_) break;
  }
  return status_;
}

Status SegmentCompressor::flush_records() {
  FIDELIS_TRY(Status(status_));
  return catch_allocation_failure([&]() -> Status {
    if (segment_.size_bytes > 0) FIDELIS_TRY(submit_segment());
    return window_.consume_all();
  });
}

Status SegmentCompressor::submit_segment() {
  // Repetitions take next to no memory, but a segment keeps all of its sources.
  const size_t size_bytes =
      std::max(segment_.size_bytes - segment_.periodic_size_bytes, kMinSegmentBytes);
  return window_.submit_task(
      size_bytes, [this, segment = std::exchange(segment_, {})]() -> Result<OutputBuffer> {
        if (format_.has_explicit_level)
          return compress_bgzf(segment.records, format_.compression_level.value_or(0));
        return (format_.is_bcf ? compress_bcf_records : compress_vcf_records)(segment.records);
      });
}

}  // namespace fidelis
