#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "proto/manifest.pb.h"

namespace fidelis {

/// Finds the samples of a list of manifests by name. It includes withdrawn samples, so a withdrawal
/// leaves it valid, and a name may occur more than once. Immutable.
class SampleTable {
 public:
  using Manifests = std::vector<std::shared_ptr<const proto::Manifest>>;
  using Visitor = std::function<void(size_t manifest_index, uint32_t sample_index)>;

  /// If `manifests` begins with those of `base`, hashes only the names of the others. `base` may be
  /// null.
  static std::shared_ptr<const SampleTable> build_table(const Manifests& manifests,
                                                        std::shared_ptr<const SampleTable> base);

  void visit_matches(std::string_view sample_name, const Visitor& visit_match) const;

 private:
  /// A slot of an open-addressing hash table.
  struct Entry {
    uint32_t hash = 0;
    /// Counts the samples of all manifests from 1; 0 in an empty slot.
    uint32_t sample_number = 0;
  };

  void insert_entry(Entry entry);

  Manifests manifests_;
  /// The number of each manifest's first sample.
  std::vector<uint32_t> first_sample_numbers_;
  /// The size is a power of two.
  std::vector<Entry> entries_;
};

}  // namespace fidelis
