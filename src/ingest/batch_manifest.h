#pragma once

#include "codec/tile_encoder.h"
#include "formats/vcf/input/batch_reader.h"
#include "ingest/ingest_options.h"
#include "proto/coordinator.pb.h"

/// Conversions between a batch's header and its manifest.
namespace fidelis {

/// Returns the manifest's name, samples, header, contigs and keys as `reader` has them so far.
proto::Manifest describe_batch(const BatchReader& reader, const IngestOptions& options,
                               uint64_t attempt_id);

/// Replaces the header, the contigs and the keys of `manifest`, and clears its contig order.
void describe_header(const BatchHeader& header, const IngestOptions& options,
                     proto::Manifest& manifest);

/// Makes undeclared keys take the store's definitions.
void adopt_store_keys(const proto::BeginIngestResponse& response, BatchHeader& header);

bool is_position_field(const std::string& name, const IngestOptions& options);

std::vector<FieldSpec> list_fields(const std::vector<HeaderKey>& format_keys,
                                   const IngestOptions& options);

/// Errors: kInvalidArgument, with a suggestion, for a position field that is not in `format_keys`.
Status check_position_fields(const std::vector<HeaderKey>& format_keys,
                             const IngestOptions& options);

}  // namespace fidelis
