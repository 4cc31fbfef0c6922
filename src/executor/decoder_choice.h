#pragma once

#include <deque>

#include "executor/source_choice.h"
#include "proto/stripe.pb.h"
#include "reed_solomon/reed_solomon.h"

/// Chooses the machine that reconstructs a lost primary (journal/node-parity.md).
namespace fidelis {

/// One of this many nodes works while 3 machines are down.
inline constexpr size_t kMaxDecoderCount = kParitySlotCount + 1;

/// Returns the nodes of the stripe's other primaries, in an order that depends only on the slot
/// and the nodes' IDs, so that all clients share the first one's cache.
std::deque<uint32_t> rank_decoder_nodes(const proto::Stripe& stripe, uint32_t slot_index);

/// Returns the one of `decoder_node_ids` to which the first delegates `page_index`. Any long read
/// is spread over several. `decoder_node_ids` is from rank_decoder_nodes(), and has at least 2.
uint32_t choose_delegate_node(const std::deque<uint32_t>& decoder_node_ids, uint64_t page_index,
                              bool has_rotating_disks);

/// Whether a node should decode the pages of a parity source.
bool prefers_decoder_node(const proto::Slot& slot, const RankedSource& parity);

}  // namespace fidelis
