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
  /// Such as "GRCh37". They count only if `contig_lengths` show no known assembly.
  std::set<std::string> names;

  bool is_empty() const { return contig_lengths.empty() && names.empty(); }
};

/// Returns the assembly that a VCF header names in its first `##reference` and `##contig` lines,
/// and none if they name several.
std::set<std::string> find_header_assemblies(std::string_view header_text);

/// Whether a contig has its length in a known assembly. Another length proves nothing, since PLINK
/// writes the last position + 1.
bool has_known_length(std::span<const proto::Contig> contigs);

/// `store_names` are of find_header_assemblies(), and count only without has_known_length().
/// Errors: kFailedPrecondition if the store has another assembly.
Status check_assembly(const StatedAssembly& assembly, std::span<const proto::Contig> store_contigs,
                      const std::set<std::string>& store_names);

/// The same for a new batch, which states its assembly by its lengths, or else in its header.
Status check_batch_assembly(const proto::Manifest& manifest,
                            std::span<const proto::Contig> store_contigs,
                            const std::set<std::string>& store_names);

}  // namespace fidelis
