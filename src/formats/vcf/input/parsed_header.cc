#include "formats/vcf/input/parsed_header.h"

#include <strings.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <utility>

#include "base/text.h"
#include "formats/vcf/filter_brackets.h"
#include "formats/vcf/input/c_locale_scope.h"

namespace fidelis {
namespace {

/// htslib sizes its dictionaries by the largest IDX attribute.
Status check_dictionary_index(const bcf_hrec_t& record, size_t max_index) {
  for (int key_index = 0; key_index < record.nkeys; ++key_index) {
    if (strcasecmp(record.keys[key_index], "IDX") != 0) continue;
    const int64_t index = std::strtoll(record.vals[key_index], nullptr, 10);
    if (index >= 0 && std::cmp_less_equal(index, max_index)) continue;
    return make_error(ErrorCode::kInvalidArgument, "the header has IDX={}, outside 0 to {}", index,
                      max_index);
  }
  return {};
}

}  // namespace

Result<ParsedHeader> ParsedHeader::parse_lines(std::string_view meta_lines) {
  const CLocaleScope locale_scope;
  std::vector<std::string_view> lines = split_text(meta_lines, '\n');
  // BCF reserves index 0 for PASS.
  lines.insert(lines.begin() + 1, "##FILTER=<ID=PASS,Description=\"All filters passed\">");
  ParsedHeader header;
  header.pointer.reset(bcf_hdr_init("r"));
  const size_t max_index = meta_lines.size() + (1 << 20);
  for (const std::string_view line : lines) FIDELIS_TRY(header.append_line(line, max_index));
  FIDELIS_CHECK(bcf_hdr_sync(header.pointer.get()) == 0);
  return header;
}

Status ParsedHeader::append_line(std::string_view line, size_t max_index) const {
  const std::optional<EncodedFilterLine> encoded = encode_filter_brackets(line);
  const std::string text = (encoded ? encoded->text : std::string(line)) + '\n';
  int size_bytes = 0;
  std::unique_ptr<bcf_hrec_t, void (*)(bcf_hrec_t*)> record(
      bcf_hdr_parse_line(pointer.get(), text.c_str(), &size_bytes), bcf_hrec_destroy);
  if (record == nullptr && size_bytes >= 0) return {};
  if (record != nullptr) FIDELIS_TRY(check_dictionary_index(*record, max_index));
  if (const int index = record && encoded ? bcf_hrec_find_key(record.get(), "ID") : -1;
      index >= 0) {
    const std::string& name = encoded->original_name;
    FIDELIS_CHECK(bcf_hrec_set_val(record.get(), index, name.c_str(), name.size(), 0) == 0);
  }
  if (record == nullptr || bcf_hdr_add_hrec(pointer.get(), record.get()) < 0) {
    return make_error(ErrorCode::kInvalidArgument, "htslib cannot parse the header line \"{:.60}\"",
                      line);
  }
  // The header owns it now.
  std::ignore = record.release();
  return {};
}

}  // namespace fidelis
