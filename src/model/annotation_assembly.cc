#include "model/annotation_assembly.h"

#include <algorithm>

#include "model/assembly_names.h"
#include "model/contig_name.h"
#include "model/refseq_chromosomes.h"

namespace fidelis {
namespace {

Status check_contig_lengths(const std::map<std::string, uint64_t>& contig_lengths,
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
                      "it is of another assembly: it gives {} length={}, but the store "
                      "has length={}",
                      name, length, contig.length());
  }
  return {};
}

Status check_assembly_name(const std::string& name, std::span<const proto::Contig> store_contigs) {
  std::map<std::string, uint64_t> store_lengths;
  for (const proto::Contig& contig : store_contigs) {
    if (contig.length() != 0) store_lengths[normalize_contig_name(contig.name())] = contig.length();
  }
  for (const std::string_view known_name : {"GRCh37", "GRCh38"}) {
    for (const Chromosome& chromosome : list_chromosomes(known_name)) {
      const auto stored = store_lengths.find(normalize_contig_name(std::string(chromosome.name)));
      if (stored == store_lengths.end()) continue;
      if ((stored->second == chromosome.length) == (name == known_name)) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "its text or file name states the assembly {}, but the store's chromosome "
                        "{} has length={}, {} in {}; convert the coordinates, or correct that name",
                        name, chromosome.name, stored->second, name == known_name ? "unlike" : "as",
                        known_name);
    }
  }
  return {};
}

Status check_header_assembly(const StatedAssembly& assembly, const std::string& store_name) {
  if (!assembly.contig_lengths.empty()) {
    std::vector<proto::Contig> contigs;
    for (const auto& [name, length] : assembly.contig_lengths) {
      contigs.emplace_back().set_name(name);
      contigs.back().set_length(length);
    }
    if (check_assembly_name(store_name, contigs)) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "its contig lengths are of another assembly than {}, which the batches' "
                      "headers state",
                      store_name);
  }
  for (const std::string& name : assembly.names) {
    if (name == store_name) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "its text or file name states the assembly {}, but the batches' headers "
                      "state {}; convert the coordinates, or correct that name",
                      name, store_name);
  }
  return {};
}

}  // namespace

std::set<std::string> find_header_assemblies(std::string_view header_text) {
  std::set<std::string> names;
  for (const std::string_view prefix : {"\n##reference=", "\n##contig="}) {
    const size_t offset = header_text.find(prefix);
    if (offset == header_text.npos) continue;
    const std::string_view rest = header_text.substr(offset + prefix.size());
    names.merge(find_assembly_names(rest.substr(0, rest.find('\n'))));
  }
  return names;
}

Status check_assembly(const StatedAssembly& assembly, std::span<const proto::Contig> store_contigs,
                      const std::set<std::string>& store_names) {
  if (store_names.size() == 1 && std::ranges::none_of(store_contigs, &proto::Contig::length))
    return check_header_assembly(assembly, *store_names.begin());
  if (!assembly.contig_lengths.empty())
    return check_contig_lengths(assembly.contig_lengths, store_contigs);
  for (const std::string& name : assembly.names)
    FIDELIS_TRY(check_assembly_name(name, store_contigs));
  return {};
}

}  // namespace fidelis
