#pragma once

#include <span>

#include "base/result.h"
#include "proto/ingest_part.pb.h"

/// Builds a batch's manifest from its parts, which are in part order and at least one. No I/O.
namespace fidelis {

/// Replaces the header, contigs and keys of `manifest`, and sets its digests. The header lines and
/// the contigs are in the order that one ingest of the parts' files would give their headers.
Status merge_part_headers(std::span<const proto::PartDescription> parts, proto::Manifest& manifest);

/// Adds the geometry and the profile to `manifest`, which has the samples and contigs.
/// Errors: kFailedPrecondition, naming the parts, for overlapping regions or conflicting phases.
Status merge_part_records(std::span<const proto::PartDescription> parts, proto::Manifest& manifest);

/// Returns the union of the headers of the part's files. Errors: kCorruption.
Result<std::string> read_part_header(const proto::PartDescription& part);

}  // namespace fidelis
