#pragma once

#include <span>
#include <vector>

#include "matrix/packed_calls.h"

namespace fidelis {

/// Evaluates the derivations of one tile from its packed GT, for a batch whose calls depend on no
/// other field. Not thread-safe.
class PackedDeriver {
 public:
  /// No derivation has a length range.
  PackedDeriver(std::span<const Derivation> derivations, uint32_t sample_count);

  /// The number of different records among the evidence.
  size_t get_site_count() const { return sites_.size(); }

  /// Copies `row` if it is evidence. Takes the sites in ascending order.
  void add_site(uint32_t site_index, const PackedRow& row);

  /// A record that was not added counts as not called. The result is valid until the next call.
  PackedDerivation derive_row(const Derivation& derivation);

 private:
  struct Site {
    uint64_t key = 0;
    /// Its ranges of `words_` and of `listed_codes_`.
    size_t first_word_index = 0;
    size_t word_count = 0;
    size_t first_code_index = 0;
    size_t code_count = 0;
  };

  const uint32_t sample_count_;
  std::vector<uint8_t> word_sample_counts_;
  /// Ascending by key.
  std::vector<Site> sites_;
  size_t next_site_index_ = 0;
  std::vector<GenotypeWord> words_;
  std::vector<ListedCode> listed_codes_;
  std::vector<PackedEvidence> evidence_;
  PackedRowStorage storage_;
};

}  // namespace fidelis
