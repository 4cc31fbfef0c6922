#include "query/rows/id_format.h"

#include <algorithm>
#include <array>
#include <cctype>

#include "base/byte_io.h"
#include "codec/typed_value.h"

namespace fidelis {
namespace {

/// In the order of IdFormat::Column.
constexpr std::array<std::string_view, 7> kColumnNames = {"%CHROM", "%POS", "%END",      "%ID",
                                                          "%REF",   "%ALT", "%FIRST_ALT"};

std::string_view read_string(ByteReader& reader) {
  return view_as_text(read_typed_value(reader).value_or(TypedValue{}).data);
}

std::string_view replace_empty_text(std::string_view text) { return text.empty() ? "." : text; }

}  // namespace

Result<IdFormat> IdFormat::parse_format(std::string_view text) {
  const auto make_format_error = [text] {
    return make_error(ErrorCode::kInvalidArgument,
                      "--set-id \"{}\" must have at least one of %CHROM, %POS, %END, %ID, %REF, "
                      "%ALT and %FIRST_ALT, no other tag, no letter, digit or {{ directly after a "
                      "tag, and no white space",
                      text);
  };
  IdFormat format;
  format.keeps_present_ids_ = text.starts_with('+');
  text.remove_prefix(format.keeps_present_ids_ ? 1 : 0);
  format.parts_.emplace_back();
  while (!text.empty()) {
    if (text[0] != '%') {
      // bcftools needs a backslash before an underscore.
      if (text.starts_with("\\_")) text.remove_prefix(1);
      if (static_cast<unsigned char>(text[0]) <= ' ' || text[0] == '\\') return make_format_error();
      format.parts_.back().prefix += text[0];
      text.remove_prefix(1);
      continue;
    }
    const auto* const name = std::ranges::find_if(
        kColumnNames, [&](std::string_view candidate) { return text.starts_with(candidate); });
    if (name == kColumnNames.end()) return make_format_error();
    format.parts_.back().column = static_cast<Column>(name - kColumnNames.begin());
    format.parts_.emplace_back();
    text.remove_prefix(name->size());
    // bcftools reads another tag, such as %POS0 or %ALT{0}.
    if (!text.empty() && (std::isalnum(static_cast<unsigned char>(text[0])) != 0 || text[0] == '{'))
      return make_format_error();
  }
  if (format.parts_.size() == 1) return make_format_error();
  return format;
}

bool IdFormat::has_column(Column column) const {
  return std::ranges::find(parts_, column, &Part::column) != parts_.end();
}

IdFormat IdFormat::add_symbolic_ends() const {
  IdFormat format = *this;
  format.appends_symbolic_ends_ = has_column(Column::kAlternate) && !has_column(Column::kEnd);
  return format;
}

void IdFormat::append_id(std::string_view contig, int64_t position, uint32_t reference_length,
                         ByteSpan id, ByteSpan alleles, Bytes& output) const {
  ByteReader id_reader(id);
  const std::string_view former_id = replace_empty_text(read_string(id_reader));
  if (keeps_present_ids_ && former_id != ".") return append_bytes(output, id);
  std::string text;
  for (const auto& [prefix, column] : parts_) {
    text += prefix;
    if (column == Column::kContig) text += contig;
    if (column == Column::kPosition) text += std::to_string(position + 1);
    if (column == Column::kEnd) text += std::to_string(position + reference_length);
    if (column == Column::kId) text += former_id;
    if (column < Column::kReference || column == Column::kNone) continue;
    ByteReader reader(alleles);
    if (column != Column::kReference) read_string(reader);
    text += replace_empty_text(read_string(reader));
    while (column == Column::kAlternate && !reader.get_remaining().empty())
      text.append(",").append(read_string(reader));
  }
  if (ByteReader reader(alleles);
      appends_symbolic_ends_ && read_string(reader).size() != reference_length) {
    text.append(":").append(std::to_string(position + reference_length));
  }
  append_typed_string(output, view_as_bytes(text));
}

ByteColumn IdFormat::format_ids(std::string_view contig, const SiteBlock& sites) const {
  ByteColumn ids;
  for (uint32_t index = 0; index < sites.get_site_count(); ++index) {
    append_id(contig, sites.positions[index], sites.reference_lengths[index],
              sites.ids.get_value(index), sites.alleles.get_value(index), ids.bytes);
    ids.finish_value();
  }
  return ids;
}

}  // namespace fidelis
