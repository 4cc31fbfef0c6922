#pragma once

#include "executor/session.h"
#include "formats/vcf/input/batch_reader.h"
#include "ingest/ingest_options.h"
#include "model/annotation_assembly.h"

namespace fidelis {

/// What a new batch's samples are at the sites that it lacks: --unlisted and --callable, or else
/// what the headers of its files record.
class BatchDeclaration {
 public:
  /// Reads the callable regions. Errors: kInvalidArgument for bad options or a bad file.
  static Result<BatchDeclaration> read_options(const IngestOptions& options);

  /// Adopts the recorded declaration if the options have none. Errors: kInvalidArgument if the
  /// options widen a recorded one; kFailedPrecondition for callable regions of another assembly.
  Status apply_headers(const BatchReader& reader, Session& session);

  /// Errors: kInvalidArgument if an adopted "reference" was recorded for another number of sites.
  Status check_site_count(uint64_t site_count) const;

  /// Has only the unlisted policy and the callable ranges.
  const proto::Manifest& get_manifest() const { return manifest_; }

 private:
  Status read_callable_ranges(const std::string& path);
  Status check_callable_assembly(const BatchHeader& header, Session& session) const;

  proto::Manifest manifest_;
  StatedAssembly callable_assembly_;
  std::optional<uint64_t> expected_site_count_;
};

}  // namespace fidelis
