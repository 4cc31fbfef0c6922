#include "query/exec/chunk_counts.h"

#include <algorithm>

#include "executor/removed_fields.h"
#include "executor/sparse_read.h"
#include "operators/counts_page_builder.h"
#include "operators/counts_section.h"
#include "operators/page_counter.h"

namespace fidelis {
namespace {

Result<const SparseExtent*> find_counts_extent(const SparseIndex& index) {
  const SparseSection* const section =
      index.find_section(SparseSectionKind::kCounts, kCountsSectionVersion);
  if (section != nullptr && section->extents.size() == 1) return section->extents.data();
  return make_error(ErrorCode::kUnsupported, "the chunk has no counts section of version={}",
                    kCountsSectionVersion);
}

/// Returns nothing for a page that is corrupt, or cannot apply `mask`.
std::optional<CountsPage> decode_usable_page(const SparsePage& page,
                                             const ChunkFragments& fragments, const CallMask& mask,
                                             uint32_t stored_sample_count) {
  const Result<ByteSpan> bytes = open_sparse_page(page, fragments);
  if (!bytes) return std::nullopt;
  Result<CountsPage> decoded = CountsPage::decode_page(*bytes);
  if (!decoded || !decoded->has_histograms() || decoded->get_site_count() != page.site_count ||
      decoded->get_sample_count() != stored_sample_count ||
      !is_mask_in_grid(mask, decoded->get_grid())) {
    return std::nullopt;
  }
  return decoded.take_value();
}

}  // namespace

bool can_read_counts_chunks(const ScanBatch& batch, const CallFields& fields) {
  // The chunks of earlier versions count the uncorrected GT.
  return !batch.sparse_slots.empty() && fields.has_genotypes() &&
         !fields.corrects_block_genotypes() && batch.selects_remaining_samples() &&
         is_mask_in_grid(fields.mask, choose_mask_grid(batch.get_stored_sample_count()));
}

void ChunkCounts::start_reads(TaskExecutor& executor, const ScanBatch& batch, size_t batch_index) {
  stored_sample_count_ = batch.get_stored_sample_count();
  const std::vector<CountedSite>& sites = query_.sites;
  for (size_t first = 0, end = 0; first < sites.size(); first = end) {
    const uint32_t site_group_index = sites[first].key >> 32;
    std::vector<uint32_t> site_indexes;
    for (; end < sites.size() && sites[end].key >> 32 == site_group_index; ++end)
      site_indexes.push_back(static_cast<uint32_t>(sites[end].key));
    const proto::LocatedSparseSlot* const chunk = find_counts_chunk(batch, site_group_index);
    // The chunk counts the calls of a removed field as masked.
    if (chunk == nullptr ||
        (batch.removed_fields && batch.removed_fields->has_site_group(site_group_index)))
      continue;
    auto plan_ranges = [site_indexes = std::move(site_indexes)](
                           const SparseIndex& index) -> Result<std::vector<ByteRange>> {
      return plan_sparse_ranges(FIDELIS_TRY(find_counts_extent(index))->select_pages(site_indexes));
    };
    reads_.push_back(
        {first, end, executor.read_sparse_chunk(batch_index, *chunk, std::move(plan_ranges))});
  }
}

void ChunkCounts::wait_for_reads() {
  for (const GroupRead& read : reads_) read.future.wait();
}

size_t ChunkCounts::add_counts(const CallFields& fields, uint32_t sample_count,
                               BatchCounts& counts) {
  if (reads_.empty()) return 0;
  is_site_counted_.resize(query_.sites.size());
  is_derivation_counted_.resize(query_.derivations.size());
  std::vector<std::pair<size_t, size_t>> derivations;
  for (size_t index = 0; index < query_.derivations.size(); ++index) {
    const Derivation& derivation = query_.derivations[index];
    if (is_derivable_from_histogram(derivation))
      derivations.emplace_back(query_.find_site_index(derivation.evidence[0].site_key), index);
  }
  std::ranges::sort(derivations);
  for (GroupRead& read : reads_) count_group(read, derivations, fields, sample_count, counts);
  const size_t site_count = std::ranges::count(is_site_counted_, true);
  if (site_count > 0) build_remainder();
  return site_count;
}

void ChunkCounts::count_group(GroupRead& read,
                              std::span<const std::pair<size_t, size_t>> derivations,
                              const CallFields& fields, uint32_t sample_count,
                              BatchCounts& counts) {
  const Result<SparseData> data = read.future.get();
  if (!data) return;
  const SparseExtent& extent = **find_counts_extent(*data->index);
  const auto get_site_index = [&](size_t index) {
    return static_cast<uint32_t>(query_.sites[index].key);
  };
  for (size_t first = read.first_index, end = first; first < read.end_index; first = end) {
    const auto pages = extent.find_pages(get_site_index(first), get_site_index(first) + 1);
    if (pages.empty()) return;
    while (end < read.end_index && get_site_index(end) < pages[0].get_end_site_index()) ++end;
    const auto page =
        decode_usable_page(pages[0], data->fragments, fields.mask, stored_sample_count_);
    if (!page) continue;
    PageCounter counter(*page, fields);
    auto derivation = std::ranges::lower_bound(derivations, std::pair(first, size_t{0}));
    for (size_t index = first; index < end; ++index) {
      const uint32_t page_site = get_site_index(index) - pages[0].first_site_index;
      counter.add_site(page_site, index, counts.sites);
      is_site_counted_[index] = true;
      for (; derivation != derivations.end() && derivation->first == index; ++derivation) {
        counts.derivations[derivation->second] = counter.tally_derivation(
            query_.derivations[derivation->second], page_site, sample_count);
        is_derivation_counted_[derivation->second] = true;
      }
    }
  }
}

void ChunkCounts::build_remainder() {
  BatchQuery& remainder = remainder_.emplace();
  std::vector<bool> needs_site = is_site_counted_;
  needs_site.flip();
  const auto require_site = [&](const Evidence& evidence) {
    needs_site[query_.find_site_index(evidence.site_key)] = true;
  };
  for (size_t index = 0; index < query_.derivations.size(); ++index) {
    if (is_derivation_counted_[index]) continue;
    remaining_derivation_indexes_.push_back(index);
    remainder.derivations.push_back(query_.derivations[index]);
    std::ranges::for_each(query_.derivations[index].evidence, require_site);
  }
  remainder.length_records = query_.length_records;
  std::ranges::for_each(query_.length_records, require_site);
  for (size_t index = 0; index < query_.sites.size(); ++index) {
    if (!needs_site[index]) continue;
    remaining_site_indexes_.push_back(index);
    remainder.sites.push_back(query_.sites[index]);
  }
}

void ChunkCounts::add_remainder(const BatchCounts& remainder_counts, BatchCounts& counts) const {
  const GenotypeCounts& source = remainder_counts.sites;
  for (size_t index = 0; index < remaining_site_indexes_.size(); ++index) {
    const size_t site = remaining_site_indexes_[index];
    if (is_site_counted_[site]) continue;
    counts.sites.sites[site] = source.sites[index];
    std::copy(source.alleles.begin() + source.allele_offsets[index],
              source.alleles.begin() + source.allele_offsets[index + 1],
              counts.sites.alleles.begin() + counts.sites.allele_offsets[site]);
  }
  for (size_t index = 0; index < remaining_derivation_indexes_.size(); ++index)
    counts.derivations[remaining_derivation_indexes_[index]] = remainder_counts.derivations[index];
}

}  // namespace fidelis
