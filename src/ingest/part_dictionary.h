#pragma once

#include "formats/vcf/input/batch_reader.h"
#include "ingest/ingest_attempt.h"
#include "proto/ingest_part.pb.h"

namespace fidelis {

/// A part's view of the header lines that all parts of its batch share. They assign each name its
/// index for good, but a line's Type, Number or length applies only as long as the writer that
/// lists it runs or has finished. Not thread-safe.
class PartDictionary {
 public:
  explicit PartDictionary(IngestAttempt& attempt) : attempt_(attempt) {}

  /// A BatchReader::HeaderExtender. Errors: kInvalidArgument for a conflict with another part.
  Result<BatchHeader> extend_header(BatchHeader& header, const BatchReader::NameAdder& add_names);

  void describe_part(proto::PartDescription& part) const;

 private:
  Status send_request(const proto::ExtendDictionaryRequest& request);

  IngestAttempt& attempt_;
  proto::ExtendDictionaryResponse state_;
};

}  // namespace fidelis
