#include "formats/vcf/input/text_parser.h"

#include <htslib/kstring.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <set>

#include "base/byte_io.h"
#include "base/text.h"
#include "formats/vcf/input/parsed_header.h"
#include "formats/vcf/input/record_decoder.h"

namespace fidelis {
namespace {

enum Column : uint8_t { kChrom, kPos, kId, kRef, kAlt, kQual, kFilter, kInfo, kFormat, kSamples };
/// The last element holds all sample columns.
using Columns = std::array<std::string_view, kSamples + 1>;

Result<Columns> split_columns(std::string_view line) {
  if (line.starts_with('#')) {
    return make_error(ErrorCode::kInvalidArgument, "header line \"{:.60}\" after the #CHROM line",
                      line);
  }
  if (line.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the line contains a NUL byte");
  }
  Columns columns;
  for (size_t index = 0; index < kSamples; ++index) {
    const size_t end = line.find('\t');
    if (end == std::string_view::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "found {} tab-separated columns, expected 9 and one per sample", index + 1);
    }
    columns[index] = line.substr(0, end);
    line.remove_prefix(end + 1);
  }
  columns[kSamples] = line;
  return columns;
}

Status check_site_values(const Columns& columns) {
  const std::string_view text = columns[kPos];
  uint32_t position = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), position);
  if (error != std::errc() || end != text.end() || position > kMaxPosition) {
    return make_error(ErrorCode::kInvalidArgument, "POS \"{:.60}\" is not an integer from 0 to {}",
                      text, kMaxPosition);
  }
  if (columns[kRef].empty()) return make_error(ErrorCode::kInvalidArgument, "REF is empty");
  if (columns[kQual] == ".") return {};
  // The tab after the column stops strtod.
  char* quality_end = nullptr;
  std::strtod(columns[kQual].begin(), &quality_end);
  if (!columns[kQual].empty() && quality_end == columns[kQual].end()) return {};
  return make_error(ErrorCode::kInvalidArgument, "QUAL \"{:.60}\" is not a number", columns[kQual]);
}

/// Calls `function` with each name that htslib will look up.
template <typename Function>
void visit_names(const Columns& columns, Function function) {
  function(NameKind::kContig, columns[kChrom]);
  const auto visit_list = [&](NameKind kind, std::string_view list, char separator) {
    if (list == ".") return;
    if (list.ends_with(';')) list.remove_suffix(1);
    for (std::string_view name : split_text(list, separator)) {
      if (kind == NameKind::kInfo) name = name.substr(0, name.find('='));
      if (kind != NameKind::kInfo || !name.empty()) function(kind, name);
    }
  };
  visit_list(NameKind::kFilter, columns[kFilter], ';');
  visit_list(NameKind::kInfo, columns[kInfo], ';');
  visit_list(NameKind::kFormat, columns[kFormat], ':');
}

Error add_line_number(const Error& error, const RawRecord& line) {
  return error.add_context(fmt::format("line {}", line.number));
}

void append_record(Bytes& output, const bcf1_t& record) {
  append_fixed(output, std::array{static_cast<uint32_t>(sizeof(BcfSiteHeader) + record.shared.l),
                                  static_cast<uint32_t>(record.indiv.l)});
  append_fixed(output, BcfSiteHeader{.contig_index = record.rid,
                                     .position = static_cast<int32_t>(record.pos),
                                     .reference_length = static_cast<int32_t>(record.rlen),
                                     .quality_bits = std::bit_cast<uint32_t>(record.qual),
                                     .info_count = static_cast<uint16_t>(record.n_info),
                                     .allele_count = static_cast<uint16_t>(record.n_allele),
                                     .sample_count = record.n_sample,
                                     .field_count = record.n_fmt});
  append_bytes(output, view_as_bytes({record.shared.s, record.shared.l}));
  append_bytes(output, view_as_bytes({record.indiv.s, record.indiv.l}));
}

}  // namespace

