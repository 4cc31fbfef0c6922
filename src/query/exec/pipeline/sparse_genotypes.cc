#include "query/exec/pipeline/sparse_genotypes.h"

#include <algorithm>

#include "operators/genotype_section.h"

namespace fidelis {

std::vector<std::shared_ptr<SparseGenotypeSource>> SparseGenotypeSource::open_sources(
    BatchContext& context, uint32_t site_group_index, const SiteSelection& selection) {
  const BatchPlan& plan = context.plan;
  std::vector<std::shared_ptr<SparseGenotypeSource>> sources(plan.tiles.size());
  if (plan.avoids_genotype_sections) return sources;
  if (plan.mask_fields ? !find_failure_flags(plan.mask_fields->mask)
                       : !plan.batch->selects_only_genotypes()) {
    return sources;
  }
  // For fewer samples, tasks on the tiles send fewer bytes than the section has.
  const uint64_t max_unselected_factor = plan.mask_fields ? 32 : 2;
  const auto& starts = plan.batch->manifest->sample_group_starts();
  for (const proto::LocatedSparseSlot& chunk : list_sparse_chunks(*plan.batch, site_group_index)) {
    const uint64_t first_group = chunk.slot().first_sample_group_index();
    const uint64_t end_group = first_group + chunk.slot().sample_group_count();
    if (std::cmp_greater_equal(end_group, starts.size())) continue;
    const auto find_tile_index = [&](uint64_t sample_group_index) {
      return std::ranges::lower_bound(plan.tiles, sample_group_index, {},
                                      &TileSamples::sample_group_index) -
             plan.tiles.begin();
    };
    const ptrdiff_t first = find_tile_index(first_group);
    const ptrdiff_t end = find_tile_index(end_group);
    uint64_t sample_count = 0;
    for (ptrdiff_t index = first; index < end; ++index)
      sample_count += plan.tiles[index].sample_indexes.size();
    if (sample_count * max_unselected_factor <
        starts[static_cast<int>(end_group)] - starts[static_cast<int>(first_group)]) {
      continue;
    }
    std::fill(sources.begin() + first, sources.begin() + end,
              std::make_shared<SparseGenotypeSource>(context, chunk, selection));
  }
  return sources;
}

SparseGenotypeSource::SparseGenotypeSource(BatchContext& context,
                                           const proto::LocatedSparseSlot& chunk,
                                           const SiteSelection& selection)
    : context_(context),
      chunk_(chunk),
      selection_(selection),
      index_read_(
          SparseRead::read_index(context.fetch, *context.plan.batch, chunk,
                                 std::bind_front(&SparseGenotypeSource::open_index, this))) {}

void SparseGenotypeSource::open_index(const Result<Buffer>& bytes) {
  index_read_.reset();
  if (!bytes) return;
  const auto index = SparseIndex::open_index(*bytes);
  if (!index) return;
  index_ = *index;
  const SparseSection* const section =
      index_->find_section(SparseSectionKind::kGenotypes, kGenotypeSectionVersion);
  if (section != nullptr && section->extents.size() == 1 &&
      index_->get_geometry().tile_sample_counts.size() == chunk_.slot().sample_group_count()) {
    extent_ = section->extents.data();
  }
}

std::vector<SparsePage> SparseGenotypeSource::select_pages(RankRange ranks) const {
  return extent_->select_pages(
      selection_.list_unit_sites(ranks.first, ranks.end, kGenotypePageSiteCount));
}

uint64_t SparseGenotypeSource::measure_tile_selection() const {
  return sum_range_sizes(plan_sparse_ranges(select_pages({0, selection_.get_site_count()}))) /
         chunk_.slot().sample_group_count();
}

std::shared_ptr<const SparseGenotypeRead> SparseGenotypeSource::start_read(RankRange ranks) {
  std::shared_ptr<SparseGenotypeRead> read = latest_read_.lock();
  if (read && read->ranks.first == ranks.first && read->ranks.end == ranks.end) return read;
  latest_read_ = read = std::make_shared<SparseGenotypeRead>();
  const std::vector<SparsePage> pages = select_pages(ranks);
  std::vector<ByteRange> ranges = plan_sparse_ranges(pages);
  read->ranks = ranks;
  read->size_bytes = sum_range_sizes(ranges);
  for (const SparsePage& page : pages) read->site_count += page.site_count;
  read->read = SparseRead::read_ranges(
      context_.fetch, *context_.plan.batch, chunk_, index_, std::move(ranges),
      [this, pages, &ended = *read](Result<ChunkFragments> fragments) {
        ended.read.reset();
        if (fragments) {
          ended.fragments = fragments.take_value();
          if (!pages.empty() && split_pages(pages, ended)) return;
        }
        ended.tiles.clear();
        extent_ = nullptr;
      });
  return read;
}

Status SparseGenotypeSource::split_pages(std::span<const SparsePage> pages,
                                         SparseGenotypeRead& read) const {
  for (const uint32_t sample_count : index_->get_geometry().tile_sample_counts)
    read.tiles.emplace_back(sample_count);
  for (const SparsePage& page : pages) {
    const ByteSpan bytes = FIDELIS_TRY(open_sparse_page(page, read.fragments));
    const auto records = FIDELIS_TRY(split_genotype_page(bytes, read.tiles.size()));
    for (size_t index = 0; index < records.size(); ++index) {
      if (context_.plan.mask_fields && records[index].failures.empty())
        return make_error(ErrorCode::kUnsupported, "tile_index={} lists no mask failures", index);
      read.tiles[index].add_record(page, records[index]);
    }
  }
  return {};
}

}  // namespace fidelis
