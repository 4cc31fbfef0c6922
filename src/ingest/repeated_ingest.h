#pragma once

#include "formats/vcf/input/batch_reader.h"
#include "ingest/ingest_options.h"
#include "proto/manifest.pb.h"

namespace fidelis {

/// Compares what changes the answers but is not in a batch's content digest: contig lengths,
/// Numbers, position fields and the meaning of phase bits. `reader` has read a repeated input, and
/// `stored` has the declarations that were stored for it, merged with those of any other parts.
/// Errors: kAlreadyExists, with the first difference.
Status compare_declarations(const BatchReader& reader, const IngestOptions& options,
                            const proto::Manifest& stored);

}  // namespace fidelis
