#include "model/annotation_assembly.h"

#include "model/contig_name.h"

namespace fidelis {

Status check_assembly(const std::map<std::string, uint64_t>& contig_lengths,
                      std::span<const proto::Contig> store_contigs) {
  if (contig_lengths.empty()) return {};
  std::map<std::string, std::string> names_by_normal_form;
  for (const auto& [name, length] : contig_lengths) {
    names_by_normal_form.emplace(normalize_contig_name(name), name);
  }
  for (const proto::Contig& contig : store_contigs) {
    const auto found = names_by_normal_form.find(normalize_contig_name(contig.name()));
    if (found == names_by_normal_form.end() || contig.length() == 0) continue;
    const std::string& name =
        contig_lengths.contains(contig.name()) ? contig.name() : found->second;
    const uint64_t length = contig_lengths.at(name);
    // hg19 and GRCh37 differ in their mitochondrial sequence alone.
    if (length == contig.length() || contig.name() == "chrM" || name == "chrM") continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the annotation is of another assembly: it gives {} length={}, but the store "
                      "has length={}",
                      name, length, contig.length());
  }
  return {};
}

}  // namespace fidelis
