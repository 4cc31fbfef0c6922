#include "formats/vcf/index_builder.h"

#include <htslib/hts.h>
#include <htslib/tbx.h>

#include <charconv>

#include "base/text.h"

namespace fidelis {
namespace {

/// Those of `bcftools index`. Six levels cover every position of BCF.
constexpr int kMinShift = 14;
constexpr int kCsiLevelCount = 6;
constexpr int kTbiLevelCount = 5;
constexpr size_t kBlockSizeOffset = 16;
constexpr size_t kSiteColumnCount = 8;

/// Reads an OutputBuffer at ascending offsets.
class SpanCursor {
 public:
  explicit SpanCursor(const OutputBuffer& buffer) : spans_(buffer.list_spans()) {
    for (const ByteSpan span : spans_) size_bytes_ += span.size();
  }

  size_t get_size() const { return size_bytes_; }
  /// Returns the bytes from `offset` to the end of their span.
  ByteSpan find_bytes(size_t offset) {
    FIDELIS_CHECK(offset < size_bytes_);
    while (offset >= span_offset_ + spans_[span_index_].size())
      span_offset_ += spans_[span_index_++].size();
    return spans_[span_index_].subspan(offset - span_offset_);
  }
  template <typename Integer>
  Integer read_integer(size_t offset) {
    std::array<uint8_t, sizeof(Integer)> bytes{};
    for (uint8_t& byte : bytes) byte = find_bytes(offset++)[0];
    return load_unaligned<Integer>(bytes.data());
  }

