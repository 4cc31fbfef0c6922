#include "catalog/part_verification.h"

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <numeric>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "base/digest.h"
#include "base/log.h"
#include "catalog/catalog_keys.h"
#include "catalog/part_set.h"
#include "codec/site_chunk.h"
#include "codec/tile_reader.h"
#include "codec/typed_value.h"
#include "model/manifest_encoding.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

/// Each combination of contents may take one pass over the part.
constexpr size_t kMaxCombinationCount = 16;
/// A record's digest covers all samples, so all tiles of a site group are in memory at once.
constexpr uint64_t kMaxSiteGroupBytes = uint64_t{2} << 30;
constexpr size_t kMaxDecodedBytes = size_t{64} << 20;

std::vector<uint32_t> make_index_range(uint32_t first_index, uint32_t index_count) {
  std::vector<uint32_t> indexes(index_count);
  std::iota(indexes.begin(), indexes.end(), first_index);
  return indexes;
}

/// Returns rlen without the span that SVLEN or FORMAT/LEN has added to a record without END.
uint32_t infer_input_length(const SiteBlock& sites, uint32_t site) {
  ByteReader pairs(sites.info.pairs.get_value(site));
  while (const std::optional<InfoPair> pair = read_info_pair(pairs)) {
    if (pair->value.is_integer() && pair->value.shape.value_count == 1 &&
        pair->value.get_integer(0) == sites.get_end(site)) {
      return sites.reference_lengths[site];
    }
  }
  ByteReader alleles(sites.alleles.get_value(site));
  return read_typed_value(alleles).value_or(TypedValue()).data.size();
}

/// Recomputes a part's file digests from its chunks, as formats/vcf/input/record_decoder.cc and
/// BatchReader compute them from its input.
class PartVerifier {
 public:
  PartVerifier(const proto::PartDescription& description, const PrimaryLoader& load_primary)
      : description_(description), load_primary_(load_primary) {
    for (const std::string& text : description.file_digests()) {
      // A file without records has no page.
      if (const Digest digest = Digest::parse_bytes(text); digest != compute_digest({}))
        unmatched_digests_.push_back(digest);
    }
  }

  /// Errors: kCorruption unless `stripes` hold exactly the part; those of `load_primary`.
  Status verify_stripes(const std::vector<proto::Stripe>& stripes) && {
    FIDELIS_TRY(index_slots(stripes));
    std::set<uint32_t> group_indexes;
    for (const auto& [index, group] : description_.site_groups()) group_indexes.insert(index);
    for (const uint32_t index : group_indexes) FIDELIS_TRY(add_site_group(index));
    return check_match(unmatched_digests_.empty(), "file_digests");
  }

 private:
  /// A slot's kind, site group index and sample group index.
  using SlotKey = std::tuple<proto::SlotKind, uint32_t, uint32_t>;

  struct LoadedChunk {
    Buffer index;
    ChunkFragments fragments;
  };

  struct Tile {
    std::shared_ptr<const TileReader> reader;
    ChunkFragments fragments;
  };

  static Status check_match(bool is_equal, std::string_view field_name) {
    if (is_equal) return {};
    return make_error(ErrorCode::kCorruption, "the chunks do not have the part's {}", field_name);
  }

  uint32_t get_sample_group_count() const {
    return std::max(description_.sample_group_starts_size(), 1) - 1;
  }

  Status index_slots(const std::vector<proto::Stripe>& stripes) {
    for (const proto::Stripe& stripe : stripes) {
      for (uint32_t index = 0; index < get_data_slot_count(stripe); ++index) {
        const proto::Slot& slot = stripe.slots(static_cast<int>(index));
        const bool is_tile = slot.kind() == proto::SLOT_KIND_TILE;
        const SlotKey key(is_tile ? proto::SLOT_KIND_TILE : proto::SLOT_KIND_SITE,
                          slot.site_group_index(), is_tile ? slot.sample_group_index() : 0);
        FIDELIS_TRY(check_match(description_.site_groups().contains(slot.site_group_index()) &&
                                    slot.sample_group_index() < get_sample_group_count() &&
                                    slots_.try_emplace(key, &stripe, index).second,
                                "slots"));
      }
    }
    return check_match(
        slots_.size() == description_.site_groups().size() * (get_sample_group_count() + 1),
        "slots");
  }

  Result<LoadedChunk> load_chunk(const SlotKey& key, uint64_t& group_bytes) const {
    const auto [stripe, slot_index] = slots_.at(key);
    const proto::Chunk& chunk = get_chunk(*stripe, slot_index, false);
    group_bytes += chunk.size_bytes();
    if (group_bytes > kMaxSiteGroupBytes) {
      return make_error(ErrorCode::kUnsupported, "site_group_index={} exceeds max_bytes={}",
                        std::get<1>(key), kMaxSiteGroupBytes);
    }
    const Buffer payload = FIDELIS_TRY(load_primary_(*stripe, slot_index));
    FIDELIS_TRY(check_match(chunk.index_size_bytes() <= payload.size(), "index_size_bytes"));
    return LoadedChunk{payload.get_slice(0, chunk.index_size_bytes()), ChunkFragments(payload)};
  }

