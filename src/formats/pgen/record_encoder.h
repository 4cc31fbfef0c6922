#pragma once

#include <vector>

#include "formats/pgen/dosages.h"
#include "formats/pgen/main_track.h"
#include "formats/vcf/output_header.h"
#include "formats/vcf/output_record.h"

namespace fidelis::pgen {

/// Consecutive variant records, none of which depends on another.
struct EncodedRecords {
  Bytes bytes;
  /// One element per record.
  std::vector<uint8_t> types;
  std::vector<uint32_t> sizes;
};

/// Encodes GT, and DS where a record has it. Not thread-safe.
class RecordEncoder {
 public:
  /// `header` must outlive the encoder.
  RecordEncoder(const OutputHeader& header, HalfCallMode half_call_mode);

  /// Also adds the calls to `ploidies`, unless that is null. Errors: kUnsupported for more alleles
  /// than PLINK 2 reads, and for a half call with HalfCallMode::kError; those of load_dosages().
  Status append_record(const OutputRecord& record, EncodedRecords& output,
                       ObservedPloidies* ploidies);
  /// As HardCalls::find_mixed_haploid_sample(), for the latest record.
  std::optional<uint32_t> find_mixed_haploid_sample() const {
    return calls_.find_mixed_haploid_sample();
  }

 private:
  Status load_calls(const OutputRecord& record);
  /// Returns its bits of the record type.
  uint8_t append_dosage_tracks(Bytes& output);

  const std::span<const std::string> sample_names_;
  const int32_t genotype_key_index_;
  const int32_t dosage_key_index_;
  HardCalls calls_;
  std::vector<Dosage> dosages_;
  GenotypePacker packer_;
  MainTrackEncoder main_track_;
  /// Scratch storage.
  Bytes genotype_cells_;
  Bytes dosage_cells_;
  std::vector<uint32_t> sample_indexes_;
};

}  // namespace fidelis::pgen
