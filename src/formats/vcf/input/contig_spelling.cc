#include "formats/vcf/input/contig_spelling.h"

#include "base/text.h"
#include "model/header_line.h"

namespace fidelis {
namespace {

constexpr std::string_view kContigPrefix = "##contig=<ID=";
constexpr size_t kNotFound = std::string_view::npos;

/// Converts between the UCSC and the Ensembl name of a chromosome. Returns "" for another contig.
std::string get_other_spelling(std::string_view name) {
  if (name == "MT") return "chrM";
  if (name == "chrM") return "MT";
  const std::string number(name.substr(name.starts_with("chr") ? 3 : 0));
  if (number.empty() || number.find_first_not_of("0123456789XY") != kNotFound) return "";
  return number == name ? "chr" + number : number;
}

bool declares_contig(std::string_view meta_lines, const std::string& name) {
  const std::string start = std::string(kContigPrefix) + name;
  return meta_lines.find(start + ',') != kNotFound || meta_lines.find(start + '>') != kNotFound;
}

}  // namespace

void respell_contig_lines(const std::string& record_contig, std::string& meta_lines) {
  // chrM and MT can be different sequences, so they do not show a spelling.
  if (record_contig == "chrM" || record_contig == "MT") return;
  const std::string alias = get_other_spelling(record_contig);
  if (alias.empty() || declares_contig(meta_lines, record_contig) ||
      !declares_contig(meta_lines, alias)) {
    return;
  }
  std::string respelled_lines;
  for (const std::string_view text : split_text(meta_lines, '\n')) {
    HeaderLine line{std::string(text)};
    const std::string name(text.starts_with(kContigPrefix) ? line.find_attribute("ID") : "");
    const std::string other_name = get_other_spelling(name);
    if (!other_name.empty() && name.starts_with("chr") == alias.starts_with("chr") &&
        !declares_contig(meta_lines, other_name)) {
      line.text.replace(kContigPrefix.size(), name.size(), other_name);
    }
    if (!text.empty()) respelled_lines.append(line.text) += '\n';
  }
  meta_lines = std::move(respelled_lines);
}

}  // namespace fidelis
