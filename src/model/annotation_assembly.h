#pragma once

#include <map>
#include <span>
#include <string>

#include "base/result.h"
#include "proto/manifest.pb.h"

namespace fidelis {

/// Compares the `contig_lengths` of a gene annotation with the store. Errors: kFailedPrecondition.
Status check_assembly(const std::map<std::string, uint64_t>& contig_lengths,
                      std::span<const proto::Contig> store_contigs);

}  // namespace fidelis
