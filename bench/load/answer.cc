#include "bench/load/answer.h"

#include <bit>

#include "base/byte_io.h"
#include "base/digest.h"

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
void convert_to_alternate_counts(Bytes& codes) {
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

}  // namespace

BlockSummarizer::BlockSummarizer(const ScanSnapshot& snapshot) {
  for (const proto::Contig& contig : snapshot.contigs) {
    contig_indexes_.push_back(parse_trailing_number(contig.name()) - 1);
  }
  for (const ScanBatch& batch : snapshot.batches) {
    batch_indexes_.push_back(parse_trailing_number(batch.manifest->batch_name()));
  }
}

Answer BlockSummarizer::summarize_block(const RowBlock& block) const {
  Answer answer{.row_count = block.row_count};
  for (size_t batch = 0; batch < block.batches.size(); ++batch) {
    const BatchRows& rows = block.batches[batch];
    std::vector<uint64_t> hashes(rows.sites->positions.begin(), rows.sites->positions.end());
    for (uint64_t& hash : hashes) {
      hash = make_site_key(batch_indexes_[batch], contig_indexes_[block.contig_index], hash);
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

Answer compute_expected_answer(const Cohort& cohort, uint32_t batch_count, const Query& query,
                               ThreadPool& pool) {
  const uint32_t samples_per_batch = cohort.get_options().samples_per_batch;
  std::map<uint32_t, std::vector<uint32_t>> samples_by_batch;
  const auto add_sample = [&](uint32_t index) {
    samples_by_batch[index / samples_per_batch].push_back(index);
  };
  for (const uint32_t index : query.sample_indexes) add_sample(index);
  if (query.sample_indexes.empty()) {
    for (uint32_t index = 0; index < batch_count * samples_per_batch; ++index) add_sample(index);
  }

  const std::vector<SiteTask> tasks = split_into_tasks(cohort, query.ranges);
  std::vector<Answer> parts(tasks.size());
  const Status status = pool.run_parallel(tasks.size(), [&](size_t task_index) -> Status {
    const SiteTask& task = tasks[task_index];
    Answer part;
    std::vector<FieldRow> rows;
    for (uint32_t index = task.first_site_index; index < task.end_site_index; ++index) {
      const Site site = cohort.make_site(index);
      if (site.position + static_cast<int64_t>(site.alleles[0].size()) <= task.range.start)
        continue;
      bool is_listed = false;
      for (const auto& [batch_index, sample_indexes] : samples_by_batch) {
        if (!cohort.is_site_listed(site, batch_index)) continue;
        is_listed = true;
        cohort.generate_rows(site, sample_indexes, query.fields != QueryFields::kAll, rows);
        if (query.fields == QueryFields::kAlternateCounts)
          convert_to_alternate_counts(rows[0].values);
        uint64_t hash = make_site_key(batch_index, site.contig_index, site.position);
        for (FieldRow& row : rows) {
          const size_t size_bytes = row.values.size();
          row.values.resize(size_bytes + sizeof(uint64_t));
          hash = hash_row(hash, row.values.data(), size_bytes);
        }
        part.checksum += mix_bits(hash);
      }
      part.row_count += is_listed;
    }
    parts[task_index] = part;
    return {};
  });
  FIDELIS_CHECK(status.is_ok());
  Answer answer;
  for (const Answer& part : parts) answer.add_answer(part);
  return answer;
}

}  // namespace fidelis::bench
