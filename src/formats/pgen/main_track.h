#pragma once

#include "formats/pgen/hard_calls.h"

namespace fidelis::pgen {

/// Writes the categories of a record, as a difflist where that is short. Not thread-safe.
class MainTrackEncoder {
 public:
  explicit MainTrackEncoder(size_t sample_count);

  /// `words` are those of a HardCalls. Returns the track's bits of the record type.
  uint8_t append_track(std::span<const CallWord> words, Bytes& output);

 private:
  /// Fills the two planes.
  void join_words(std::span<const CallWord> words);
  /// `words` has all `length` samples outside `common`.
  void append_other_samples(std::span<const CallWord> words, Category common, size_t length,
                            Bytes& output);
  void append_all_samples(Bytes& output) const;

  const size_t sample_count_;
  /// The two bits of each sample's Category.
  std::vector<uint64_t> low_plane_;
  std::vector<uint64_t> high_plane_;
  /// Scratch storage.
  std::vector<CallWord> joined_words_;
  std::vector<uint32_t> sample_indexes_;
  Bytes categories_;
};

}  // namespace fidelis::pgen
