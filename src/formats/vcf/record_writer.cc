#include "formats/vcf/record_writer.h"

#include <algorithm>
#include <utility>

#include "formats/vcf/bgzf_compressor.h"

namespace fidelis {
namespace {

constexpr size_t kMajorVersionOffset = 3;
constexpr uint8_t kMajorVersion = 2;
constexpr uint8_t kIncompleteVersion = 0;

/// Returns the offset of each BCF record in `spans`, which start at `span_offset`.
std::vector<size_t> list_record_offsets(std::span<const ByteSpan> spans, size_t span_offset) {
  std::vector<size_t> offsets;
  size_t offset = span_offset;
  for (const ByteSpan span : spans) {
    while (offset < span_offset + span.size()) {
      // l_shared and l_indiv are appended together.
      const ByteSpan sizes = span.subspan(offset - span_offset);
      FIDELIS_CHECK(sizes.size() >= 2 * sizeof(uint32_t));
      offsets.push_back(offset);
      offset += (2 * sizeof(uint32_t)) + load_unaligned<uint32_t>(sizes.data()) +
                load_unaligned<uint32_t>(sizes.data() + sizeof(uint32_t));
    }
    span_offset += span.size();
  }
  return offsets;
}

std::vector<size_t> list_line_offsets(std::span<const OutputBuffer::Piece> pieces) {
  std::vector<size_t> offsets;
  size_t line_offset = 0;
  size_t span_offset = 0;
  for (const auto [span, period] : pieces) {
    // Only the text of a sample is repeated.
    const std::string_view text = period == 0 ? view_as_text(span) : "";
    for (size_t end = text.find('\n'); end != std::string_view::npos;
         end = text.find('\n', end + 1))
      offsets.push_back(std::exchange(line_offset, span_offset + end + 1));
    span_offset += span.size();
  }
  return offsets;
}

}  // namespace

RecordWriter::RecordWriter(OutputFile file, const OutputFormat& format, uint64_t max_cached_bytes)
    : file_(std::move(file)),
      is_bcf_(format.is_bcf),
      is_compressed_(format.compression_level.has_value()),
      is_uncompressed_bcf_(format.is_bcf && !is_compressed_),
      remaining_cached_bytes_(max_cached_bytes) {
  if (const auto offset = file_.find_overwritable_offset(); offset && is_uncompressed_bcf_)
    version_offset_ = *offset + kMajorVersionOffset;
}

Status RecordWriter::write_header(const OutputBuffer& header) {
  std::vector<ByteSpan> spans = header.list_spans();
  if (version_offset_) {
    const ByteSpan first_span = std::exchange(spans[0], spans[0].subspan(kMajorVersionOffset + 1));
    spans.insert(spans.begin(),
                 {first_span.first(kMajorVersionOffset), ByteSpan(&kIncompleteVersion, 1)});
  }
  return write_spans(std::move(spans), {});
}

RecordWriter::Records RecordWriter::prepare_records(OutputBuffer buffer) const {
  Records records{std::move(buffer)};
  // The write starts with the pending byte.
  if (is_uncompressed_bcf_ && file_.is_pipe())
    records.start_offsets = list_record_offsets(records.buffer.list_spans(), 1);
  if (is_compressed_) {
    records.start_offsets = is_bcf_ ? list_record_offsets(records.buffer.list_spans(), 0)
                                    : list_line_offsets(records.buffer.list_pieces());
  }
  return records;
}

Status RecordWriter::write_records(const Records& records) {
  return write_spans(
      file_.is_pipe() ? repetitions_.list_spans(records.buffer) : records.buffer.list_spans(),
      records.start_offsets);
}

Status RecordWriter::write_spans(std::vector<ByteSpan> spans,
                                 std::span<const size_t> start_offsets) {
  std::optional<uint8_t> first_byte;
  if (is_uncompressed_bcf_ && !spans.empty()) {
    first_byte = std::exchange(pending_byte_, spans.back().back());
    spans.back() = spans.back().first(spans.back().size() - 1);
  }
  if (first_byte) spans.insert(spans.begin(), {&*first_byte, 1});
  write_status_ = write_to_file(spans, start_offsets);
  return write_status_;
}

Status RecordWriter::write_to_file(std::span<const ByteSpan> spans,
                                   std::span<const size_t> start_offsets) {
  if (remaining_cached_bytes_ == 0U) {
    remaining_cached_bytes_.reset();
    direct_writer_ = file_.open_direct_writer();
  }
  if (direct_writer_) {
    FIDELIS_TRY(direct_writer_->write_spans(spans));
    return direct_writer_->is_slower_than_page_cache() ? close_direct_writer() : Status();
  }
  if (remaining_cached_bytes_) {
    for (const ByteSpan span : spans)
      *remaining_cached_bytes_ -= std::min<uint64_t>(*remaining_cached_bytes_, span.size());
  }
  return file_.write_spans(spans, start_offsets, &repetitions_);
}

Status RecordWriter::close_direct_writer() {
  return direct_writer_ ? std::exchange(direct_writer_, nullptr)->finish_writes() : Status();
}

Status RecordWriter::finish_output(const Status& scan_status) {
  FIDELIS_TRY(Status(write_status_));
  FIDELIS_TRY(close_direct_writer());
  OutputBuffer trailer;
  if (pending_byte_) trailer.append_bytes({&*pending_byte_, 1});
  if (is_uncompressed_bcf_ && !scan_status) trailer.append_text("\xff");
  if (is_compressed_ && scan_status) trailer.append_bytes(get_bgzf_eof_block());
  Status trailer_status = file_.write_buffer(trailer);
  if (trailer_status) trailer_status = file_.finish_output();
  if (trailer_status && version_offset_)
    trailer_status = file_.overwrite_byte(*version_offset_, kMajorVersion);
  FIDELIS_TRY(scan_status);
  return trailer_status;
}

}  // namespace fidelis
