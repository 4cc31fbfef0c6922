#include "bench/load/answer.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/byte_io.h"
#include "base/digest.h"
#include "base/mutex.h"

namespace fidelis::bench {
namespace {

constexpr uint32_t kTaskSiteCount = 256;
/// No record of the cohort is longer, and no two start at one position.
constexpr uint32_t kMaxRecordLength = 10;

uint64_t make_site_key(uint32_t batch_index, uint32_t contig_index, uint64_t position) {
  return uint64_t{batch_index} << 40 | uint64_t{contig_index} << 32 | position;
}

/// Returns the hash of a site after one more of its rows. The 8 bytes at `row` are readable.
uint64_t hash_row(uint64_t site_hash, const uint8_t* row, size_t size_bytes) {
  // A sample scan has rows of a few bytes, for which a call to the CRC would dominate the scan.
  const uint64_t word = size_bytes < sizeof(uint64_t)
                            ? load_unaligned<uint64_t>(row) & ((uint64_t{1} << 8 * size_bytes) - 1)
                            : compute_crc32c({row, size_bytes});
  return (site_hash * 0x9e3779b97f4a7c15) + word + std::rotr(uint64_t{size_bytes}, 8);
}

/// The cohort's calls are diploid, and missing in both alleles or in none.
void convert_to_alternate_counts(FieldRow& row) {
  row.shape = kAlternateCountShape;
  Bytes& codes = row.values;
  for (size_t index = 0; index < codes.size() / 2; ++index) {
    const int first_code = codes[2 * index];
    const int second_code = codes[(2 * index) + 1];
    codes[index] = first_code < 2 ? kMissingAlternateCount : (first_code >= 4) + (second_code >= 4);
  }
  codes.resize(codes.size() / 2);
}

uint32_t parse_trailing_number(const std::string& name) {
  return std::stoul(name.substr(name.find_first_of("0123456789")));
}

struct SiteTask {
  GeneRange range;
  uint32_t first_site_index;
  uint32_t end_site_index;
};

uint32_t find_first_site(const Cohort& cohort, const Gene& gene, int64_t position) {
  uint32_t low = gene.first_site_index;
  for (uint32_t high = low + gene.site_count; low < high;) {
    const uint32_t middle = low + (high - low) / 2;
    cohort.make_site(middle).position < position ? low = middle + 1 : high = middle;
  }
  return low;
}

std::vector<SiteTask> split_into_tasks(const Cohort& cohort, std::vector<GeneRange> ranges) {
  if (ranges.empty()) {
    for (const Gene& gene : cohort.get_genes()) {
      ranges.push_back(
          {static_cast<uint32_t>(ranges.size()), gene.start, gene.start + Gene::kLength});
    }
  }
  std::vector<SiteTask> tasks;
  for (const GeneRange& range : ranges) {
    const Gene& gene = cohort.get_genes()[range.gene_index];
    const uint32_t end = find_first_site(cohort, gene, range.end);
    for (uint32_t first = find_first_site(cohort, gene, range.start - kMaxRecordLength);
         first < end; first += kTaskSiteCount) {
      tasks.push_back({range, first, std::min(first + kTaskSiteCount, end)});
    }
  }
  return tasks;
}

/// Queries that differ only in their samples. Generating a site costs as much as many cells, so it
/// is done once for all of them.
class QueryGroup {
 public:
  QueryGroup(const Cohort& cohort, uint32_t batch_count, std::span<const Query* const> queries)
      : cohort_(cohort),
        fields_(queries.front()->fields),
        query_count_(queries.size()),
        batches_(batch_count) {
    const uint32_t samples_per_batch = cohort.get_options().samples_per_batch;
    std::vector<uint32_t> all_samples(batch_count * samples_per_batch);
    std::iota(all_samples.begin(), all_samples.end(), 0);
    for (size_t query_index = 0; query_index < queries.size(); ++query_index) {
      const std::vector<uint32_t>& samples = queries[query_index]->sample_indexes;
      for (const uint32_t sample : samples.empty() ? all_samples : samples) {
        Batch& batch = batches_[sample / samples_per_batch];
        if (batch.runs.empty() || batch.runs.back().query_index != query_index) {
          batch.runs.push_back({query_index, batch.sample_indexes.size(), 0});
        }
        ++batch.runs.back().sample_count;
        batch.sample_indexes.push_back(sample);
      }
    }
  }