 private:
  const std::vector<ByteSpan> spans_;
  size_t size_bytes_ = 0;
  size_t span_index_ = 0;
  size_t span_offset_ = 0;
};

std::string read_site_columns(SpanCursor& cursor, size_t offset) {
  std::string text;
  for (size_t column_count = 0; column_count < kSiteColumnCount;) {
    const std::string_view bytes = view_as_text(cursor.find_bytes(offset + text.size()));
    const size_t end = bytes.find_first_of("\t\n");
    text += bytes.substr(0, end);
    if (end == std::string_view::npos) continue;
    text += '\t';
    ++column_count;
  }
  return text;
}

int64_t parse_integer(std::string_view text) {
  int64_t value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

}  // namespace

Result<IndexFormat> parse_index_format(std::string_view text) {
  if (text == "csi") return IndexFormat::kCsi;
  if (text == "tbi") return IndexFormat::kTbi;
  return make_error(ErrorCode::kInvalidArgument, "index format \"{}\" is not csi or tbi", text);
}

std::filesystem::path get_index_path(const std::filesystem::path& path, IndexFormat format) {
  return path.string() + (format == IndexFormat::kCsi ? ".csi" : ".tbi");
}

IndexBuilder::IndexBuilder(const OutputHeader& header, IndexFormat format, bool is_bcf)
    : format_(format), is_bcf_(is_bcf), index_(nullptr, hts_idx_destroy) {
  if (is_bcf) contig_names_ = header.contig_names;
}

void IndexBuilder::add_header(const OutputBuffer& blocks) {
  file_offset_ = SpanCursor(blocks).get_size();
  const bool is_csi = format_ == IndexFormat::kCsi;
  index_.reset(hts_idx_init(static_cast<int>(contig_names_.size()),
                            is_csi ? HTS_FMT_CSI : HTS_FMT_TBI, file_offset_ << 16, kMinShift,
                            is_csi ? kCsiLevelCount : kTbiLevelCount));
  if (!index_) throw std::bad_alloc();
}

IndexBuilder::PendingRecord IndexBuilder::parse_columns(std::string_view columns) {
  const std::vector<std::string_view> cells = split_text(columns, '\t');
  if (contig_names_.empty() || contig_names_.back() != cells[0])
    contig_names_.emplace_back(cells[0]);
  const int64_t start = std::max<int64_t>(parse_integer(cells[1]) - 1, 0);
  PendingRecord record{static_cast<int32_t>(contig_names_.size() - 1), start,
                       start + std::ssize(cells[3])};
  for (const std::string_view pair : split_text(cells[kSiteColumnCount - 1], ';')) {
    if (!pair.starts_with("END=")) continue;
    if (const int64_t end = parse_integer(pair.substr(4)); end > start) record.end = end;
    break;
  }
  return record;
}

void IndexBuilder::add_records(const OutputBuffer& records, std::span<const size_t> start_offsets,
                               std::span<const int64_t> span_ends) {
  FIDELIS_CHECK(is_bcf_ || span_ends.size() == start_offsets.size());
  SpanCursor cursor(records);
  for (size_t index = 0; index < start_offsets.size(); ++index) {
    const size_t offset = start_offsets[index];
    PendingRecord record;
    if (is_bcf_) {
      // CHROM, POS and rlen follow the two sizes.
      record.contig_index = cursor.read_integer<int32_t>(offset + 8);
      record.start = cursor.read_integer<int32_t>(offset + 12);
      record.end = record.start + cursor.read_integer<int32_t>(offset + 16);
      // POS 0 is the telomere.
      record.start = std::max<int64_t>(record.start, 0);
      record.end = std::max(record.end, record.start + 1);
    } else {
      record = parse_columns(read_site_columns(cursor, offset));
      record.end = std::max(record.end, span_ends[index]);
    }
    record.end_offset =
        record_size_bytes_ +
        (index + 1 < start_offsets.size() ? start_offsets[index + 1] : cursor.get_size());
    records_.push_back(record);
  }
  record_size_bytes_ += cursor.get_size();
}

Status IndexBuilder::add_blocks(const OutputBuffer& blocks) {
  SpanCursor cursor(blocks);
  for (size_t offset = 0; offset < cursor.get_size();) {
    const size_t block_bytes = cursor.read_integer<uint16_t>(offset + kBlockSizeOffset) + 1;
    offset += block_bytes;
    const uint64_t end_offset =
        block_record_bytes_ + cursor.read_integer<uint32_t>(offset - sizeof(uint32_t));
    for (; !records_.empty() && records_.front().end_offset <= end_offset; records_.pop_front()) {
      const PendingRecord& record = records_.front();
      const uint64_t virtual_offset =
          record.end_offset == end_offset
              ? (file_offset_ + block_bytes) << 16
              : (file_offset_ << 16) | (record.end_offset - block_record_bytes_);
      if (hts_idx_push(index_.get(), record.contig_index, record.start, record.end, virtual_offset,
                       /*is_mapped=*/1) < 0) {
        return make_error(ErrorCode::kInvalidArgument,
                          "cannot index the record at {}:{}; a TBI index ends at position {}",
                          contig_names_[record.contig_index], record.start + 1, 1 << 29);
      }
    }
    file_offset_ += block_bytes;
    block_record_bytes_ = end_offset;
  }
  return {};
}

Status IndexBuilder::write_index(const std::filesystem::path& data_path) {
  FIDELIS_CHECK(records_.empty());
  if (!is_bcf_) {
    // The configuration of tabix, and the contig names.
    Bytes metadata;
    std::string names;
    for (const std::string& name : contig_names_) names.append(name).push_back('\0');
    append_fixed(metadata, tbx_conf_vcf);
    append_fixed(metadata, static_cast<uint32_t>(names.size()));
    append_bytes(metadata, view_as_bytes(names));
    if (hts_idx_set_meta(index_.get(), metadata.size(), metadata.data(), /*is_copy=*/1) < 0)
      throw std::bad_alloc();
  }
  const std::filesystem::path path = get_index_path(data_path, format_);
  // htslib reads a path that starts with a word and a colon as a URL.
  const std::filesystem::path local_path = "." / path;
  if (hts_idx_finish(index_.get(), file_offset_ << 16) == 0 &&
      hts_idx_save_as(index_.get(), data_path.c_str(), local_path.c_str(),
                      format_ == IndexFormat::kCsi ? HTS_FMT_CSI : HTS_FMT_TBI) == 0) {
    return {};
  }
  const std::string cause = std::generic_category().message(errno);
  std::error_code error;
  std::filesystem::remove(path, error);
  return make_error(ErrorCode::kIoError, "cannot write the index {}: {}", path.string(), cause);
}

}  // namespace fidelis