  Status add_site_group(uint32_t group_index) {
    const uint32_t site_count = description_.site_groups().at(group_index).site_count();
    uint64_t group_bytes = 0;
    std::vector<Tile> tiles;
    const auto& starts = description_.sample_group_starts();
    for (int index = 0; index + 1 < starts.size(); ++index) {
      const LoadedChunk chunk =
          FIDELIS_TRY(load_chunk({proto::SLOT_KIND_TILE, group_index, index}, group_bytes));
      const auto reader = FIDELIS_TRY(TileReader::open_index(chunk.index));
      FIDELIS_TRY(check_match(reader->get_site_count() == site_count &&
                                  reader->get_sample_count() == starts[index + 1] - starts[index],
                              "tile sizes"));
      tiles.push_back({reader, chunk.fragments});
    }
    const LoadedChunk chunk =
        FIDELIS_TRY(load_chunk({proto::SLOT_KIND_SITE, group_index, 0}, group_bytes));
    const auto reader = FIDELIS_TRY(SiteChunkReader::open_index(chunk.index));
    FIDELIS_TRY(check_match(reader->get_site_count() == site_count, "site_count"));
    uint32_t first_tile_site = 0;
    for (uint32_t index = 0; index < reader->get_pages().size(); ++index) {
      const SiteBlock sites = FIDELIS_TRY(reader->decode_whole_page(index, chunk.fragments));
      FIDELIS_TRY(add_page(sites, first_tile_site, tiles));
      first_tile_site += sites.get_site_count();
    }
    return {};
  }

  Status add_page(const SiteBlock& sites, uint32_t first_tile_site,
                  const std::vector<Tile>& tiles) {
    FIDELIS_TRY(check_match(!unmatched_digests_.empty(), "file_digests"));
    std::set<FieldId> distinct_field_ids;
    size_t max_record_bytes = 1;
    for (const RecordFormat& format : sites.formats) {
      size_t cell_bytes = 0;
      for (const RecordField& field : format) {
        distinct_field_ids.insert(field.field_id);
        cell_bytes += field.shape.get_cell_size();
      }
      max_record_bytes =
          std::max(max_record_bytes, cell_bytes * *description_.sample_group_starts().rbegin());
    }
    const std::vector<FieldId> field_ids(distinct_field_ids.begin(), distinct_field_ids.end());
    const uint32_t block_site_count = std::max<size_t>(1, kMaxDecodedBytes / max_record_bytes);
    for (uint32_t first = 0; first < sites.get_site_count(); first += block_site_count) {
      const uint32_t row_count = std::min(block_site_count, sites.get_site_count() - first);
      const std::vector<uint32_t> site_indexes =
          make_index_range(first_tile_site + first, row_count);
      std::vector<CellBlock> blocks;
      for (const Tile& tile : tiles) {
        const std::vector<uint32_t> samples = make_index_range(0, tile.reader->get_sample_count());
        blocks.push_back(FIDELIS_TRY(
            tile.reader->decode_block({site_indexes, samples, field_ids}, tile.fragments)));
      }
      for (uint32_t row_index = 0; row_index < row_count; ++row_index)
        FIDELIS_TRY(add_record(sites, first + row_index, blocks, row_index));
    }
    // A file ends with a page, but nothing records with which.
    if (std::ranges::any_of(file_builders_, [&](const DigestBuilder& builder) {
          return builder.get_digest() == unmatched_digests_.front();
        })) {
      unmatched_digests_.pop_front();
      file_builders_ = {};
    }
    return {};
  }

  /// `blocks` has one element per sample group, with the cells of `site` at `row_index`.
  Status add_record(const SiteBlock& sites, uint32_t site, const std::vector<CellBlock>& blocks,
                    uint32_t row_index) {
    Bytes values;
    for (const ByteColumn* column : {&sites.ids, &sites.alleles, &sites.filters, &sites.info.pairs})
      append_bytes(values, column->get_value(site));
    for (const RecordField& field : sites.get_format(site)) {
      DigestBuilder row;
      for (const CellBlock& block : blocks) {
        const FieldColumn& column =
            *std::ranges::find(block.columns, field.field_id, &FieldColumn::field_id);
        FIDELIS_TRY(check_match(column.shapes[row_index] == field.shape, "field shapes"));
        row.add_bytes({column.rows[row_index], field.shape.get_cell_size() * block.sample_count});
      }
      append_fixed(values, field.field_id);
      append_type_descriptor(values, field.shape);
      append_fixed(values, row.get_digest());
    }
    const std::array lengths{sites.reference_lengths[site], infer_input_length(sites, site)};
    for (size_t index = 0; index < lengths.size(); ++index) {
      Bytes record;
      append_fixed(record, std::array<uint32_t, 6>{
                               sites.contig_index, static_cast<uint32_t>(sites.positions[site]),
                               lengths[index], sites.quality_bits[site], sites.allele_counts[site],
                               sites.info.pair_counts[site]});
      append_bytes(record, values);
      file_builders_[index].add_bytes(compute_digest(record).bytes);
    }
    return {};
  }