  /// Returns each query's part of its answer.
  std::vector<Answer> compute_answers(const SiteTask& task) const {
    std::vector<Answer> answers(query_count_);
    // Per query, a bit for each Site::alternate_mask that has a row at the current site.
    std::vector<uint8_t> counted_masks(query_count_);
    std::vector<FieldRow> rows;
    for (uint32_t index = task.first_site_index; index < task.end_site_index; ++index) {
      const Site site = cohort_.make_site(index);
      if (site.position + std::ssize(site.alleles[0]) <= task.range.start) continue;
      std::ranges::fill(counted_masks, 0);
      for (uint32_t batch_index = 0; batch_index < batches_.size(); ++batch_index) {
        const Batch& batch = batches_[batch_index];
        if (batch.runs.empty()) continue;
        const std::optional<Site> listed = cohort_.make_batch_site(site, batch_index);
        if (!listed) continue;
        generate_padded_rows(*listed, batch, rows);
        for (const SampleRun& run : batch.runs) {
          uint64_t hash = make_site_key(batch_index, site.contig_index, site.position);
          for (const FieldRow& row : rows) {
            const size_t cell_size = row.shape.get_cell_size();
            hash = hash_row(hash, &row.values[run.first_sample * cell_size],
                            run.sample_count * cell_size);
          }
          const bool is_new_row =
              (counted_masks[run.query_index] >> listed->alternate_mask & 1) == 0;
          counted_masks[run.query_index] |= 1U << listed->alternate_mask;
          answers[run.query_index].add_answer({is_new_row, mix_bits(hash)});
        }
      }
    }
    return answers;
  }

 private:
  /// One query's part of Batch::sample_indexes.
  struct SampleRun {
    size_t query_index;
    size_t first_sample;
    size_t sample_count;
  };
  struct Batch {
    std::vector<uint32_t> sample_indexes;
    std::vector<SampleRun> runs;
  };

  void generate_padded_rows(const Site& site, const Batch& batch,
                            std::vector<FieldRow>& rows) const {
    cohort_.generate_rows(site, batch.sample_indexes, fields_ != QueryFields::kAll, rows);
    if (fields_ == QueryFields::kAlternateCounts) convert_to_alternate_counts(rows[0]);
    for (FieldRow& row : rows) row.values.resize(row.values.size() + sizeof(uint64_t));
  }

  const Cohort& cohort_;
  const QueryFields fields_;
  const size_t query_count_;
  std::vector<Batch> batches_;
};

}  // namespace

BlockSummarizer::BlockSummarizer(const ScanSnapshot& snapshot) {
  for (const ScanBatch& batch : snapshot.batches) {
    batch_indexes_.push_back(parse_trailing_number(batch.manifest->batch_name()));
  }
}

Answer BlockSummarizer::summarize_block(const RowBlock& block) const {
  Answer answer{.row_count = block.row_count};
  for (size_t batch = 0; batch < block.batches.size(); ++batch) {
    const BatchRows& rows = block.batches[batch];
    std::vector<uint64_t> hashes(rows.sites->positions.begin(), rows.sites->positions.end());
    // The store has the contigs in the order of the cohort's header.
    for (uint64_t& hash : hashes) {
      hash = make_site_key(batch_indexes_[batch], block.contig_index, hash);
    }
    const size_t sample_count = rows.cells.sample_count;
    for (const FieldColumn& column : rows.cells.columns) {
      const FieldShape* shape = column.shapes.data();
      const uint8_t* const* row = column.rows.data();
      for (uint64_t& hash : hashes)
        hash = hash_row(hash, *row++, (shape++)->get_cell_size() * sample_count);
    }
    for (const uint64_t hash : hashes) answer.checksum += mix_bits(hash);
  }
  return answer;
}

std::map<Query, Answer> compute_expected_answers(const Cohort& cohort, uint32_t batch_count,
                                                 const std::set<Query>& queries, ThreadPool& pool) {
  std::map<std::pair<std::vector<GeneRange>, QueryFields>, std::vector<const Query*>> groups;
  for (const Query& query : queries) groups[{query.ranges, query.fields}].push_back(&query);
  std::map<Query, Answer> answers;
  for (const auto& [key, members] : groups) {
    const QueryGroup group(cohort, batch_count, members);
    const std::vector<SiteTask> tasks = split_into_tasks(cohort, key.first);
    std::vector<Answer> totals(members.size());
    Mutex mutex;
    const Status status = pool.run_parallel(tasks.size(), [&](size_t task_index) -> Status {
      const std::vector<Answer> parts = group.compute_answers(tasks[task_index]);
      const MutexLock lock(mutex);
      for (size_t index = 0; index < parts.size(); ++index) totals[index].add_answer(parts[index]);
      return {};
    });
    FIDELIS_CHECK(status.is_ok());
    for (size_t index = 0; index < members.size(); ++index)
      answers[*members[index]] = totals[index];
  }
  return answers;
}

}  // namespace fidelis::bench
