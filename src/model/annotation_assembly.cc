#include "model/annotation_assembly.h"

#include <algorithm>

#include "model/assembly_lengths.h"
#include "model/assembly_names.h"
#include "model/contig_name.h"

namespace fidelis {
namespace {

struct KnownLength {
  std::string_view assembly_name;
  const proto::Contig* contig = nullptr;
};

/// Returns the first contig that has its length in a known assembly, or none.
KnownLength find_known_length(std::span<const proto::Contig> contigs) {
  const ContigNaming naming(contigs);
  for (const proto::Contig& contig : contigs) {
    if (contig.length() == 0 || contig.name().size() > kMaxChromosomeNameSize) continue;
    const std::string_view name =
        find_length_assembly(naming.normalize_name(contig.name()), contig.length());
    if (!name.empty()) return {name, &contig};
  }
  return {};
}

Status check_contig_lengths(std::span<const proto::Contig> contigs,
                            std::span<const proto::Contig> store_contigs) {
  if (contigs.empty()) return {};
  const ContigFinder finder(contigs);
  std::map<std::string_view, uint64_t> lengths;
  for (const proto::Contig& contig : contigs) lengths.emplace(contig.name(), contig.length());
  for (const proto::Contig& contig : store_contigs) {
    const std::string name = finder.find_name(contig.name());
    if (name.empty() || contig.length() == 0 || lengths.at(name) == contig.length()) continue;
    // hg19 and GRCh37 differ in their mitochondrial sequence alone, and XY is a part of X.
    const std::string form = normalize_contig_name(name);
    if (contig.name() == "chrM" || name == "chrM" || form != normalize_contig_name(contig.name()))
      continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "it is of another assembly: it gives {} length={}, but the store "
                      "has length={}",
                      name, lengths.at(name), contig.length());
  }
  return {};
}

Status check_stated_names(const KnownLength& known, const std::set<std::string>& stated_names,
                          const KnownLength& store_known,
                          const std::set<std::string>& store_names) {
  const auto list_names = [](const KnownLength& length, const std::set<std::string>& names) {
    return length.contig == nullptr ? names : std::set{std::string(length.assembly_name)};
  };
  for (const std::string& name : list_names(known, stated_names)) {
    for (const std::string& store_name : list_names(store_known, store_names)) {
      if (name == store_name) continue;
      const std::string store_evidence =
          store_known.contig == nullptr
              ? "the batches' headers state " + store_name
              : fmt::format("the store's chromosome {} has length={}, as in {}",
                            normalize_contig_name(store_known.contig->name()),
                            store_known.contig->length(), store_name);
      if (known.contig != nullptr) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "its contig lengths are of another assembly: {}, but {}", name,
                          store_evidence);
      }
      return make_error(ErrorCode::kFailedPrecondition,
                        "its text or file name states the assembly {}, but {}; convert the "
                        "coordinates, or correct that name",
                        name, store_evidence);
    }
  }
  return {};
}

}  // namespace

std::set<std::string> find_header_assemblies(std::string_view header_text) {
  std::set<std::string> names;
  for (const std::string_view prefix : {"\n##reference=", "\n##contig="}) {
    for (size_t offset = header_text.find(prefix); offset != header_text.npos;
         offset = header_text.find(prefix, offset + 1)) {
      const std::string_view rest = header_text.substr(offset + prefix.size());
      names.merge(find_assembly_names(rest.substr(0, rest.find('\n'))));
      if (prefix == "\n##contig=") break;
    }
  }
  if (names.size() > 1) names.clear();
  return names;
}

bool has_known_length(std::span<const proto::Contig> contigs) {
  return find_known_length(contigs).contig != nullptr;
}

Status check_assembly(const StatedAssembly& assembly, std::span<const proto::Contig> store_contigs,
                      const std::set<std::string>& store_names) {
  if (assembly.is_empty()) return {};
  std::vector<proto::Contig> contigs;
  for (const auto& [name, length] : assembly.contig_lengths) {
    contigs.emplace_back().set_name(name);
    contigs.back().set_length(length);
  }
  const KnownLength known = find_known_length(contigs);
  const KnownLength store_known = find_known_length(store_contigs);
  // Where only one side has true lengths, the other's may be PLINK's.
  if (known.assembly_name.empty() == store_known.assembly_name.empty())
    FIDELIS_TRY(check_contig_lengths(contigs, store_contigs));
  return check_stated_names(known, assembly.names, store_known, store_names);
}

Status check_batch_assembly(const proto::Manifest& manifest,
                            std::span<const proto::Contig> store_contigs,
                            const std::set<std::string>& store_names) {
  const std::vector<proto::Contig> contigs(manifest.contigs().begin(), manifest.contigs().end());
  const std::set<std::string> names = find_header_assemblies(manifest.header_text());
  // An earlier release may have mixed assemblies. A batch of any of them changes nothing.
  if (store_names.size() > 1 && std::ranges::includes(store_names, names)) return {};
  const Status status = check_stated_names(find_known_length(contigs), names,
                                           find_known_length(store_contigs), store_names);
  return status ? status : status.get_error().add_context("the batch's header");
}

}  // namespace fidelis