  const proto::PartDescription& description_;
  const PrimaryLoader& load_primary_;
  /// The stripe and the index of each data slot.
  std::map<SlotKey, std::pair<const proto::Stripe*, uint32_t>> slots_;
  /// In input order.
  std::deque<Digest> unmatched_digests_;
  /// A digest covers the input's rlen, so one has the stored lengths and one the inferred ones.
  std::array<DigestBuilder, 2> file_builders_;
};

Status resolve_by_file_digests(const proto::PartDescription& description,
                               const PrimaryLoader& load_primary, StripeRecords& stripes) {
  for (size_t combination = 0; combination < kMaxCombinationCount; ++combination) {
    std::vector<proto::Stripe> selection;
    // Each ambiguous stripe takes one digit of this number as the index of its candidate.
    size_t digits = combination;
    for (const uint32_t index : description.stripe_indexes()) {
      const auto stripe = stripes.find(index);
      if (stripe == stripes.end()) return {};
      const std::vector<proto::Stripe>& candidates = stripe->second.candidates;
      if (candidates.empty()) {
        if (!stripe->second.is_readable) return {};
        selection.push_back(stripe->second.parse_stripe().stripe);
      } else {
        selection.push_back(candidates[digits % candidates.size()]);
        digits /= candidates.size();
      }
      if (selection.back().version() != 0) return {};
    }
    if (digits != 0) break;
    log_warning("decoding a part with ambiguous stripes: stripe_count={} combination={}",
                selection.size(), combination);
    Status status = PartVerifier(description, load_primary).verify_stripes(selection);
    if (status) {
      for (const proto::Stripe& stripe : selection)
        stripes[stripe.stripe_index()] = {stripe.SerializeAsString(), true};
      break;
    }
    if (status.get_error().is_retryable()) return status;
    log_warning("rejected combination={}: {}", combination, status.get_error().message);
  }
  return {};
}

/// Only the stripe that a catalog has recorded for a committed batch gets an erasure.
bool is_erasure_of(const proto::Stripe& stripe, const proto::BatchRecord& record) {
  // A scrub gives only the parity a new version.
  const auto is_rewritten = [](const proto::Slot& slot) {
    return slot.kind() != proto::SLOT_KIND_PARITY && slot.primary().version() != 0;
  };
  return record.state() == proto::BATCH_STATE_COMMITTED &&
         std::ranges::any_of(stripe.slots(), is_rewritten) &&
         std::cmp_less_equal(stripe.erased_sample_count(),
                             record.withdrawn_sample_indexes_size()) &&
         std::cmp_less_equal(stripe.erased_info_key_count(), record.erased_info_keys_size());
}

}  // namespace

Status resolve_ambiguous_stripes(const MergedHistory& history, const proto::BatchRecord& record,
                                 const PrimaryLoader& load_primary, StripeRecords& stripes) {
  if (std::ranges::all_of(stripes,
                          [](const auto& entry) { return entry.second.candidates.empty(); }))
    return {};
  // After a merge, the parts' events and the erasures can belong to another history's commit.
  if (record.state() == proto::BATCH_STATE_COMMITTED &&
      std::ranges::any_of(history.events, [&](const proto::CatalogEvent& event) {
        return event.sequence() >= record.commit_sequence() && !event.merged_record_names().empty();
      })) {
    return {};
  }
  const PartKeys keys(record.attempt_id());
  const proto::Manifest manifest = history.load_manifest(record);
  std::vector<proto::PartDescription> descriptions;
  std::multiset<uint32_t> owned_indexes;
  for (const auto& [key, value] : history.values) {
    proto::FinishedPart part;
    if (!key.starts_with(keys.finished_prefix) || !part.ParseFromString(value)) continue;
    const proto::PartWriter& writer = part.writer();
    owned_indexes.insert(writer.stripe_indexes().begin(), writer.stripe_indexes().end());
    // The record of the committed part may be absent, and this one its predecessor.
    if (record.state() == proto::BATCH_STATE_COMMITTED &&
        std::ranges::count(manifest.part_digests(), part.content_digest()) == 0)
      continue;
    const auto frame = history.paged_contents.find(part.description().digest());
    if (frame == history.paged_contents.end()) continue;
    if (auto description = decompress_description(frame->second))
      descriptions.push_back(description.take_value());
  }
  for (const proto::PartDescription& description : descriptions) {
    // Two histories can have finished different parts with one stripe index.
    if (std::ranges::any_of(description.stripe_indexes(),
                            [&](uint32_t index) { return owned_indexes.count(index) != 1; }))
      continue;
    bool is_ambiguous = false;
    for (const uint32_t index : description.stripe_indexes()) {
      const auto stripe = stripes.find(index);
      if (stripe == stripes.end() || stripe->second.candidates.empty()) continue;
      if (const proto::Stripe& first = stripe->second.candidates.front();
          is_erasure_of(first, record)) {
        stripe->second = {first.SerializeAsString(), true};
      } else {
        is_ambiguous = true;
      }
    }
    if (is_ambiguous) FIDELIS_TRY(resolve_by_file_digests(description, load_primary, stripes));
  }
  return {};
}

}  // namespace fidelis