Result<std::vector<UndeclaredName>> inspect_lines(std::span<const RawRecord> lines,
                                                  const BatchHeader& header) {
  std::vector<UndeclaredName> undeclared_names;
  std::set<std::pair<NameKind, std::string_view>> seen_names;
  for (const RawRecord& line : lines) {
    const Result<Columns> columns = split_columns(view_as_text(line.bytes));
    if (!columns) return add_line_number(columns.get_error(), line);
    const Status status = check_site_values(*columns);
    if (!status) return add_line_number(status.get_error(), line);
    visit_names(*columns, [&](NameKind kind, std::string_view name) {
      if (seen_names.insert({kind, name}).second && !header.is_declared(kind, std::string(name))) {
        undeclared_names.push_back({kind, std::string(name), line.number});
      }
    });
  }
  return undeclared_names;
}

struct TextParser::Context {
  ParsedHeader header;
  std::unique_ptr<bcf1_t, void (*)(bcf1_t*)> record{bcf_init(), bcf_destroy};
  kstring_t text = KS_INITIALIZE;
  Bytes output;

  ~Context() { ks_free(&text); }

  Status parse_line(std::string_view line, size_t sample_count) {
    // htslib ignores surplus columns.
    const size_t found_count = std::ranges::count(line, '\t') + 1 - kSamples;
    if (found_count != sample_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "found {} sample columns, but the header names {} samples", found_count,
                        sample_count);
    }
    FIDELIS_CHECK(kputsn(line.data(), line.size(), ks_clear(&text)) >= 0);
    if (vcf_parse(&text, header.pointer.get(), record.get()) != 0 || record->errcode != 0) {
      const std::vector<std::string_view> columns = split_text(line, '\t');
      return make_error(ErrorCode::kInvalidArgument,
                        "the record at {}:{} has a value that does not match its declared Type, or "
                        "more values than FORMAT has keys",
                        columns[kChrom], columns[kPos]);
    }
    append_record(output, *record);
    return {};
  }
};

TextParser::TextParser(std::string header_text, size_t sample_count)
    : header_text_(std::move(header_text)), sample_count_(sample_count) {}

TextParser::~TextParser() = default;

Result<std::unique_ptr<TextParser::Context>> TextParser::acquire_context() {
  if (const std::lock_guard lock(mutex_); !idle_contexts_.empty()) {
    std::unique_ptr<Context> context = std::move(idle_contexts_.back());
    idle_contexts_.pop_back();
    return context;
  }
  auto context = std::make_unique<Context>();
  context->header = FIDELIS_TRY(ParsedHeader::parse_lines(header_text_));
  bcf_hdr_t* header = context->header.pointer.get();
  for (size_t index = 0; index < sample_count_; ++index) {
    FIDELIS_CHECK(bcf_hdr_add_sample(header, std::to_string(index + 1).c_str()) == 0);
  }
  FIDELIS_CHECK(bcf_hdr_sync(header) == 0);
  return context;
}

Result<RawRecords> TextParser::parse_lines(std::span<const RawRecord> lines) {
  std::unique_ptr<Context> context = FIDELIS_TRY(acquire_context());
  context->output.clear();
  std::vector<size_t> offsets = {0};
  for (const RawRecord& line : lines) {
    const Status status = context->parse_line(view_as_text(line.bytes), sample_count_);
    if (!status) return add_line_number(status.get_error(), line);
    offsets.push_back(context->output.size());
  }
  RawRecords result{.storage = Buffer::copy_from(context->output)};
  for (size_t index = 0; index < lines.size(); ++index) {
    const uint8_t* start = result.storage.data();
    result.records.push_back(
        {{start + offsets[index], start + offsets[index + 1]}, lines[index].number});
  }
  const std::lock_guard lock(mutex_);
  idle_contexts_.push_back(std::move(context));
  return result;
}

}  // namespace fidelis
