#include "ingest/stripe_packer.h"

#include <algorithm>

namespace fidelis {
namespace {

/// A stripe is released at once when its mean chunk is within this fraction of its largest.
constexpr double kMaxPaddingFraction = 0.02;
/// With this many stripes' worth of chunks waiting, the most even stripe is released anyway.
constexpr size_t kMaxWaitingStripeCount = 8;

uint64_t get_chunk_size(const PendingChunk& chunk) { return chunk.slot.primary().size_bytes(); }

double get_padding_fraction(std::span<const PendingChunk> chunks) {
  uint64_t size_bytes = 0;
  for (const PendingChunk& chunk : chunks) size_bytes += get_chunk_size(chunk);
  return 1 - (static_cast<double>(size_bytes) /
              static_cast<double>(get_chunk_size(chunks.front()) * chunks.size()));
}

}  // namespace

PendingStripe StripePacker::add_chunk(PendingChunk chunk) {
  const auto position =
      std::ranges::upper_bound(chunks_, get_chunk_size(chunk), std::greater(), get_chunk_size);
  chunks_.insert(position, std::move(chunk));
  size_t best_index = 0;
  double least_padding = 1;
  for (size_t index = 0; index + data_slot_count_ <= chunks_.size(); ++index) {
    const double padding =
        get_padding_fraction(std::span(chunks_).subspan(index, data_slot_count_));
    if (padding >= least_padding) continue;
    best_index = index;
    least_padding = padding;
  }
  if (least_padding > kMaxPaddingFraction &&
      chunks_.size() < kMaxWaitingStripeCount * data_slot_count_) {
    return {};
  }
  return take_stripe(best_index, data_slot_count_);
}

std::vector<PendingStripe> StripePacker::take_remaining_stripes() {
  std::vector<PendingStripe> stripes;
  while (!chunks_.empty()) {
    stripes.push_back(take_stripe(0, std::min(data_slot_count_, chunks_.size())));
  }
  return stripes;
}

PendingStripe StripePacker::take_stripe(size_t first_index, size_t chunk_count) {
  const auto first = chunks_.begin() + first_index;
  PendingStripe stripe(std::make_move_iterator(first),
                       std::make_move_iterator(first + chunk_count));
  chunks_.erase(first, first + chunk_count);
  return stripe;
}

}  // namespace fidelis
