#pragma once

#include <string>
#include <vector>

#include "executor/scan_request.h"
#include "tools/cohort/cohort.h"
#include "tools/cohort/random_stream.h"

namespace fidelis::bench {

enum class QueryKind : uint8_t { kRegion, kGenome, kVariant, kExons, kRegionSubset, kGenomeSubset };

/// All fields; GT; or GT as ScanRequest::returns_alternate_counts gives it.
enum class QueryFields : uint8_t { kAll, kGenotypes, kAlternateCounts };

struct QueryClass {
  /// Such as "region/all" or "genome/gt".
  std::string name;
  QueryKind kind;
  QueryFields fields;
  double weight = 1;
};

/// Parses "KIND/FIELDS[=WEIGHT]".
Result<QueryClass> parse_query_class(std::string_view text);

/// Positions [start, end) inside one gene.
struct GeneRange {
  uint32_t gene_index;
  int64_t start;
  int64_t end;

  auto operator<=>(const GeneRange&) const = default;
};

struct Query {
  /// Sorted and disjoint; empty for the whole genome.
  std::vector<GeneRange> ranges;
  /// Ascending; empty for all samples.
  std::vector<uint32_t> sample_indexes;
  QueryFields fields = QueryFields::kAll;

  auto operator<=>(const Query&) const = default;
};

/// Batch i of the cohort is stored as "batch-i". Queries name the first `batch_count`, so that
/// their answers do not depend on a concurrent ingest.
ScanRequest make_scan_request(const Cohort& cohort, uint32_t batch_count, const Query& query);

struct TraceOptions {
  uint64_t seed = 1;
  /// The gene of popularity rank r is drawn in proportion to r^-zipf_exponent.
  double zipf_exponent = 1;
  /// Takes the genes and the samples in turn instead, so that no cache helps.
  bool is_sweep = false;
  /// Drivers on different machines sweep disjoint parts.
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
};

/// Draws queries. Not thread-safe.
class QueryGenerator {
 public:
  QueryGenerator(const Cohort& cohort, uint32_t batch_count, std::vector<QueryClass> classes,
                 const TraceOptions& options);

  const QueryClass& draw_class();
  Query draw_query(const QueryClass& query_class);
  /// Returns the gap of a Poisson process.
  double draw_gap_seconds(double queries_per_second);

 private:
  size_t draw_weighted(const std::vector<double>& cumulative_weights);
  uint64_t take_sweep_index(uint64_t& count) const;
  uint32_t draw_gene();
  std::vector<uint32_t> draw_samples(size_t count);
  GeneRange make_range(uint32_t gene_index, uint32_t site_count);

  const Cohort& cohort_;
  const uint32_t sample_count_;
  const std::vector<QueryClass> classes_;
  const TraceOptions options_;
  RandomStream random_;
  std::vector<double> cumulative_class_weights_;
  std::vector<double> cumulative_gene_weights_;
  std::vector<uint32_t> genes_by_rank_;
  uint64_t swept_gene_count_ = 0;
  uint64_t swept_sample_count_ = 0;
};

}  // namespace fidelis::bench
