#include "formats/vcf/input/text_parser.h"

#include <htslib/kstring.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/byte_io.h"
#include "base/log.h"
#include "formats/vcf/genotype_phase.h"
#include "formats/vcf/input/c_locale_scope.h"
#include "formats/vcf/input/line_inspection.h"
#include "formats/vcf/input/parsed_header.h"
#include "formats/vcf/input/record_decoder.h"
#include "model/vcf_version.h"

namespace fidelis {
namespace {

using enum VcfColumns::Index;

/// A context whose buffers have grown beyond both sizes is not reused.
constexpr size_t kMaxIdleBufferBytes = size_t{4} << 20;
constexpr size_t kMaxIdleBytesPerSample = 256;

struct PhasePrefix {
  size_t sample_index = 0;
  bool is_phased = false;
};

/// Appends `cell` with "." for each empty Float, which htslib would read as 0.
void append_cell(std::string_view cell, std::span<const uint32_t> types, std::string& text) {
  size_t field_index = 0;
  for (size_t start = 0, end = 0; end <= cell.size(); ++end) {
    if (end < cell.size() && cell[end] != ',' && cell[end] != ':') continue;
    if (start == end && field_index < types.size() && types[field_index] == BCF_HT_REAL)
      text += '.';
    text.append(cell.substr(start, end + 1 - start));
    if (end < cell.size() && cell[end] == ':') ++field_index;
    start = end + 1;
  }
}

/// Copies `line` to `text` in the form that htslib reads correctly. Returns the phase prefixes,
/// which htslib before 1.23 cannot parse. `types` are those of the FORMAT keys.
std::vector<PhasePrefix> rewrite_line(std::string_view line, const VcfColumns& columns,
                                      std::span<const uint32_t> types, std::string& text) {
  const bool starts_with_genotype = split_text(columns.texts[kFormat], ':')[0] == "GT";
  std::vector<PhasePrefix> prefixes;
  text.assign(line.begin(), columns.texts[kFormat].end());
  size_t sample_index = 0;
  for (std::string_view cell : split_text(columns.texts[kSamples], '\t')) {
    if (starts_with_genotype && (cell.starts_with('|') || cell.starts_with('/'))) {
      prefixes.push_back({sample_index, cell[0] == '|'});
      cell.remove_prefix(1);
    }
    append_cell(cell, types, text.append("\t"));
    ++sample_index;
  }
  return prefixes;
}

/// htslib lets an index wrap around. check_genotypes() compares the smaller ones with ALT.
Status check_allele_indexes(std::string_view call) {
  for (const char* next = call.begin(); next < call.end();) {
    uint16_t index = 0;
    const auto [end, error] = std::from_chars(next, call.end(), index);
    if (error == std::errc::result_out_of_range) {
      return make_error(ErrorCode::kInvalidArgument, "GT \"{:.60}\" has an index beyond ALT", call);
    }
    next = std::max(end, next + 1);
  }
  return {};
}

/// Refuses the sample columns of which htslib would drop a part.
Status check_sample_text(const VcfColumns& columns) {
  const std::string_view text = columns.texts[kSamples];
  if (text.find(bcf_str_missing) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a sample column contains the byte 0x07, which BCF reads as a missing value");
  }
  if (columns.texts[kFormat] != ".") return {};
  for (const std::string_view cell : split_text(text, '\t')) {
    if (cell.empty() || cell == ".") continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "FORMAT names no key, but a sample has the value \"{:.60}\"", cell);
  }
  return {};
}

/// GT is the first field of `record`.
void store_phase_prefixes(std::span<const PhasePrefix> prefixes, bcf1_t& record) {
  if (prefixes.empty()) return;
  FIDELIS_CHECK(bcf_unpack(&record, BCF_UN_FMT) == 0 && record.n_fmt > 0);
  const bcf_fmt_t& field = record.d.fmt[0];
  const FieldShape shape{static_cast<ValueType>(field.type), static_cast<uint32_t>(field.n)};
  for (const auto& [sample_index, is_phased] : prefixes) {
    uint8_t* const call = field.p + (sample_index * field.size);
    if (is_phased != get_implicit_phase({shape, {call, shape.get_cell_size()}})) *call |= 1;
  }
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

struct TextParser::Context {
  ParsedHeader header;
  std::unique_ptr<bcf1_t, void (*)(bcf1_t*)> record{bcf_init(), bcf_destroy};
  kstring_t text = KS_INITIALIZE;
  Bytes output;
  bool allows_phase_prefixes = false;
  std::set<std::string> underflow_keys;

  ~Context() { ks_free(&text); }

  /// Returns a BCF_HT_ constant. `line_type` is BCF_HL_INFO or BCF_HL_FMT.
  uint32_t get_key_type(int line_type, std::string_view name) const {
    const bcf_hdr_t* const pointer = header.pointer.get();
    const int index = bcf_hdr_id2int(pointer, BCF_DT_ID, std::string(name).c_str());
    return bcf_hdr_idinfo_exists(pointer, line_type, index)
               ? bcf_hdr_id2type(pointer, line_type, index)
               : BCF_HT_STR;
  }

  Status check_values(std::string_view column, std::string_view name, uint32_t type,
                      std::string_view values) {
    if (column == "FORMAT" && name == "GT") return check_allele_indexes(values);
    if (type != BCF_HT_INT && type != BCF_HT_REAL) return {};
    const NumberStatus status = check_numbers(values, type == BCF_HT_REAL);
    if (status == NumberStatus::kUnderflow)
      underflow_keys.insert(fmt::format("{}/{}", column, name));
    if (status != NumberStatus::kInvalid) return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "{}/{} \"{:.60}\" is not a 32-bit {}; correct it, or declare the key with another Type",
        column, name, values, type == BCF_HT_REAL ? "Float" : "Integer");
  }

  Status check_info_values(const VcfColumns& columns) {
    Status status;
    columns.visit_info([&](std::string_view name, std::string_view values) {
      if (status) status = check_values("INFO", name, get_key_type(BCF_HL_INFO, name), values);
    });
    return status;
  }

  std::vector<uint32_t> list_field_types(const VcfColumns& columns) const {
    std::vector<uint32_t> types;
    for (const std::string_view name : split_text(columns.texts[kFormat], ':')) {
      types.push_back(get_key_type(BCF_HL_FMT, name));
    }
    return types;
  }

  Status check_sample_values(const VcfColumns& columns) {
    const std::vector<std::string_view> names = split_text(columns.texts[kFormat], ':');
    const std::vector<uint32_t> types = list_field_types(columns);
    for (std::string_view cell : split_text(columns.texts[kSamples], '\t')) {
      for (size_t index = 0; index < names.size() && !cell.empty(); ++index) {
        const std::string_view values = cell.substr(0, cell.find(':'));
        FIDELIS_TRY(check_values("FORMAT", names[index], types[index], values));
        cell.remove_prefix(std::min(values.size() + 1, cell.size()));
      }
    }
    return {};
  }

  /// htslib 1.21 drops the values of a repeated key.
  static Status check_format_keys(const VcfColumns& columns) {
    std::vector<std::string_view> names = split_text(columns.texts[kFormat], ':');
    std::ranges::sort(names);
    if (std::ranges::adjacent_find(names) == names.end()) return {};
    return make_error(ErrorCode::kInvalidArgument, "FORMAT lists a key twice");
  }

  Status parse_line(const RawRecord& raw, size_t sample_count) {
    std::string_view line = view_as_text(raw.bytes);
    // htslib ignores surplus columns.
    const size_t found_count = raw.sample_columns.sample_count;
    if (found_count != sample_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "found {} sample columns, but the header names {} samples", found_count,
                        sample_count);
    }
    const VcfColumns columns = FIDELIS_TRY(VcfColumns::split_line(line));
    FIDELIS_TRY(check_info_values(columns));
    FIDELIS_TRY(check_format_keys(columns));
    FIDELIS_TRY(check_sample_text(columns));
    std::vector<PhasePrefix> prefixes;
    std::string edited_line;
    if (raw.sample_columns.has_unusual_values) {
      FIDELIS_TRY(check_sample_values(columns));
      prefixes = rewrite_line(line, columns, list_field_types(columns), edited_line);
      line = edited_line;
    }
    if (!prefixes.empty() && !allows_phase_prefixes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the GT of sample {} begins with a phase indicator, which needs "
                        "##fileformat=VCFv4.4 or later",
                        prefixes[0].sample_index + 1);
    }
    FIDELIS_CHECK(kputsn(line.data(), line.size(), ks_clear(&text)) >= 0);
    if (vcf_parse(&text, header.pointer.get(), record.get()) != 0 || record->errcode != 0) {
      const std::string context =
          fmt::format("the record at {}:{}", columns.texts[kChrom], columns.texts[kPos]);
      if (const Status status = check_sample_values(columns); !status)
        return status.get_error().add_context(context);
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has an invalid GT, or more values than FORMAT has keys", context);
    }
    store_phase_prefixes(prefixes, *record);
    append_record(output, *record);
    return {};
  }
};

