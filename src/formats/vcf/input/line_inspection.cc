#include "formats/vcf/input/line_inspection.h"

#include <charconv>
#include <map>

#include "formats/vcf/input/c_locale_scope.h"
#include "formats/vcf/input/record_decoder.h"
#include "formats/vcf/input/reserved_keys.h"

namespace fidelis {
namespace {

using enum VcfColumns::Index;

Status check_site_values(const VcfColumns& columns) {
  const std::string_view text = columns.texts[kPos];
  uint32_t position = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), position);
  if (error != std::errc() || end != text.end() || position > kMaxPosition) {
    return make_error(ErrorCode::kInvalidArgument, "POS \"{:.60}\" is not an integer from 0 to {}",
                      text, kMaxPosition);
  }
  if (columns.texts[kRef].empty()) return make_error(ErrorCode::kInvalidArgument, "REF is empty");
  const std::string_view quality = columns.texts[kQual];
  if (!quality.empty() && quality.find(',') == std::string_view::npos &&
      check_numbers(quality, /*is_float=*/true) != NumberStatus::kInvalid)
    return {};
  return make_error(ErrorCode::kInvalidArgument, "QUAL \"{:.60}\" is not a number", quality);
}

/// Calls `function` with each name that htslib will look up, and with the value of an INFO key.
template <typename Function>
void visit_names(const VcfColumns& columns, Function function) {
  function(NameKind::kContig, columns.texts[kChrom], "");
  const auto visit_list = [&](NameKind kind, std::string_view list, char separator) {
    if (list == ".") return;
    if (separator == ';' && list.ends_with(';')) list.remove_suffix(1);
    for (const std::string_view name : split_text(list, separator)) function(kind, name, "");
  };
  visit_list(NameKind::kFilter, columns.texts[kFilter], ';');
  columns.visit_info([&](std::string_view name, std::string_view value) {
    function(NameKind::kInfo, name, value);
  });
  visit_list(NameKind::kFormat, columns.texts[kFormat], ':');
}

/// Whether `values` would be returned as they are written, if they were stored as `type`.
bool keeps_text(std::string_view type, std::string_view values) {
  if (values.empty() || type == "String") return true;
  if (type == "Flag" || check_numbers(values, type == "Float") != NumberStatus::kValid)
    return false;
  return type == "Integer" ||
         std::ranges::all_of(split_text(values, ','), [](std::string_view text) {
           return text == "." ||
                  text == fmt::format("{:g}", std::strtof(std::string(text).c_str(), nullptr));
         });
}

/// `info_values` are those of an INFO key.
bool needs_string_type(NameKind kind, std::string_view name, std::string_view info_values,
                       const VcfColumns& columns) {
  const std::optional<HeaderKey> key = find_reserved_key(kind, name);
  // As Strings, these would give the record no span.
  if (!key || name == "END" || name == "SVLEN" || name == "LEN") return false;
  if (kind == NameKind::kInfo || key->type == "String") return !keeps_text(key->type, info_values);
  const std::vector<std::string_view> names = split_text(columns.texts[kFormat], ':');
  const size_t index = std::ranges::find(names, name) - names.begin();
  return std::ranges::any_of(split_text(columns.texts[kSamples], '\t'), [&](std::string_view cell) {
    const std::vector<std::string_view> values = split_text(cell, ':');
    return index < values.size() && !keeps_text(key->type, values[index]);
  });
}

}  // namespace

Result<VcfColumns> VcfColumns::split_line(std::string_view line) {
  if (line.starts_with('#')) {
    return make_error(ErrorCode::kInvalidArgument, "header line \"{:.60}\" after the #CHROM line",
                      line);
  }
  if (line.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the line contains a NUL byte");
  }
  VcfColumns columns;
  for (size_t index = 0; index < kSamples; ++index) {
    const size_t end = line.find('\t');
    if (end == std::string_view::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "found {} tab-separated columns, expected 9 and one per sample", index + 1);
    }
    columns.texts[index] = line.substr(0, end);
    line.remove_prefix(end + 1);
  }
  columns.texts[kSamples] = line;
  return columns;
}

Result<std::vector<UndeclaredName>> inspect_lines(std::span<RawRecord> lines,
                                                  const BatchHeader& header) {
  const CLocaleScope locale_scope;
  std::vector<UndeclaredName> undeclared_names;
  // Indexes into `undeclared_names`; absent for a declared name.
  std::map<std::pair<NameKind, std::string_view>, std::optional<size_t>> name_indexes;
  for (RawRecord& line : lines) {
    const Result<VcfColumns> columns = VcfColumns::split_line(view_as_text(line.bytes));
    if (!columns) return add_line_number(columns.get_error(), line.number);
    const Status status = check_site_values(*columns);
    if (!status) return add_line_number(status.get_error(), line.number);
    line.sample_columns = summarize_sample_columns(columns->texts[kSamples]);
    visit_names(*columns, [&](NameKind kind, std::string_view name, std::string_view values) {
      const auto [entry, is_new] = name_indexes.try_emplace({kind, name});
      std::optional<size_t>& index = entry->second;
      if (is_new && !header.is_declared(kind, std::string(name))) {
        index = undeclared_names.size();
        undeclared_names.push_back({kind, std::string(name), line.number});
      }
      if (!index) return;
      bool& needs_string = undeclared_names[*index].needs_string;
      needs_string = needs_string || needs_string_type(kind, name, values, *columns);
    });
  }
  return undeclared_names;
}

}  // namespace fidelis
