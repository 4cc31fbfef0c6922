#include "query/count/allele_merger.h"

#include <algorithm>

namespace fidelis {
namespace {

/// Returns `allele` in upper case, or nothing unless it consists of letters.
std::optional<std::string> parse_bases(std::string_view allele) {
  std::string bases(allele);
  for (char& base : bases) {
    if (base >= 'a' && base <= 'z') base -= 'a' - 'A';
    if (base < 'A' || base > 'Z') return std::nullopt;
  }
  return bases.empty() ? std::nullopt : std::optional(std::move(bases));
}

std::string_view read_allele(ByteReader& reader) {
  return view_as_text(read_typed_value(reader).value_or(TypedValue{}).data);
}

}  // namespace

NormalizedAllele normalize_allele(int64_t position, int64_t end, std::string_view reference,
                                  std::string_view alternate, std::string_view sv_lengths) {
  std::optional<std::string> left = parse_bases(reference);
  std::optional<std::string> right = parse_bases(alternate);
  if (!left || !right) {
    return {position, end, std::string(reference), std::string(alternate), std::string(sv_lengths)};
  }
  while (left->size() > 1 && right->size() > 1 && left->back() == right->back()) {
    left->pop_back();
    right->pop_back();
  }
  size_t prefix_size = 0;
  while (prefix_size + 1 < std::min(left->size(), right->size()) &&
         (*left)[prefix_size] == (*right)[prefix_size]) {
    ++prefix_size;
  }
  return {.position = position + static_cast<int64_t>(prefix_size),
          .end = position + std::ssize(*left),
          .reference = std::move(left->erase(0, prefix_size)),
          .alternate = std::move(right->erase(0, prefix_size))};
}

AlleleMerger::AlleleMerger(const ScanSnapshot& snapshot, const std::optional<RegionSet>& regions)
    : snapshot_(snapshot), regions_(regions) {
  for (const ScanBatch& batch : snapshot.batches) sample_count_ += batch.sample_indexes.size();
}

void AlleleMerger::add_blocks(std::span<const RowBlock> blocks,
                              std::span<const GenotypeCounts> counts,
                              std::vector<AlleleCount>& output) {
  std::vector<uint32_t> first_count_indexes(counts.size());
  for (const RowBlock& block : blocks) {
    if (const std::string& contig = snapshot_.contigs[block.contig_index].name();
        contig != contig_) {
      flush_alleles(output);
      contig_ = contig;
      if (regions_) contig_regions_ = regions_->get_ranges(contig);
    }
    for (uint32_t row_index = 0; row_index < block.row_count; ++row_index) {
      for (size_t batch_index = 0; batch_index < counts.size(); ++batch_index) {
        const BatchRows& rows = block.batches[batch_index];
        const uint32_t site_index = rows.site_indexes[row_index];
        if (site_index == kNoSite) continue;
        flush_before(rows.sites->positions[site_index], output);
        add_site(batch_index, *rows.sites, site_index, counts[batch_index],
                 first_count_indexes[batch_index] + site_index);
      }
    }
    for (size_t batch_index = 0; batch_index < counts.size(); ++batch_index) {
      first_count_indexes[batch_index] += block.batches[batch_index].sites->get_site_count();
    }
  }
}

void AlleleMerger::flush_alleles(std::vector<AlleleCount>& output) {
  flush_before(std::numeric_limits<int64_t>::max(), output);
}

void AlleleMerger::flush_before(int64_t position, std::vector<AlleleCount>& output) {
  while (!pending_alleles_.empty() && pending_alleles_.front().count.allele.position < position) {
    output.push_back(std::move(pending_alleles_.front().count));
    pending_alleles_.pop_front();
  }
}

void AlleleMerger::add_site(size_t batch_index, const SiteBlock& sites, uint32_t site_index,
                            const GenotypeCounts& counts, uint32_t count_index) {
  const auto sample_count =
      static_cast<uint32_t>(snapshot_.batches[batch_index].sample_indexes.size());
  const SiteTally& site = counts.sites[count_index];
  ByteReader reader(sites.alleles.get_value(site_index));
  const std::string_view reference = read_allele(reader);
  for (uint32_t offset = counts.allele_offsets[count_index];
       offset < counts.allele_offsets[count_index + 1]; ++offset) {
    NormalizedAllele allele =
        normalize_allele(sites.positions[site_index], sites.get_end(site_index), reference,
                         read_allele(reader), view_as_text(sites.sv_lengths.get_value(site_index)));
    if (regions_ &&
        find_overlapping_ranges(contig_regions_, {allele.position, allele.end}).empty()) {
      continue;
    }
    PendingAllele& pending = find_or_add_allele(std::move(allele), batch_index);
    AlleleCount& count = pending.count;
    count.tally.add_tally(counts.alleles[offset]);
    count.called_allele_count += site.called_allele_count;
    count.non_carrier_count += site.called_sample_count - counts.alleles[offset].count_carriers();
    count.missing_count += sample_count - site.called_sample_count;
    count.unlisted_count -= sample_count;
    add_batch(pending, batch_index,
              counts.carriers.empty() ? std::span<const uint32_t>() : counts.carriers[offset]);
  }
}

AlleleMerger::PendingAllele& AlleleMerger::find_or_add_allele(NormalizedAllele allele,
                                                              size_t batch_index) {
  const auto candidates =
      std::ranges::equal_range(pending_alleles_, allele.position, {},
                               [](const auto& pending) { return pending.count.allele.position; });
  for (PendingAllele& pending : candidates) {
    if (pending.count.allele == allele &&
        !std::ranges::binary_search(pending.batches, batch_index, {}, &ListingBatch::batch_index)) {
      return pending;
    }
  }
  return *pending_alleles_.insert(
      candidates.end(),
      {{.contig = contig_, .allele = std::move(allele), .unlisted_count = sample_count_}});
}

void AlleleMerger::add_batch(PendingAllele& pending, size_t batch_index,
                             std::span<const uint32_t> carriers) const {
  // An earlier batch may list the allele in a later row; its carriers still come first.
  auto next_batch = pending.batches.end();
  auto next_carrier = pending.count.carriers.end();
  while (next_batch != pending.batches.begin() && (next_batch - 1)->batch_index > batch_index) {
    next_carrier -= static_cast<ptrdiff_t>((--next_batch)->carrier_count);
  }
  pending.batches.insert(next_batch, {batch_index, carriers.size()});
  const ScanBatch& batch = snapshot_.batches[batch_index];
  std::ranges::transform(carriers, pending.count.carriers.insert(next_carrier, carriers.size(), {}),
                         [&](uint32_t carrier) { return batch.sample_names[carrier]; });
}

}  // namespace fidelis
