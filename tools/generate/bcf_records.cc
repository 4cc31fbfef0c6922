#include "tools/generate/bcf_records.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/byte_io.h"
#include "formats/vcf/output_record.h"
#include "tools/cohort/random_stream.h"

namespace fidelis::bench {
namespace {

/// The header's dictionary, in order; FORMAT keys are found by name.
enum Key : int8_t {
  kPass,
  kLowQuality,
  kAlleleCount,
  kAlleleNumber,
  kFrequency,
  kMappingQuality,
  kDepth,
  kLikelyCount,
  kLikelyFrequency,
  kFirstStatistic
};
constexpr std::string_view kSiteDefinitions =
    "##FILTER=<ID=PASS,Description=\"All filters passed\">\n"
    "##FILTER=<ID=LowQual,Description=\"Low quality\">\n"
    "##INFO=<ID=AC,Number=A,Type=Integer,Description=\"Allele count\">\n"
    "##INFO=<ID=AN,Number=1,Type=Integer,Description=\"Called alleles\">\n"
    "##INFO=<ID=AF,Number=A,Type=Float,Description=\"Allele frequency\">\n"
    "##INFO=<ID=MQ,Number=1,Type=Float,Description=\"Mapping quality\">\n";
/// A realistic batch has these keys too, and then kStatistics.
constexpr std::string_view kCallerDefinitions =
    "##INFO=<ID=DP,Number=1,Type=Integer,Description=\"Approximate read count\">\n"
    "##INFO=<ID=MLEAC,Number=A,Type=Integer,Description=\"Most likely allele count\">\n"
    "##INFO=<ID=MLEAF,Number=A,Type=Float,Description=\"Most likely allele frequency\">\n";

/// A Float key whose value is drawn for each batch and site.
struct Statistic {
  std::string_view name;
  float mean;
  float deviation;
};
constexpr Statistic kStatistics[] = {
    {"BaseQRankSum", 0, 1},       {"ExcessHet", 3, 0.5}, {"FS", 4, 1},
    {"InbreedingCoeff", 0, 0.02}, {"MQRankSum", 0, 0.3}, {"QD", 14, 4},
    {"ReadPosRankSum", 0, 1},     {"SOR", 0.9, 0.25}};

int32_t count_site_keys(const CohortOptions& options) {
  return options.is_realistic ? kFirstStatistic + std::size(kStatistics) : kMappingQuality + 1;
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

void append_frequencies(Bytes& output, std::span<const int32_t> counts, int32_t called_count) {
  append_descriptor(output, ValueType::kFloat, counts.size());
  for (const int32_t count : counts) {
    append_fixed<float>(output, static_cast<double>(count) / std::max(called_count, 1));
  }
}

struct AlleleCounts {
  AlleleCounts(const Site& site, ByteSpan genotypes) : alternate_count(site.alleles.size() - 1) {
    for (const uint8_t value : genotypes) ++counts[value >> 1];
    called_count = static_cast<int32_t>(genotypes.size()) - counts[0];
  }
  std::span<const int32_t> get_alternate_counts() const { return {counts + 2, alternate_count}; }
  int32_t sum_alternate_counts() const { return called_count - counts[1]; }

  /// Index 0 counts missing alleles and index 1 REF.
  int32_t counts[Site::kMaxAlleleCount + 1] = {};
  size_t alternate_count;
  int32_t called_count = 0;
};

/// Returns the cells of `row` that are written.
ByteSpan select_cells(const FieldRow& row, std::optional<SampleView> view) {
  const size_t cell_size = row.shape.get_cell_size();
  return view ? ByteSpan(row.values).subspan(view->sample_index * cell_size, cell_size)
              : row.values;
}

void append_caller_keys(Bytes& output, std::span<const int32_t> alternate_counts,
                        int32_t called_count, RandomStream& random) {
  append_integer(output, kDepth);
  append_integer(output, static_cast<int32_t>(called_count * (13 + 4 * random.draw_uniform())));
  append_integer(output, kLikelyCount);
  append_integers(output, alternate_counts);
  append_integer(output, kLikelyFrequency);
  append_frequencies(output, alternate_counts, called_count);
  int32_t key_index = kFirstStatistic;
  for (const Statistic& statistic : kStatistics) {
    const float value =
        statistic.mean + statistic.deviation * convert_to_normal(random.draw_bits());
    append_integer(output, key_index++);
    append_descriptor(output, ValueType::kFloat, 1);
    append_fixed<float>(output, std::round(1000 * value) / 1000);
  }
}

void append_site_columns(Bytes& output, const CohortOptions& options, uint32_t batch_index,
                         const Site& site, const std::vector<FieldRow>& rows,
                         std::optional<SampleView> view) {
  const ByteSpan genotypes = select_cells(rows[0], view);
  const AlleleCounts batch(site, rows[0].values);
  const AlleleCounts written = view ? AlleleCounts(site, genotypes) : batch;
  RandomStream random(site.seed + 1 + (options.is_realistic ? batch_index : 0));

  append_fixed<int32_t>(output, site.contig_index);
  append_fixed<int32_t>(output, site.position);
  append_fixed<int32_t>(output, site.alleles[0].size());
  append_fixed<float>(
      output,
      std::round((batch.sum_alternate_counts() + 0.1) * (200 + 3000 * random.draw_uniform())) / 10);
  append_fixed<uint32_t>(output,
                         site.alleles.size() << 16 | (count_site_keys(options) - kAlleleCount));
  append_fixed<uint32_t>(output, rows.size() << 24 | genotypes.size() / 2);
  append_text(output,
              site.seed % 4 == 0 ? fmt::format("rs{}", 1 + site.seed / 4 % 999'999'999) : "");
  for (const std::string& allele : site.alleles) append_text(output, allele);
  append_integer(output, random.draw_uniform() < 0.05 ? kLowQuality : kPass);
  append_integer(output, kAlleleCount);
  append_integers(output, written.get_alternate_counts());
  append_integer(output, kAlleleNumber);
  append_integer(output, written.called_count);
  append_integer(output, kFrequency);
  if (view && written.called_count == 0) {
    append_descriptor(output, ValueType::kFloat, written.alternate_count);
    for (size_t index = 0; index < written.alternate_count; ++index)
      append_fixed(output, kMissingFloatBits);
  } else {
    append_frequencies(output, written.get_alternate_counts(), written.called_count);
  }
  append_integer(output, kMappingQuality);
  append_descriptor(output, ValueType::kFloat, 1);
  append_fixed<float>(output, std::round(6000 - 2000 * std::pow(random.draw_uniform(), 8)) / 100);
  if (options.is_realistic)
    append_caller_keys(output, batch.get_alternate_counts(), batch.called_count, random);
}

void append_record(Bytes& output, const CohortOptions& options, uint32_t batch_index,
                   const Site& site, const std::vector<FieldRow>& rows,
                   std::optional<SampleView> view) {
  const size_t start = output.size();
  output.resize(start + 8);
  append_site_columns(output, options, batch_index, site, rows, view);
  const size_t cells_start = output.size();
  int32_t next_key_index = count_site_keys(options);
  for (size_t field = 0; field < rows.size(); ++field) {
    // INFO/DP and FORMAT/DP share a dictionary entry.
    constexpr size_t kDepthField = 2;
    append_integer(output,
                   options.is_realistic && field == kDepthField ? kDepth : next_key_index++);
    append_descriptor(output, rows[field].shape.type, rows[field].shape.value_count);
    append_bytes(output, select_cells(rows[field], view));
  }
  store_unaligned<uint32_t>(&output[start], cells_start - start - 8);
  store_unaligned<uint32_t>(&output[start + 4], output.size() - cells_start);
}

}  // namespace

std::string format_header(const Cohort& cohort, std::span<const uint32_t> sample_indexes) {
  const std::map<std::string, std::string_view> definitions = {
      {"GT", "Number=1,Type=String,Description=\"Genotype\""},
      {"AD", "Number=R,Type=Integer,Description=\"Reads per allele\""},
      {"DP", "Number=1,Type=Integer,Description=\"Read count\""},
      {"GQ", "Number=1,Type=Integer,Description=\"Genotype quality\""},
      {"PL", "Number=G,Type=Integer,Description=\"Phred-scaled likelihoods\""},
      {"DS", "Number=A,Type=Float,Description=\"ALT dosage\""}};
  std::string text = fmt::format("##fileformat=VCFv4.2\n{}", kSiteDefinitions);
  if (cohort.get_options().is_realistic) {
    text += kCallerDefinitions;
    for (const Statistic& statistic : kStatistics) {
      text += fmt::format("##INFO=<ID={},Number=1,Type=Float,Description=\"Caller statistic\">\n",
                          statistic.name);
    }
  }
  for (const std::string& name : cohort.get_field_names()) {
    text += fmt::format("##FORMAT=<ID={},{}>\n", name, definitions.at(name));
  }
  for (const Contig& contig : cohort.list_contigs()) {
    text += fmt::format("##contig=<ID={},length={}>\n", contig.name, contig.length);
  }
  text += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT";
  for (const uint32_t index : sample_indexes) text += "\t" + cohort.get_sample_name(index);
  return text + "\n";
}

Bytes generate_records(const Cohort& cohort, uint32_t batch_index,
                       std::span<const uint32_t> sample_indexes, uint32_t first_site,
                       uint32_t end_site, std::optional<SampleView> view) {
  Bytes records;
  std::vector<FieldRow> rows;
  for (uint32_t site_index = first_site; site_index < end_site; ++site_index) {
    const auto site = cohort.make_batch_site(cohort.make_site(site_index), batch_index);
    if (!site) continue;
    cohort.generate_rows(*site, sample_indexes, false, rows);
    if (view && view->is_non_reference_only &&
        AlleleCounts(*site, select_cells(rows[0], view)).sum_alternate_counts() == 0) {
      continue;
    }
    append_record(records, cohort.get_options(), batch_index, *site, rows, view);
  }
  return records;
}

}  // namespace fidelis::bench
