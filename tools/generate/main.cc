// Writes one batch of a synthetic cohort as BCF.
#include <htslib/bgzf.h>

#include <CLI/CLI.hpp>
#include <numeric>
#include <optional>

#include "base/byte_io.h"
#include "base/task_window.h"
#include "tools/cohort/cohort.h"
#include "tools/generate/bcf_records.h"

namespace fidelis::bench {
namespace {

constexpr size_t kCellsPerTask = 1 << 19;
constexpr size_t kMaxTaskSiteCount = 1 << 14;

struct Options {
  CohortOptions cohort;
  uint32_t batch_index = 0;
  std::optional<uint32_t> gene_index;
  uint32_t written_gene_count = 1;
  std::optional<uint32_t> viewed_sample_index;
  bool is_non_reference_only = false;
  std::string output_path = "-";
  std::string output_type = "b";
  int compression_level = 6;
  unsigned thread_count = get_cpu_count();
};

Status write_batch(const Options& options) {
  const Cohort cohort = FIDELIS_TRY(Cohort::create_cohort(options.cohort));
  uint32_t next_site = 0;
  uint32_t end_site_index = options.cohort.site_count;
  if (options.gene_index) {
    const uint64_t last_index = uint64_t{*options.gene_index} + options.written_gene_count - 1;
    if (last_index >= cohort.get_genes().size()) {
      return make_error(ErrorCode::kInvalidArgument, "gene_index={} must be below gene_count={}",
                        last_index, cohort.get_genes().size());
    }
    const Gene& last_gene = cohort.get_genes()[last_index];
    next_site = cohort.get_genes()[*options.gene_index].first_site_index;
    end_site_index = last_gene.first_site_index + last_gene.site_count;
  }
  std::vector<uint32_t> sample_indexes(options.cohort.samples_per_batch);
  std::iota(sample_indexes.begin(), sample_indexes.end(),
            options.batch_index * sample_indexes.size());
  std::span<const uint32_t> written_samples = sample_indexes;
  std::optional<SampleView> view;
  if (options.viewed_sample_index) {
    view = {*options.viewed_sample_index, options.is_non_reference_only};
    if (view->sample_index >= sample_indexes.size()) {
      return make_error(ErrorCode::kInvalidArgument, "view_sample={} must be below samples={}",
                        view->sample_index, sample_indexes.size());
    }
    written_samples = written_samples.subspan(view->sample_index, 1);
  }

  const Error write_error = make_error(ErrorCode::kIoError, "cannot write {}", options.output_path);
  const bool is_compressed = options.output_type == "b";
  const std::string mode = is_compressed ? fmt::format("w{}", options.compression_level) : "wu";
  std::unique_ptr<BGZF, decltype(&bgzf_close)> file(
      bgzf_open(options.output_path.c_str(), mode.c_str()), bgzf_close);
  if (!file) return write_error;
  if (is_compressed) bgzf_mt(file.get(), static_cast<int>(options.thread_count), 256);
  const auto write_bytes = [&](const Bytes& bytes) -> Status {
    return bgzf_write(file.get(), bytes.data(), bytes.size()) < 0 ? write_error : Status();
  };

  const std::string text = format_header(cohort, written_samples);
  Bytes header = {'B', 'C', 'F', 2, 2};
  append_fixed<uint32_t>(header, text.size() + 1);
  append_bytes(header, view_as_bytes({text.c_str(), text.size() + 1}));
  FIDELIS_TRY(write_bytes(header));

  const uint32_t task_site_count =
      std::clamp<size_t>(kCellsPerTask / sample_indexes.size(), 1, kMaxTaskSiteCount);
  ThreadPool pool(options.thread_count);
  TaskWindow<Bytes> records(pool, 2 * options.thread_count, write_bytes);
  for (; next_site < end_site_index; next_site += task_site_count) {
    const uint32_t end_site = std::min(next_site + task_site_count, end_site_index);
    FIDELIS_TRY(records.submit_task(1, [&, next_site, end_site] {
      return generate_records(cohort, options.batch_index, sample_indexes, next_site, end_site,
                              view);
    }));
  }
  FIDELIS_TRY(records.consume_all());
  return bgzf_close(file.release()) < 0 ? write_error : Status();
}

}  // namespace
}  // namespace fidelis::bench

int main(int argument_count, char** arguments) {
  fidelis::bench::Options options;
  CLI::App application("Writes one batch of a seeded synthetic cohort as BCF");
  fidelis::bench::add_cohort_options(application, options.cohort);
  application.add_option("--batch-index", options.batch_index,
                         "Batches of one cohort have different samples and site lists");
  application.add_option("--gene-index", options.gene_index,
                         "Write only this gene's sites; genes are numbered in genome order");
  application
      .add_option("--written-genes", options.written_gene_count,
                  "Write this many genes from --gene-index on, such as one part of a batch")
      ->check(CLI::PositiveNumber)
      ->needs("--gene-index");
  application.add_option("--view-sample", options.viewed_sample_index,
                         "Write what `fidelis view -s` must return for this sample of the batch");
  application
      .add_flag("--non-reference", options.is_non_reference_only,
                "Only the records at which that sample has an ALT allele")
      ->needs("--view-sample");
  application.add_option("-o,--output", options.output_path, "Output file; default stdout");
  application.add_option("-O,--output-type", options.output_type, "b (BGZF) or u (uncompressed)")
      ->check(CLI::IsMember({"b", "u"}));
  application
      .add_option("-l,--compression-level", options.compression_level, "Default 6, as in bcftools")
      ->check(CLI::Range(0, 9));
  application.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);

  const fidelis::Status status = fidelis::bench::write_batch(options);
  if (!status) fmt::print(stderr, "fidelis-generate: {}\n", status.get_error().message);
  return status ? 0 : 1;
}
