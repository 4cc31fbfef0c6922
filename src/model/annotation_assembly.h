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

/// Errors: kFailedPrecondition if the lengths of `store_contigs` show another assembly.
Status check_assembly(const StatedAssembly& assembly, std::span<const proto::Contig> store_contigs);

}  // namespace fidelis
