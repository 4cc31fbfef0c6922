#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "proto/manifest.pb.h"
#include "proto/node.pb.h"

namespace fidelis {

/// A recovery skips this many stripe indexes of an ingest in parts, because the lost catalog may
/// have issued some that no chunk shows yet.
inline constexpr uint32_t kStripeIndexGap = 1 << 14;

/// A chunk file that a node holds.
struct DescribedChunk {
  uint32_t node_id = 0;
  std::string machine;
  proto::ChunkDescriptor descriptor;
};

struct RecoveredStripe {
  proto::Stripe stripe;
  /// At least k slots have a source.
  bool is_readable = false;
};

/// A RecoveredStripe in a fraction of its memory.
struct SerializedStripe {
  RecoveredStripe parse_stripe() const;

  std::string content;
  bool is_readable = false;
  /// Its index was issued twice, and no chunk is known to have the expected content.
  bool is_ambiguous = false;
  /// Of an ambiguous stripe: the origin ID and the machines of each content, for the error message.
  std::string conflict_description;
  /// Of an ambiguous stripe: its readable erased version, or else its readable ingested contents,
  /// the most complete one first. catalog/part_verification.h selects among them.
  std::vector<proto::Stripe> candidates;
};

/// Of one attempt, by stripe index.
using StripeRecords = std::map<uint32_t, SerializedStripe>;

/// Errors: kNotFound if `stripes` has an ambiguous one at any of `stripe_indexes`.
Status check_unambiguous_stripes(const StripeRecords& stripes,
                                 const std::vector<uint32_t>& stripe_indexes);

/// Rebuilds a stripe record from the valid, non-empty `copies` of its chunks.
///
/// An erasure may have stopped half way, so it takes the version with the most readable slots, and
/// the newest of those. Each chunk gets its copy of the highest generation that keeps the machines
/// distinct, or no location. Maintenance deletes the other copies once the stripe is complete.
/// Its generation exceeds all that catalogs before `epoch_number` have issued.
/// With `prefers_erased_version`, version 0 does not replace a readable later one.
RecoveredStripe recover_stripe(std::vector<DescribedChunk> copies, uint32_t epoch_number = 0,
                               bool prefers_erased_version = false);

/// As recover_stripe(), without the copies of other part writers than `writer_ids`, to which a lost
/// catalog has issued the same index. Formats 1 and 2 have no writer IDs in chunks and manifests,
/// so among their different contents it takes the only one that matches the site groups of
/// `manifest`, if given, or the only one that has been written completely while no other is
/// readable. Otherwise the stripe is ambiguous, as is a content that may be a killed writer's while
/// the batch's own is unreadable.
SerializedStripe recover_writer_stripe(std::vector<DescribedChunk> copies,
                                       const std::set<uint64_t>& writer_ids,
                                       const proto::Manifest* manifest = nullptr,
                                       uint32_t epoch_number = 0);

/// As recover_stripe(), among the versions that have one of `origin_ids`
/// (catalog/stripe_origins.h). Another content's chunk counts where it has the same digest. The
/// stripe is ambiguous if several of those IDs are readable. Returns nothing if no copy has one.
std::optional<SerializedStripe> recover_origin_stripe(const std::vector<DescribedChunk>& copies,
                                                      const std::set<uint64_t>& origin_ids,
                                                      uint32_t epoch_number = 0);

}  // namespace fidelis
