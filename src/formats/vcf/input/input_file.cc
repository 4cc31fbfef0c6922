#include "formats/vcf/input/input_file.h"

#include <algorithm>
#include <array>
#include <unordered_set>

#include "base/byte_io.h"
#include "base/log.h"
#include "base/text.h"
#include "formats/vcf/input/contig_spelling.h"
#include "model/declaration_lines.h"

namespace fidelis {
namespace {

constexpr size_t kHeaderReadSizeBytes = size_t{64} << 10;
/// Holds a chromosome's name, and is less than any record.
constexpr size_t kPeekSizeBytes = 16;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kVcfMagic = "##fileformat=VCF";
constexpr std::string_view kBcfMagic = "BCF\x02\x02";
constexpr std::array<std::string_view, 9> kColumnNames = {
    "#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT"};

std::string_view trim_line_end(std::string_view line) {
  return line.substr(0, line.find_last_not_of(" \t\r") + 1);
}

Error make_truncation_error(std::string_view part) {
  return make_error(ErrorCode::kInvalidArgument, "input is truncated: it ends inside {}", part);
}

Error make_size_error(std::string_view part, size_t max_size_bytes) {
  return make_error(ErrorCode::kInvalidArgument, "{} exceeds the limit of {} bytes", part,
                    max_size_bytes);
}

Error make_format_error(std::string_view start) {
  if (start.empty()) return make_error(ErrorCode::kInvalidArgument, "input is empty");
  const bool is_utf16 = start.starts_with("\xff\xfe") || start.starts_with("\xfe\xff");
  return make_error(ErrorCode::kInvalidArgument,
                    "input is neither VCF (first line \"{}...\") nor BCF 2.2, uncompressed or "
                    "compressed with bgzip or gzip{}",
                    kVcfMagic, is_utf16 ? "; it is UTF-16 text, so convert it to UTF-8" : "");
}

/// Any value may be the start of a longer one, as "0/1" is of "0/1/1" and "." is of ".,17". The end
/// marker of a compressed stream proves nothing, because its input may have been cut.
Error make_unterminated_line_error(uint64_t line_number) {
  return make_truncation_error(
      fmt::format("line {}, which has no newline; if the line is complete, add one with `echo >> "
                  "FILE`, or `echo | bgzip >> FILE` for a compressed file",
                  line_number));
}

}  // namespace

Result<InputFile> InputFile::open_file(const std::string& path, ThreadPool& thread_pool) {
  InputFile file(FIDELIS_TRY(InputStream::open_input(path, thread_pool)));
  FIDELIS_TRY(file.fill_pending(kByteOrderMark.size() + kVcfMagic.size()));
  file.is_bcf_ = file.get_pending_text().starts_with(kBcfMagic);
  FIDELIS_TRY(file.is_bcf_ ? file.read_bcf_header() : file.read_text_header());
  file.declaration_text_ = extract_declaration_lines(file.meta_lines_);
  if (!file.is_bcf_) respell_contig_lines(FIDELIS_TRY(file.peek_contig_name()), file.meta_lines_);
  return file;
}

Result<std::string> InputFile::peek_contig_name() {
  FIDELIS_TRY(fill_pending(kPeekSizeBytes));
  const std::string_view text = trim_whitespace(get_pending_text().substr(0, kPeekSizeBytes));
  return std::string(text.substr(0, text.find('\t')));
}

Status InputFile::extend_pending(size_t size_bytes) {
  // Doubling keeps the copying linear in the size of a long record.
  const size_t previous_size = pending_.size();
  pending_ = FIDELIS_TRY(stream_->read_after(pending_, std::max(size_bytes, previous_size)));
  is_at_end_ = pending_.size() == previous_size;
  return {};
}

Status InputFile::fill_pending(size_t size_bytes) {
  while (pending_.size() < size_bytes && !is_at_end_) {
    FIDELIS_TRY(extend_pending(kHeaderReadSizeBytes));
  }
  return {};
}

void InputFile::consume_pending(size_t size_bytes) {
  pending_ = pending_.get_slice(size_bytes, pending_.size() - size_bytes);
}

Status InputFile::read_bcf_header() {
  constexpr size_t kTextOffset = kBcfMagic.size() + sizeof(uint32_t);
  if (pending_.size() < kTextOffset) return make_truncation_error("the header");
  const size_t text_size = load_unaligned<uint32_t>(pending_.data() + kBcfMagic.size());
  if (text_size > kMaxHeaderSizeBytes) return make_size_error("the header", kMaxHeaderSizeBytes);
  FIDELIS_TRY(fill_pending(kTextOffset + text_size));
  if (pending_.size() < kTextOffset + text_size) return make_truncation_error("the header");

  const std::string_view text = get_pending_text().substr(kTextOffset, text_size);
  for (const std::string_view line : split_text(text.substr(0, text.find('\0')), '\n')) {
    if (sample_names_.empty()) FIDELIS_TRY(parse_header_line(line));
  }
  if (sample_names_.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the header has no #CHROM line");
  }
  consume_pending(kTextOffset + text_size);
  return {};
}

Status InputFile::read_text_header() {
  if (get_pending_text().starts_with(kByteOrderMark)) consume_pending(kByteOrderMark.size());
  if (!trim_whitespace(get_pending_text()).starts_with(kVcfMagic)) {
    return make_format_error(get_pending_text());
  }
  while (sample_names_.empty()) {
    const std::string_view line = get_pending_text().substr(0, get_pending_text().find('\n'));
    if (meta_lines_.size() + line.size() > kMaxHeaderSizeBytes) {
      return make_size_error("the header", kMaxHeaderSizeBytes);
    }
    if (line.size() == pending_.size() && !is_at_end_) {
      FIDELIS_TRY(extend_pending(kHeaderReadSizeBytes));
      continue;
    }
    if (pending_.empty()) return make_truncation_error("the header, before the #CHROM line");
    ++last_number_;
    const Status status = parse_header_line(line);
    if (!status) return status.get_error().add_context(fmt::format("line {}", last_number_));
    if (line.size() == pending_.size()) return make_unterminated_line_error(last_number_);
    consume_pending(line.size() + 1);
  }
  return {};
}

Status InputFile::parse_header_line(std::string_view line) {
  line = trim_whitespace(line);
  if (line.empty()) return {};
  if (line.find_first_of(std::string_view("\r\0", 2)) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the header contains a CR or NUL byte; lines must end with LF or CRLF");
  }
  if (!line.starts_with("##")) return parse_column_line(line);
  meta_lines_.append(line).push_back('\n');
  return {};
}

Status InputFile::parse_column_line(std::string_view line) {
  const std::vector<std::string_view> columns = split_text(line, '\t');
  const size_t fixed_count = std::min(columns.size(), kColumnNames.size());
  if (fixed_count < kColumnNames.size() - 1 ||
      !std::equal(columns.begin(), columns.begin() + fixed_count, kColumnNames.begin())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a \"##\" line or the tab-separated columns #CHROM POS ID REF ALT "
                      "QUAL FILTER INFO FORMAT, found \"{:.60}\"",
                      line);
  }
  if (columns.size() == fixed_count) {
    return make_error(ErrorCode::kInvalidArgument, "the #CHROM line names no samples");
  }
  std::unordered_set<std::string_view> seen_names;
  for (const std::string_view name : std::span(columns).subspan(fixed_count)) {
    if (trim_whitespace(name).empty()) {
      return make_error(ErrorCode::kInvalidArgument, "sample {} has an empty name",
                        seen_names.size() + 1);
    }
    if (!seen_names.insert(name).second) {
      return make_error(ErrorCode::kInvalidArgument, "duplicate sample name \"{}\"", name);
    }
    sample_names_.emplace_back(name);
  }
  return {};
}

