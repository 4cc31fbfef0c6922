#pragma once

#include "formats/pgen/hard_calls.h"

namespace fidelis::pgen {

/// Writes the categories of a record, as a difflist where that is short. Not thread-safe.
class MainTrackEncoder {
 public:
  /// Returns the track's bits of the record type.
  uint8_t append_track(const HardCalls& calls, Bytes& output);

 private:
  void append_other_samples(const HardCalls& calls, Category common, size_t length, Bytes& output);

  /// Scratch storage.
  std::vector<uint32_t> sample_indexes_;
  Bytes packed_categories_;
};

}  // namespace fidelis::pgen
