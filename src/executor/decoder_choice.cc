#include "executor/decoder_choice.h"

#include <algorithm>

#include "executor/tuning.h"
#include "model/stripe_record.h"

namespace fidelis {

std::deque<uint32_t> rank_decoder_nodes(const proto::Stripe& stripe, uint32_t slot_index) {
  std::deque<uint32_t> node_ids;
  for (uint32_t index = 0; index < get_slot_count(stripe); ++index) {
    const uint32_t node_id = get_chunk(stripe, index, false).node_id();
    if (index != slot_index && node_id != 0) node_ids.push_back(node_id);
  }
  const uint64_t slot_hash =
      mix_bits(stripe.attempt_id() ^ mix_bits(uint64_t{stripe.stripe_index()} << 8 | slot_index));
  std::ranges::sort(node_ids, {}, [&](uint32_t node_id) { return mix_bits(slot_hash ^ node_id); });
  return node_ids;
}

uint32_t choose_delegate_node(const std::deque<uint32_t>& decoder_node_ids, uint64_t page_index,
                              bool has_rotating_disks) {
  const uint64_t block_page_count = has_rotating_disks ? tuning::kRotatingDelegatedBlockPageCount
                                                       : tuning::kDelegatedBlockPageCount;
  const size_t delegate_count = std::min(tuning::kMaxDelegateCount, decoder_node_ids.size() - 1);
  return decoder_node_ids[1 + (page_index / block_page_count % delegate_count)];
}

bool prefers_decoder_node(const proto::Slot& slot, const RankedSource& parity) {
  return slot.kind() == proto::SLOT_KIND_SITE ||
         parity.cost_bytes <= parity.chunk_count * tuning::kMaxNodeDecodedBytes;
}

}  // namespace fidelis