Result<RawRecords> InputFile::read_records(size_t size_bytes) {
  RawRecords result;
  do {
    if (!is_at_end_) FIDELIS_TRY(extend_pending(size_bytes));
    result.storage = pending_;
    FIDELIS_TRY(is_bcf_ ? split_bcf_records(result.records) : split_lines(result.records));
  } while (result.records.empty() && !is_at_end_);
  result.consumed_bytes = stream_->get_consumed_bytes();
  return result;
}

Status InputFile::split_bcf_records(std::vector<RawRecord>& records) {
  ByteSpan remaining = pending_;
  const auto describe_record = [&] { return fmt::format("record {}", last_number_ + 1); };
  while (remaining.size() >= kBcfFrameSizeBytes) {
    const auto [shared_size, sample_size] =
        load_unaligned<std::array<uint32_t, 2>>(remaining.data());
    const size_t size_bytes = kBcfFrameSizeBytes + shared_size + sample_size;
    if (size_bytes > kMaxRecordSizeBytes) {
      return make_size_error(describe_record(), kMaxRecordSizeBytes);
    }
    if (size_bytes > remaining.size()) break;
    records.push_back({remaining.first(size_bytes), ++last_number_});
    remaining = remaining.subspan(size_bytes);
  }
  if (is_at_end_ && !remaining.empty()) return make_truncation_error(describe_record());
  consume_pending(pending_.size() - remaining.size());
  return {};
}

Status InputFile::split_lines(std::vector<RawRecord>& records) {
  std::string_view remaining = get_pending_text();
  while (!remaining.empty()) {
    const std::string_view line = remaining.substr(0, remaining.find('\n'));
    if (line.size() > kMaxRecordSizeBytes) {
      return make_size_error(fmt::format("line {}", last_number_ + 1), kMaxRecordSizeBytes);
    }
    const bool is_terminated = line.size() < remaining.size();
    if (!is_terminated && !is_at_end_) break;
    ++last_number_;
    remaining.remove_prefix(line.size() + (is_terminated ? 1 : 0));
    const std::string_view content = trim_line_end(line);
    if (content.empty()) continue;
    if (!is_terminated) return make_unterminated_line_error(last_number_);
    records.push_back({view_as_bytes(content), last_number_});
  }
  consume_pending(pending_.size() - remaining.size());
  return {};
}

}  // namespace fidelis
