#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "ingest/ingest_options.h"
#include "ingest/input_records.h"
#include "proto/ingest_part.pb.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// A checksum of the names that records give their contig, FILTER, INFO and FORMAT values. It does
/// not depend on the dictionary indexes, or on the order of the records.
class NameChecksum {
 public:
  void add_site(const SiteBlock& sites, uint32_t site_index);
  /// `declarations` has the header whose indexes the sites use.
  uint64_t compute_checksum(const proto::Manifest& declarations) const;

 private:
  /// By contig index, and the kind and index of a name.
  std::map<std::tuple<uint32_t, NameKind, int32_t>, uint64_t> sums_;
};

/// The digest of a part of an earlier version lacks Numbers, contig lengths and the dictionaries of
/// BCF files. This compares them for the repeat of a stored part. Not thread-safe.
class LegacyPartCheck {
 public:
  /// The arguments must outlive the object.
  LegacyPartCheck(ScanClient& client, BatchReader& reader, const IngestOptions& options)
      : client_(client), reader_(reader), options_(options) {}

  /// For a batch that is not committed, call it before the reader's first record.
  Status load_finished_part(uint64_t attempt_id);
  void add_records(const InputRecords& records);
  /// Call it at the end of the input, if that has the stored legacy digest.
  /// Errors: kAlreadyExists, with the difference; those of a scan.
  Status compare_content() const;

 private:
  Result<bool> matches_finished_part() const;
  Result<bool> matches_committed_sites() const;

  ScanClient& client_;
  BatchReader& reader_;
  const IngestOptions& options_;
  const bool has_bcf_input_ = reader_.has_bcf_input();
  /// Absent once the batch is committed, which deletes the digests of the files.
  std::optional<proto::PartDescription> finished_part_;
  NameChecksum input_names_;
};

}  // namespace fidelis
