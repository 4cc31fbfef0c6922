#pragma once

#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "codec/tile_reader.h"
#include "proto/stripe.pb.h"
#include "reed_solomon/reed_solomon.h"

/// Ranks the ways to read a slot. Pure functions of the plan; node health is applied later.
namespace fidelis {

enum class Source : uint8_t {
  /// Ranges of the sample-major chunk, or of the site chunk.
  kPrimary,
  /// Ranges of the position-major chunk, or of the site chunk's replica.
  kSecondary,
  /// Ranges of the primary, decoded from the same ranges of k other primaries.
  kParity,
  /// The whole primary, rebuilt with position-major chunks standing in for lost primaries.
  kRecovery,
};

/// Whether one node has the source's chunk.
constexpr bool is_direct(Source source) {
  return source == Source::kPrimary || source == Source::kSecondary;
}

/// Returns the chunks that a parity decode reads. A `data_slot_count` of 0 is unknown.
constexpr double count_parity_sources(uint32_t data_slot_count) {
  return (data_slot_count == 0 ? kMaxDataSlotCount : data_slot_count) + 1;
}

struct RankedSource {
  Source source = Source::kPrimary;
  /// Estimated bytes to read, with the index and a charge per range.
  double cost_bytes = 0;
  /// Whether the chunk's node runs the read's task, instead of sending the index and pages.
  bool runs_on_node = false;
  /// The bytes that the client would decode again, because a unit exceeds its memory.
  double repeated_decode_bytes = 0;
  /// The pages of the selected fields in one chunk, and the seeks between them.
  double page_bytes = 0;
  double range_count = 1;
  /// From the first of those pages to the last.
  double span_bytes = std::numeric_limits<double>::infinity();
  /// The chunks from which it reads those pages.
  double chunk_count = 1;
};

/// An estimate of what a scan selects from one tile.
struct TileReadShape {
  uint32_t tile_site_count = 0;
  uint32_t tile_sample_count = 0;
  uint32_t selected_site_count = 0;
  /// Runs of consecutive selected sites.
  uint32_t site_run_count = 1;
  uint32_t selected_sample_count = 0;
  /// Whether the position-major chunk holds the selected fields.
  bool has_position_major_fields = true;
  uint32_t selected_field_count = 1;
  /// The selected fields' share of the tile's bytes.
  double field_fraction = 1;
  /// The most sites of all the batch's selected samples that the client holds decoded. It decodes a
  /// longer unit several times.
  double max_decoded_site_count = std::numeric_limits<double>::infinity();
  /// Of the tile's stripe, or 0.
  uint32_t data_slot_count = 0;
  /// What the disks transfer in the time of a seek, if they rotate.
  double seek_bytes = 0;
};

/// Returns about the sites per codec unit of `source`, a power of two, without its index.
uint32_t estimate_unit_site_count(Source source, uint32_t tile_sample_count);

/// Returns about the size of the Cells operator's result, per selected site.
double estimate_result_site_bytes(const proto::Slot& slot, const TileReadShape& shape);

/// Returns the sources that can serve `shape`, the cheapest first. `forced_layout` applies only if
/// it has the fields. A source runs on its node where the Cells operator costs less than its pages.
std::vector<RankedSource> rank_tile_sources(const proto::Slot& slot, const TileReadShape& shape,
                                            std::optional<Layout> forced_layout);

/// Returns the cost of `source` divided by that of the first of `ranking`, rounded up.
uint32_t estimate_amplification(std::span<const RankedSource> ranking, Source source);

/// `prefers_replica` spreads the reads of a hot site chunk over both copies.
std::vector<RankedSource> rank_site_sources(const proto::Slot& slot, bool prefers_replica,
                                            uint32_t data_slot_count = 0);

}  // namespace fidelis
