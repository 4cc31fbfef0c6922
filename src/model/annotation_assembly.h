#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "base/result.h"
#include "proto/manifest.pb.h"

namespace fidelis {

/// What a file of regions or genes says about its reference assembly.
struct StatedAssembly {
  std::map<std::string, uint64_t> contig_lengths;
  /// Such as "GRCh37". They count only without `contig_lengths`.
  std::set<std::string> names;

  bool is_empty() const { return contig_lengths.empty() && names.empty(); }
};

/// Returns the assemblies that a VCF header names in its first `##reference` and `##contig` lines.
std::set<std::string> find_header_assemblies(std::string_view header_text);

/// `store_names` are of find_header_assemblies(), and count only if no contig has a length.
/// Errors: kFailedPrecondition if the store has another assembly.
Status check_assembly(const StatedAssembly& assembly, std::span<const proto::Contig> store_contigs,
                      const std::set<std::string>& store_names);

}  // namespace fidelis
