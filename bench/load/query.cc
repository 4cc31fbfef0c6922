#include "bench/load/query.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>
#include <set>

#include "base/text.h"

namespace fidelis::bench {
namespace {

constexpr size_t kExonGeneCount = 10;
constexpr uint32_t kSitesPerExon = 30;
constexpr size_t kRegionSubsetSampleCount = 100;
constexpr size_t kGenomeSubsetSampleCount = 10;

/// Returns a step with which a sweep visits every sample once. The golden ratio spreads any part of
/// the sweep evenly over the sample groups.
uint64_t choose_sample_stride(uint64_t sample_count) {
  auto stride = static_cast<uint64_t>(sample_count / std::numbers::phi);
  while (std::gcd(stride, sample_count) != 1) ++stride;
  return stride;
}

}  // namespace

Result<QueryClass> parse_query_class(std::string_view text) {
  const std::map<std::string_view, QueryKind> kinds = {{"region", QueryKind::kRegion},
                                                       {"genome", QueryKind::kGenome},
                                                       {"variant", QueryKind::kVariant},
                                                       {"exons", QueryKind::kExons},
                                                       {"region-subset", QueryKind::kRegionSubset},
                                                       {"genome-subset", QueryKind::kGenomeSubset}};
  const std::map<std::string_view, QueryFields> fields = {
      {"all", QueryFields::kAll},
      {"gt", QueryFields::kGenotypes},
      {"counts", QueryFields::kAlternateCounts}};
  const auto assignment = split_text(text, '=');
  const auto parts = split_text(assignment[0], '/');
  const double weight =
      assignment.size() > 1 ? std::strtod(std::string(assignment[1]).c_str(), nullptr) : 1;
  if (parts.size() != 2 || !kinds.contains(parts[0]) || !fields.contains(parts[1]) ||
      !(weight > 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected KIND/all, KIND/gt or KIND/counts[=WEIGHT]: \"{}\"", text);
  }
  return QueryClass{std::string(assignment[0]), kinds.at(parts[0]), fields.at(parts[1]), weight};
}

ScanRequest make_scan_request(const Cohort& cohort, uint32_t batch_count, const Query& query) {
  ScanRequest request;
  RegionSet::RangesByContig ranges;
  for (const GeneRange& range : query.ranges) {
    const uint32_t contig_index = cohort.get_genes()[range.gene_index].contig_index;
    ranges[Cohort::get_contig_name(contig_index)].push_back({range.start, range.end});
  }
  if (!ranges.empty()) request.regions = RegionSet(std::move(ranges));
  for (const uint32_t index : query.sample_indexes) {
    request.sample_names.push_back(cohort.get_sample_name(index));
  }
  for (uint32_t index = 0; index < batch_count; ++index) {
    request.batch_names.push_back(fmt::format("batch-{}", index));
  }
  if (query.fields != QueryFields::kAll) request.field_names = {{"GT"}};
  request.returns_alternate_counts = query.fields == QueryFields::kAlternateCounts;
  request.loads_sample_names = false;
  request.site_columns = kSiteCore | kSiteAlleles;
  return request;
}

QueryGenerator::QueryGenerator(const Cohort& cohort, uint32_t batch_count,
                               std::vector<QueryClass> classes, const TraceOptions& options)
    : cohort_(cohort),
      sample_count_(batch_count * cohort.get_options().samples_per_batch),
      classes_(std::move(classes)),
      options_(options),
      random_(options.seed * options.shard_count + options.shard_index),
      genes_by_rank_(cohort.get_genes().size()) {
  double total = 0;
  for (const QueryClass& query_class : classes_) {
    cumulative_class_weights_.push_back(total += query_class.weight);
  }
  total = 0;
  for (size_t rank = 1; rank <= genes_by_rank_.size(); ++rank) {
    cumulative_gene_weights_.push_back(total += std::pow(rank, -options.zipf_exponent));
  }
  std::iota(genes_by_rank_.begin(), genes_by_rank_.end(), 0);
  std::ranges::sort(genes_by_rank_, {},
                    [&](uint64_t index) { return mix_bits(index + (options.seed << 32)); });
}

const QueryClass& QueryGenerator::draw_class() {
  return classes_[draw_weighted(cumulative_class_weights_)];
}

Query QueryGenerator::draw_query(const QueryClass& query_class) {
  Query query{.fields = query_class.fields};
  switch (query_class.kind) {
    case QueryKind::kRegionSubset:
      query.sample_indexes = draw_samples(kRegionSubsetSampleCount);
      [[fallthrough]];
    case QueryKind::kRegion: {
      const uint32_t gene_index = draw_gene();
      const int64_t start = cohort_.get_genes()[gene_index].start;
      query.ranges = {{gene_index, start, start + Gene::kLength}};
      break;
    }
    case QueryKind::kGenome:
      query.sample_indexes = draw_samples(1);
      break;
    case QueryKind::kGenomeSubset:
      query.sample_indexes = draw_samples(kGenomeSubsetSampleCount);
      break;
    case QueryKind::kVariant:
      query.ranges = {make_range(draw_gene(), 1)};
      break;
    case QueryKind::kExons: {
      std::set<uint32_t> gene_indexes;
      for (size_t count = 0; count < kExonGeneCount; ++count) gene_indexes.insert(draw_gene());
      for (const uint32_t index : gene_indexes)
        query.ranges.push_back(make_range(index, kSitesPerExon));
      break;
    }
  }
  return query;
}

double QueryGenerator::draw_gap_seconds(double queries_per_second) {
  return -std::log1p(-random_.draw_uniform()) / queries_per_second;
}

size_t QueryGenerator::draw_weighted(const std::vector<double>& cumulative_weights) {
  return std::ranges::lower_bound(cumulative_weights,
                                  random_.draw_uniform() * cumulative_weights.back()) -
         cumulative_weights.begin();
}

uint64_t QueryGenerator::take_sweep_index(uint64_t& count) const {
  return count++ * options_.shard_count + options_.shard_index;
}

uint32_t QueryGenerator::draw_gene() {
  return genes_by_rank_[options_.is_sweep
                            ? take_sweep_index(swept_gene_count_) % genes_by_rank_.size()
                            : draw_weighted(cumulative_gene_weights_)];
}

std::vector<uint32_t> QueryGenerator::draw_samples(size_t count) {
  std::set<uint32_t> indexes;
  while (indexes.size() < std::min<size_t>(count, sample_count_)) {
    indexes.insert(options_.is_sweep ? (take_sweep_index(swept_sample_count_) + options_.seed) *
                                           choose_sample_stride(sample_count_) % sample_count_
                                     : random_.draw_below(sample_count_));
  }
  return {indexes.begin(), indexes.end()};
}

GeneRange QueryGenerator::make_range(uint32_t gene_index, uint32_t site_count) {
  const Gene& gene = cohort_.get_genes()[gene_index];
  site_count = std::min(site_count, gene.site_count);
  const uint32_t first_site =
      gene.first_site_index + random_.draw_below(gene.site_count - site_count + 1);
  return {gene_index, cohort_.make_site(first_site).position,
          cohort_.make_site(first_site + site_count - 1).position + 1};
}

}  // namespace fidelis::bench
