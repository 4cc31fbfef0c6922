#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "proto/manifest.pb.h"
#include "proto/stripe.pb.h"

namespace fidelis {

struct SampleGroupRange {
  uint32_t first_index = 0;
  uint32_t count = 0;
};

/// The sparse chunks and the counts chunk that each site group of a batch gets. The default has
/// none.
struct SparseLayout {
  static SparseLayout choose_layout(const proto::Manifest& manifest);

  /// The sparse chunks of a site group divide its tiles evenly.
  uint32_t get_range_count() const;
  SampleGroupRange get_range(uint32_t range_index) const;
  /// Returns the unbuilt sparse slot that belongs to a slot of `stripe`, if one does.
  std::optional<proto::SparseSlot> make_sparse_slot(const proto::Stripe& stripe,
                                                    uint32_t slot_index) const;

  bool operator==(const SparseLayout&) const = default;

  uint32_t sample_group_count = 0;
  bool has_sparse_chunks = false;
  bool has_counts_chunks = false;
};

/// Whether one of `sample_indexes` is in `groups`.
bool contains_any_sample(const proto::Manifest& manifest, SampleGroupRange groups,
                         std::span<const uint32_t> sample_indexes);

}  // namespace fidelis
