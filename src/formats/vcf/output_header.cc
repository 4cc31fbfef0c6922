#include "formats/vcf/output_header.h"

#include "formats/vcf/filter_brackets.h"
#include "formats/vcf/genotype_phase.h"
#include "model/vcf_version.h"

namespace fidelis {
namespace {

std::string format_header_text(const OutputHeader& header, bool is_bcf) {
  std::string text;
  std::vector<std::string> used_names = header.key_names;
  for (const HeaderLine& line : header.lines) {
    // A reader that cannot parse the line loses its IDX, and gives records the names of other keys.
    const auto encoded = is_bcf ? encode_filter_brackets(line.text, used_names) : std::nullopt;
    if (encoded) used_names.emplace_back(HeaderLine{encoded->text}.find_attribute("ID"));
    text += encoded ? encoded->text : line.text;
    if (is_bcf && line.dictionary_index != kNoKey) {
      text.insert(text.size() - 1, ",IDX=" + std::to_string(line.dictionary_index));
    }
    text += '\n';
  }
  text += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO";
  if (!header.sample_names.empty()) text += "\tFORMAT";
  for (const std::string& name : header.sample_names) text.append("\t").append(name);
  return text + '\n';
}

}  // namespace

bool OutputHeader::has_absolute_phases() const {
  return !lines.empty() && has_vcf_version(lines[0].text, kPhasePrefixVersion);
}

void append_vcf_header(const OutputHeader& header, OutputBuffer& output) {
  output.append_text(format_header_text(header, false));
}

void append_bcf_header(const OutputHeader& header, OutputBuffer& output) {
  const std::string text = format_header_text(header, true) + '\0';
  Bytes prefix = {'B', 'C', 'F', 2, 2};
  append_fixed(prefix, static_cast<uint32_t>(text.size()));
  output.append_bytes(prefix);
  output.append_text(text);
}

}  // namespace fidelis
