// Writes one batch of a synthetic cohort as BCF.
#include <htslib/bgzf.h>

#include <CLI/CLI.hpp>
#include <bit>
#include <deque>
#include <future>
#include <numeric>

#include "base/byte_io.h"
#include "base/thread_pool.h"
#include "tools/cohort/cohort.h"
#include "tools/cohort/random_stream.h"

namespace fidelis::bench {
namespace {

/// The header's dictionary, in order; FORMAT keys are found by name.
enum Key : int8_t { kPass, kLowQuality, kAlleleCount, kAlleleNumber, kFrequency, kMappingQuality };
constexpr std::string_view kSiteDefinitions =
    "##FILTER=<ID=PASS,Description=\"All filters passed\">\n"
    "##FILTER=<ID=LowQual,Description=\"Low quality\">\n"
    "##INFO=<ID=AC,Number=A,Type=Integer,Description=\"Allele count\">\n"
    "##INFO=<ID=AN,Number=1,Type=Integer,Description=\"Called alleles\">\n"
    "##INFO=<ID=AF,Number=A,Type=Float,Description=\"Allele frequency\">\n"
    "##INFO=<ID=MQ,Number=1,Type=Float,Description=\"Mapping quality\">\n";
constexpr size_t kCellsPerTask = 1 << 19;

struct Options {
  CohortOptions cohort;
  uint32_t batch_index = 0;
  std::string output_path = "-";
  std::string output_type = "b";
  int compression_level = 6;
  unsigned thread_count = get_cpu_count();
};

std::string format_header(const Cohort& cohort, std::span<const uint32_t> sample_indexes) {
  const std::map<std::string, std::string_view> definitions = {
      {"GT", "Number=1,Type=String,Description=\"Genotype\""},
      {"AD", "Number=R,Type=Integer,Description=\"Reads per allele\""},
      {"DP", "Number=1,Type=Integer,Description=\"Read count\""},
      {"GQ", "Number=1,Type=Integer,Description=\"Genotype quality\""},
      {"PL", "Number=G,Type=Integer,Description=\"Phred-scaled likelihoods\""},
      {"DS", "Number=A,Type=Float,Description=\"ALT dosage\""}};
  std::string text = fmt::format("##fileformat=VCFv4.2\n{}", kSiteDefinitions);
  for (const std::string& name : cohort.get_field_names()) {
    text += fmt::format("##FORMAT=<ID={},{}>\n", name, definitions.at(name));
  }
  for (uint32_t index = 0; index < Cohort::get_contig_lengths().size(); ++index) {
    text += fmt::format("##contig=<ID={},length={}>\n", Cohort::get_contig_name(index),
                        Cohort::get_contig_lengths()[index]);
  }
  text += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT";
  for (const uint32_t index : sample_indexes) text += "\t" + Cohort::get_sample_name(index);
  return text + "\n";
}

/// Every vector of the cohort is shorter than 15, so its length fits the descriptor.
void append_descriptor(Bytes& output, ValueType type, size_t value_count) {
  output.push_back(value_count << 4 | static_cast<uint8_t>(type));
}

void append_text(Bytes& output, std::string_view text) {
  append_descriptor(output, ValueType::kChar, text.size());
  append_bytes(output, view_as_bytes(text));
}

void append_integers(Bytes& output, std::span<const int32_t> values) {
  const int32_t largest = std::ranges::max(values);
  const ValueType type = largest <= INT8_MAX    ? ValueType::kInt8
                         : largest <= INT16_MAX ? ValueType::kInt16
                                                : ValueType::kInt32;
  append_descriptor(output, type, values.size());
  for (const int32_t& value : values) {
    append_bytes(output, {reinterpret_cast<const uint8_t*>(&value), get_value_size(type)});
  }
}

void append_integer(Bytes& output, int32_t value) { append_integers(output, {&value, 1}); }

void append_site_columns(Bytes& output, const Site& site, const std::vector<FieldRow>& rows) {
  // Index 0 counts missing alleles and index 1 REF.
  int32_t counts[Site::kMaxAlleleCount + 1] = {};
  for (const uint8_t value : rows[0].values) ++counts[value >> 1];
  const auto called_count = static_cast<int32_t>(rows[0].values.size()) - counts[0];
  const std::span<const int32_t> alternate_counts(counts + 2, site.alleles.size() - 1);
  RandomStream random(site.seed + 1);

  append_fixed<int32_t>(output, site.contig_index);
  append_fixed<int32_t>(output, site.position);
  append_fixed<int32_t>(output, site.alleles[0].size());
  append_fixed<float>(
      output,
      std::round((called_count - counts[1] + 0.1) * (200 + 3000 * random.draw_uniform())) / 10);
  append_fixed<uint32_t>(output, site.alleles.size() << 16 | 4);
  append_fixed<uint32_t>(output, rows.size() << 24 | rows[0].values.size() / 2);
  append_text(output,
              site.seed % 4 == 0 ? fmt::format("rs{}", 1 + site.seed / 4 % 999'999'999) : "");
  for (const std::string& allele : site.alleles) append_text(output, allele);
  append_integer(output, random.draw_uniform() < 0.05 ? kLowQuality : kPass);
  append_integer(output, kAlleleCount);
  append_integers(output, alternate_counts);
  append_integer(output, kAlleleNumber);
  append_integer(output, called_count);
  append_integer(output, kFrequency);
  append_descriptor(output, ValueType::kFloat, alternate_counts.size());
  for (const int32_t count : alternate_counts) {
    append_fixed<float>(output, static_cast<double>(count) / std::max(called_count, 1));
  }
  append_integer(output, kMappingQuality);
  append_descriptor(output, ValueType::kFloat, 1);
  append_fixed<float>(output, std::round(6000 - 2000 * std::pow(random.draw_uniform(), 8)) / 100);
}

void append_record(Bytes& output, const Site& site, const std::vector<FieldRow>& rows) {
  const size_t start = output.size();
  output.resize(start + 8);
  append_site_columns(output, site, rows);
  const size_t cells_start = output.size();
  for (size_t field = 0; field < rows.size(); ++field) {
    append_integer(output, static_cast<int32_t>(kMappingQuality + 1 + field));
    append_descriptor(output, rows[field].shape.type, rows[field].shape.value_count);
    append_bytes(output, rows[field].values);
  }
  store_unaligned<uint32_t>(&output[start], cells_start - start - 8);
  store_unaligned<uint32_t>(&output[start + 4], output.size() - cells_start);
}

Bytes generate_records(const Cohort& cohort, uint32_t batch_index,
                       std::span<const uint32_t> sample_indexes, uint32_t first_site,
                       uint32_t end_site) {
  Bytes records;
  std::vector<FieldRow> rows;
  for (uint32_t site_index = first_site; site_index < end_site; ++site_index) {
    const Site site = cohort.make_site(site_index);
    if (!cohort.is_site_listed(site, batch_index)) continue;
    cohort.generate_rows(site, sample_indexes, false, rows);
    append_record(records, site, rows);
  }
  return records;
}

Status write_batch(const Options& options) {
  const Cohort cohort = FIDELIS_TRY(Cohort::create_cohort(options.cohort));
  std::vector<uint32_t> sample_indexes(options.cohort.samples_per_batch);
  std::iota(sample_indexes.begin(), sample_indexes.end(),
            options.batch_index * sample_indexes.size());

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

  const std::string text = format_header(cohort, sample_indexes);
  Bytes header = {'B', 'C', 'F', 2, 2};
  append_fixed<uint32_t>(header, text.size() + 1);
  append_bytes(header, view_as_bytes({text.c_str(), text.size() + 1}));
  FIDELIS_TRY(write_bytes(header));

  const uint32_t task_site_count = std::max<size_t>(1, kCellsPerTask / sample_indexes.size());
  ThreadPool pool(options.thread_count);
  std::deque<std::future<Bytes>> pending;
  for (uint32_t next_site = 0; next_site < options.cohort.site_count || !pending.empty();) {
    if (next_site < options.cohort.site_count && pending.size() < 2 * options.thread_count) {
      const uint32_t end_site = std::min(next_site + task_site_count, options.cohort.site_count);
      auto task = std::make_shared<std::packaged_task<Bytes()>>([&, next_site, end_site] {
        return generate_records(cohort, options.batch_index, sample_indexes, next_site, end_site);
      });
      pending.push_back(task->get_future());
      pool.submit_task([task] { (*task)(); });
      next_site = end_site;
    } else {
      FIDELIS_TRY(write_bytes(pending.front().get()));
      pending.pop_front();
    }
  }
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