TextParser::TextParser(std::string header_text, size_t sample_count)
    : header_text_(std::move(header_text)), sample_count_(sample_count) {}

TextParser::~TextParser() = default;

Result<std::unique_ptr<TextParser::Context>> TextParser::acquire_context() {
  if (const MutexLock lock(mutex_); !idle_contexts_.empty()) {
    std::unique_ptr<Context> context = std::move(idle_contexts_.back());
    idle_contexts_.pop_back();
    return context;
  }
  auto context = std::make_unique<Context>();
  context->header = FIDELIS_TRY(ParsedHeader::parse_lines(header_text_));
  context->allows_phase_prefixes = has_vcf_version(header_text_, kPhasePrefixVersion);
  bcf_hdr_t* header = context->header.pointer.get();
  for (size_t index = 0; index < sample_count_; ++index) {
    FIDELIS_CHECK(bcf_hdr_add_sample(header, std::to_string(index + 1).c_str()) == 0);
  }
  FIDELIS_CHECK(bcf_hdr_sync(header) == 0);
  return context;
}

Result<RawRecords> TextParser::parse_lines(std::span<const RawRecord> lines) {
  const CLocaleScope locale_scope;
  std::unique_ptr<Context> context = FIDELIS_TRY(acquire_context());
  context->output.clear();
  std::vector<size_t> offsets = {0};
  for (const RawRecord& line : lines) {
    const Status status = context->parse_line(line, sample_count_);
    if (!status) return add_line_number(status.get_error(), line.number);
    offsets.push_back(context->output.size());
  }
  RawRecords result{.storage = Buffer::copy_from(context->output)};
  for (size_t index = 0; index < lines.size(); ++index) {
    const uint8_t* start = result.storage.data();
    result.records.push_back(
        {{start + offsets[index], start + offsets[index + 1]}, lines[index].number});
  }
  const MutexLock lock(mutex_);
  for (const std::string& key : context->underflow_keys) {
    if (underflow_keys_.insert(key).second)
      log_warning("{} has values below 1e-45, which a 32-bit Float rounds to 0", key);
  }
  if (context->output.size() <=
      std::max(kMaxIdleBufferBytes, kMaxIdleBytesPerSample * sample_count_))
    idle_contexts_.push_back(std::move(context));
  return result;
}

}  // namespace fidelis
