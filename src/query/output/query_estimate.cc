#include "query/output/query_estimate.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <map>

#include "executor/batch_tiles.h"
#include "matrix/matrix_rows.h"
#include "matrix/variant_matches.h"
#include "query/output/view/view.h"
#include "query/plan/variant_search.h"

namespace fidelis {
namespace {

/// The site columns of a record with a few INFO keys, and a line of `count`.
constexpr uint64_t kSiteOutputBytes = 100;
constexpr uint64_t kCountLineBytes = 55;
/// The stored shapes, keys and sizes of a batch with a withdrawal depend on the withdrawn samples.
/// Its estimate takes this size for a compressed site, and rounds a chunk's up to at least the
/// next.
constexpr uint64_t kStoredSiteBytes = 20;
constexpr uint64_t kMinRoundedChunkBytes = 64 << 10;

struct GroupSites {
  uint32_t site_count = 0;
  uint32_t run_count = 0;
  uint32_t end_index = 0;
};

struct BlockSize {
  uint64_t row_count = 0;
  /// For one sample.
  uint64_t cell_bytes = 0;
  /// By batch.
  std::vector<std::vector<SiteRun>> site_runs;
};

/// Returns a usual shape of a diploid sample's value of `key`.
FieldShape guess_shape(const proto::KeyDefinition& key, uint32_t allele_count) {
  constexpr uint32_t kStringBytes = 4;
  constexpr uint32_t kMaxFixedCount = 1 << 16;
  const std::string& number = key.number();
  if (key.name() == kGenotypeFieldName) return {ValueType::kInt8, 2};
  if (key.type() != "Integer" && key.type() != "Float") return {ValueType::kChar, kStringBytes};
  uint32_t value_count = 2;
  std::from_chars(number.data(), number.data() + number.size(), value_count);
  value_count = std::min(value_count, kMaxFixedCount);
  if (number == "A") value_count = allele_count - 1;
  if (number == "R") value_count = allele_count;
  if (number == "G") value_count = allele_count * (allele_count + 1) / 2;
  return {key.type() == "Float" ? ValueType::kFloat : ValueType::kInt8, value_count};
}

/// Returns the size of a sample's cell, of which BCF gives each field the row's widest shape.
uint64_t measure_cell(const ViewPlan& plan, const ScanSnapshot& snapshot, const RowBlock& block,
                      const MatrixRow& row, bool is_text,
                      std::vector<std::pair<int32_t, uint64_t>>& field_sizes) {
  field_sizes.clear();
  std::vector<RecordField> guessed_fields;
  for (const SiteSource& source : row.sources) {
    const SiteBlock& sites = get_sites(block, source);
    std::span<const RecordField> fields = sites.get_format(source.site_index);
    if (const ScanBatch& batch = snapshot.batches[source.batch_index];
        batch.withdrawn_sample_count > 0) {
      guessed_fields.clear();
      for (const FieldId field_id : batch.field_ids) {
        guessed_fields.push_back({.field_id = field_id,
                                  .shape = guess_shape(batch.manifest->format_keys(field_id),
                                                       sites.allele_counts[source.site_index])});
      }
      fields = guessed_fields;
    }
    for (const RecordField& field : fields) {
      const int32_t key_index = plan.batches[source.batch_index].fields[field.field_id].key_index;
      if (key_index == kNoKey || !plan.options.includes_field(plan.header.key_names[key_index]))
        continue;
      uint64_t size_bytes = field.shape.get_cell_size();
      // A separator and about 1.5 characters per byte; GT has one.
      if (is_text) {
        size_bytes =
            field.shape.value_count +
            (key_index == plan.header.genotype_key_index ? size_bytes : size_bytes * 3 / 2);
      }
      auto entry = std::ranges::find(field_sizes, key_index, &std::pair<int32_t, uint64_t>::first);
      if (entry == field_sizes.end()) entry = field_sizes.insert(entry, {key_index, 0});
      entry->second = std::max(entry->second, size_bytes);
    }
  }
  uint64_t cell_bytes = 0;
  for (const auto& [key_index, size_bytes] : field_sizes) cell_bytes += size_bytes;
  return cell_bytes;
}

proto::Slot round_chunk_sizes(proto::Slot slot) {
  for (proto::Chunk* chunk : {slot.mutable_primary(), slot.mutable_secondary()}) {
    chunk->set_size_bytes(
        std::bit_ceil(std::max<uint64_t>(chunk->size_bytes(), kMinRoundedChunkBytes)));
    chunk->clear_index_size_bytes();
  }
  return slot;
}

Result<double> estimate_tile_bytes(const ScanBatch& batch, const std::optional<Layout>& layout,
                                   const std::map<uint32_t, GroupSites>& groups) {
  if (batch.field_ids.empty()) return 0.0;
  const std::vector<TileSamples> tiles = FIDELIS_TRY(list_tile_samples(batch));
  double size_bytes = 0;
  for (const proto::LocatedSlot& located : batch.slots) {
    const proto::Slot& slot = located.slot();
    const auto group = groups.find(slot.site_group_index());
    const auto tile = std::ranges::equal_range(tiles, slot.sample_group_index(), {},
                                               &TileSamples::sample_group_index);
    if (slot.kind() != proto::SLOT_KIND_TILE || group == groups.end() || tile.empty()) continue;
    TileReadShape shape =
        make_read_shape(*batch.manifest, slot.site_group_index(), tile[0], batch.field_ids);
    shape.selected_site_count = group->second.site_count;
    shape.site_run_count = group->second.run_count;
    const std::vector<RankedSource> sources = rank_tile_sources(
        batch.withdrawn_sample_count > 0 ? round_chunk_sizes(slot) : slot, shape, layout);
    if (!sources.empty()) size_bytes += sources[0].page_bytes;
  }
  return size_bytes;
}

}  // namespace

Result<QueryEstimate> estimate_view(ScanClient& client, ScanRequest request, ViewOptions options,
                                    const OutputFormat& format) {
  FIDELIS_TRY(resolve_variants(client, request));
  request.loads_sample_names = false;
  const View view = FIDELIS_TRY(plan_view(client, request, std::move(options)));
  const ScanSnapshot& snapshot = view.scan->get_snapshot();
  // The same rows, from the same batches.
  ScanPlan site_plan{view.scan->get_request(), snapshot};
  if (request.variants) site_plan.probe_stats = request.variants->search_stats;
  site_plan.includes_context = view.plan.matrix->includes_context();
  site_plan.private_records = PrivateRecords::kOmitted;
  site_plan.snapshot.recount_snapshot.reset();
  for (ScanBatch& batch : site_plan.snapshot.batches) {
    batch.field_ids.clear();
    batch.needs_recount = batch.needs_key_redaction = false;
  }
  site_plan.request.needs_only_carrier_rows = false;
  site_plan.request.site_columns |= kSiteAlleles | kSiteStructuralInfo;
  const std::unique_ptr<Scan> scan = FIDELIS_TRY(client.open_planned_scan(std::move(site_plan)));
  const auto measure_block = [&](RowBlock& block) -> Result<BlockSize> {
    BlockSize size;
    std::vector<std::pair<int32_t, uint64_t>> field_sizes;
    FIDELIS_TRY(visit_matrix_rows(*view.plan.matrix, block, [&](const MatrixRow& row) {
      ++size.row_count;
      size.cell_bytes += measure_cell(view.plan, snapshot, block, row, !format.is_bcf, field_sizes);
      return Status();
    }));
    for (BatchRows& rows : block.batches) size.site_runs.push_back(std::move(rows.site_runs));
    return size;
  };
  QueryEstimate estimate{.sample_count = view.plan.sample_count};
  uint64_t cell_bytes = 0;
  std::vector<std::map<uint32_t, GroupSites>> groups(snapshot.batches.size());
  FIDELIS_TRY(scan->run_scan<BlockSize>(measure_block, [&](const BlockSize& size) {
    estimate.row_count += size.row_count;
    cell_bytes += size.cell_bytes;
    for (size_t index = 0; index < groups.size(); ++index) {
      for (const SiteRun& run : size.site_runs[index]) {
        // The context of a block repeats sites.
        GroupSites& group = groups[index][run.site_group_index];
        const uint32_t end_index = std::max(group.end_index, run.first_site_index + run.site_count);
        group.run_count += group.site_count == 0 || run.first_site_index > group.end_index ? 1 : 0;
        group.site_count += end_index - std::max(group.end_index, run.first_site_index);
        group.end_index = end_index;
      }
    }
    return Status();
  }));
  for (size_t index = 0; index < groups.size(); ++index) {
    estimate.tile_bytes += static_cast<uint64_t>(
        FIDELIS_TRY(estimate_tile_bytes(snapshot.batches[index], request.layout, groups[index])));
  }
  estimate.site_bytes = std::ranges::any_of(snapshot.batches, &ScanBatch::withdrawn_sample_count)
                            ? estimate.row_count * snapshot.batches.size() * kStoredSiteBytes
                            : scan->get_stats().bytes_read.get_total();
  constexpr uint64_t kPgenCallsPerByte = 4;
  estimate.output_bytes =
      (estimate.row_count * kSiteOutputBytes) +
      (format.is_pgen ? estimate.row_count * estimate.sample_count / kPgenCallsPerByte
                      : cell_bytes * estimate.sample_count);
  return estimate;
}

Result<QueryEstimate> estimate_count(ScanClient& client, ScanRequest request,
                                     const MatrixOptions& matrix, size_t group_count) {
  QueryEstimate estimate =
      FIDELIS_TRY(estimate_calls(client, std::move(request), matrix, std::vector<std::string>()));
  estimate.output_bytes = estimate.row_count * group_count * kCountLineBytes;
  return estimate;
}

Result<QueryEstimate> estimate_calls(ScanClient& client, ScanRequest request,
                                     const MatrixOptions& matrix,
                                     std::optional<std::vector<std::string>> field_names) {
  if (field_names) {
    // END is a column of `calls`, and no FORMAT field.
    std::erase(*field_names, "END");
    field_names->emplace_back(kGenotypeFieldName);
  }
  QueryEstimate estimate = FIDELIS_TRY(estimate_view(client, std::move(request),
                                                     {.field_names = std::move(field_names),
                                                      .includes_info = false,
                                                      .row_form = RowForm::kSplit,
                                                      .matrix = matrix},
                                                     {}));
  estimate.output_bytes.reset();
  return estimate;
}

std::string format_estimate_json(const QueryEstimate& estimate) {
  return fmt::format(
      "{{\"row_count\": {}, \"sample_count\": {}, \"site_bytes\": {}, \"tile_bytes\": {}, "
      "\"output_bytes\": {}}}\n",
      estimate.row_count, estimate.sample_count, estimate.site_bytes, estimate.tile_bytes,
      estimate.output_bytes ? std::to_string(*estimate.output_bytes) : "null");
}

}  // namespace fidelis
