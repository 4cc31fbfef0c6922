// Prints, as JSON, the checksums from which the main benchmark adds up the expected answer of any
// query. They come from the generator alone.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "bench/answers/site_answers.h"
#include "bench/checksum/bcf_record.h"
#include "tools/generate/bcf_records.h"

namespace fidelis::bench {
namespace {

/// About this many samples can be selected with a gene.
constexpr uint32_t kSelectableSampleCount = 4096;
constexpr uint32_t kGenomeTaskSiteCount = 4096;

void add_checksums(const std::vector<FieldChecksums>& parts, std::vector<FieldChecksums>& totals) {
  totals.resize(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) {
    totals[index].genotypes += parts[index].genotypes;
    totals[index].all_fields += parts[index].all_fields;
  }
}

nlohmann::json format_samples(const std::vector<FieldChecksums>& samples) {
  nlohmann::json object;
  for (const FieldChecksums& sample : samples) {
    object["gt"].push_back(sample.genotypes);
    object["all"].push_back(sample.all_fields);
  }
  return object;
}

Result<nlohmann::json> compute_gene(const Cohort& cohort, const MatrixModel& model,
                                    const Gene& gene, ThreadPool& pool) {
  std::vector<nlohmann::json> sites(gene.site_count);
  SiteAnswers total;
  Mutex mutex;
  FIDELIS_TRY(pool.run_parallel(gene.site_count, [&](size_t index) -> Status {
    const Site site = cohort.make_site(gene.first_site_index + index);
    SiteAnswers answers = model.compute_answers(site);
    sites[index] = {{"start", site.position},
                    {"end", site.position + std::ssize(site.alleles[0])},
                    {"cell_count", answers.cell_count},
                    {"value_sum", answers.value_sum}};
    for (const char* const form : {"gt", "all", "bcf"}) sites[index][form] = answers.forms[form];
    const MutexLock lock(mutex);
    for (const auto& [form, checksum] : answers.forms) total.forms[form] += checksum;
    total.batches.resize(answers.batches.size());
    std::ranges::transform(total.batches, answers.batches, total.batches.begin(), std::plus());
    add_checksums(answers.samples, total.samples);
    return {};
  }));
  std::erase_if(sites, [](const nlohmann::json& site) { return site["cell_count"] == 0; });
  return nlohmann::json{{"contig", Cohort::get_contig_name(gene.contig_index)},
                        {"start", gene.start},
                        {"end", gene.start + Gene::kLength},
                        {"sites", sites},
                        {"forms", total.forms},
                        {"batches", total.batches},
                        {"samples", format_samples(total.samples)}};
}

Status print_gene_answers(const Cohort& cohort, uint32_t batch_count, ThreadPool& pool) {
  // An odd stride reaches every offset within a tile.
  const uint32_t sample_stride =
      (batch_count * cohort.get_options().samples_per_batch / kSelectableSampleCount) | 1;
  const MatrixModel model(cohort, batch_count, sample_stride);
  nlohmann::json answers = {{"sample_stride", sample_stride}};
  for (const Gene& gene : cohort.get_genes()) {
    answers["genes"].push_back(FIDELIS_TRY(compute_gene(cohort, model, gene, pool)));
  }
  fmt::print("{}\n", answers.dump());
  return {};
}

uint64_t hash_site_columns(uint64_t key, const BcfRecord& record) {
  uint64_t checksum = hash_site_value(key, SiteValue::kId, record.id) +
                      hash_site_value(key, SiteValue::kQuality, record.quality) +
                      hash_site_value(key, SiteValue::kFilter, record.filters);
  for (const auto& [key_index, value] : record.info) {
    checksum += hash_site_value(key, SiteValue::kFirstInfoKey, value, key_index);
  }
  return checksum;
}

Status print_genome_answers(const Cohort& cohort, uint32_t batch_index, ThreadPool& pool) {
  const CohortOptions& options = cohort.get_options();
  std::vector<uint32_t> samples(options.samples_per_batch);
  std::iota(samples.begin(), samples.end(), batch_index * options.samples_per_batch);
  std::vector<FieldChecksums> sample_totals;
  std::vector<uint64_t> residue_totals(kSiteResidueCount);
  Mutex mutex;
  const size_t task_count = (options.site_count + kGenomeTaskSiteCount - 1) / kGenomeTaskSiteCount;
  FIDELIS_TRY(pool.run_parallel(task_count, [&](size_t task_index) -> Status {
    const uint32_t first_site = task_index * kGenomeTaskSiteCount;
    const uint32_t end_site = std::min(first_site + kGenomeTaskSiteCount, options.site_count);
    const Bytes records = generate_records(cohort, batch_index, samples, first_site, end_site, {});
    std::vector<FieldChecksums> checksums(samples.size());
    std::vector<uint64_t> residues(kSiteResidueCount);
    for (std::string_view bytes = view_as_text(records); !bytes.empty();) {
      const BcfRecord record(bytes);
      const uint64_t key = record.get_site_key(Cohort::get_contig_name(record.contig_index));
      residues[record.position % kSiteResidueCount] += hash_site_columns(key, record);
      for (size_t field = 0; field < record.fields.size(); ++field) {
        const size_t size = record.fields[field].size() / samples.size();
        for (size_t index = 0; index < samples.size(); ++index) {
          const std::string_view cell = record.fields[field].substr(index * size, size);
          checksums[index].add_hash(field, hash_cells(key, samples[index], field, cell));
        }
      }
    }
    const MutexLock lock(mutex);
    add_checksums(checksums, sample_totals);
    std::ranges::transform(residue_totals, residues, residue_totals.begin(), std::plus());
    return {};
  }));
  const nlohmann::json answers = {{"samples", format_samples(sample_totals)},
                                  {"site_residues", residue_totals}};
  fmt::print("{}\n", answers.dump());
  return {};
}

Status print_answers(const CohortOptions& options, uint32_t batch_count,
                     std::optional<uint32_t> genome_batch_index) {
  if (options.profile != Profile::kAllFields) {
    return make_error(ErrorCode::kInvalidArgument, "--profile must be all");
  }
  const Cohort cohort = FIDELIS_TRY(Cohort::create_cohort(options));
  ThreadPool pool(get_cpu_count());
  return genome_batch_index ? print_genome_answers(cohort, *genome_batch_index, pool)
                            : print_gene_answers(cohort, batch_count, pool);
}

}  // namespace
}  // namespace fidelis::bench

int main(int argument_count, char** arguments) {
  fidelis::bench::CohortOptions options;
  uint32_t batch_count = 1;
  std::optional<uint32_t> genome_batch_index;
  CLI::App application("Prints the expected checksums of queries on fidelis-generate's batches");
  fidelis::bench::add_cohort_options(application, options);
  application.add_option("--batches", batch_count, "For the genes of this many batches");
  application.add_option("--genome-batch", genome_batch_index, "For the genomes of this batch")
      ->excludes("--batches");
  CLI11_PARSE(application, argument_count, arguments);

  const auto status = fidelis::bench::print_answers(options, batch_count, genome_batch_index);
  if (!status) fmt::print(stderr, "fidelis-answers: {}\n", status.get_error().message);
  return status ? 0 : 1;
}
