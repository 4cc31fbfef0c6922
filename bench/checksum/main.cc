// Prints the checksum of a command's output for a gene, which fidelis-answers predicts.
#include <CLI/CLI.hpp>
#include <cstdio>

#include "bench/checksum/bcf_record.h"
#include "bench/checksum/pgen_checksum.h"
#include "tools/cohort/cohort.h"

namespace fidelis::bench {
namespace {

constexpr size_t kDepthField = 2;

/// Appends `size_bytes` of stdin, and returns whether it had them.
bool read_input(size_t size_bytes, std::string& bytes) {
  bytes.resize(bytes.size() + size_bytes);
  return std::fread(&bytes[bytes.size() - size_bytes], size_bytes, 1, stdin) == 1;
}

/// Returns the index of each batch of the columns, which are in the order of the commits.
Result<std::vector<uint64_t>> list_batch_indexes(std::string_view header,
                                                 uint32_t samples_per_batch) {
  const Cohort cohort = FIDELIS_TRY(Cohort::create_cohort({.is_realistic = true}));
  const std::string_view names = header.substr(header.rfind("FORMAT\t") + std::strlen("FORMAT"));
  std::vector<uint64_t> indexes(std::ranges::count(names, '\t') / samples_per_batch);
  for (uint32_t index = 0; index < indexes.size(); ++index) {
    std::string batch_names;
    for (uint32_t sample = 0; sample < samples_per_batch; ++sample) {
      batch_names += "\t" + cohort.get_sample_name((index * samples_per_batch) + sample);
    }
    const size_t offset = names.find(batch_names);
    if (offset == std::string::npos) {
      return make_error(ErrorCode::kCorruption, "the header lacks samples of batch_index={}",
                        index);
    }
    indexes[offset / batch_names.size()] = index;
  }
  return indexes;
}

/// A batch without any DP lacks the row, and only its GT counts.
uint64_t hash_record(const BcfRecord& record, const std::vector<uint64_t>& batch_indexes) {
  const uint64_t key = record.get_site_key(Cohort::get_contig_name(record.contig_index));
  const size_t batch_count = batch_indexes.size();
  uint64_t checksum = 1;
  for (size_t batch = 0; batch < batch_count; ++batch) {
    const auto get_cells = [&](size_t field) {
      const size_t size = record.fields.at(field).size() / batch_count;
      return record.fields[field].substr(batch * size, size);
    };
    const bool is_absent = get_cells(kDepthField).find_first_not_of('\x80') == std::string::npos;
    for (size_t field = 0; field < (is_absent ? 1 : record.fields.size()); ++field) {
      checksum += hash_cells(key, batch_indexes[batch], field, get_cells(field));
    }
  }
  return checksum;
}

Result<uint64_t> compute_bcf_checksum(uint32_t samples_per_batch) {
  const Error truncation{ErrorCode::kCorruption, "the BCF is truncated"};
  std::string bytes;
  if (!read_input(9, bytes) || !read_input(load_value<uint32_t>(&bytes[5]), bytes))
    return truncation;
  const auto batch_indexes = FIDELIS_TRY(list_batch_indexes(bytes, samples_per_batch));
  uint64_t checksum = 0;
  for (bytes.clear(); read_input(8, bytes); bytes.clear()) {
    const size_t size = load_value<uint32_t>(bytes.data()) + load_value<uint32_t>(&bytes[4]);
    if (!read_input(size, bytes)) return truncation;
    std::string_view remainder = bytes;
    checksum += hash_record(BcfRecord(remainder), batch_indexes);
  }
  return checksum;
}

Result<uint64_t> compute_checksum(const std::string& form, uint32_t samples_per_batch) {
  if (form == "bcf") return compute_bcf_checksum(samples_per_batch);
  if (form == "calls" || form == "count")
    return compute_table_checksum(STDIN_FILENO, form == "count");
  return compute_pgen_checksum(form);
}

}  // namespace
}  // namespace fidelis::bench

int main(int argument_count, char** arguments) {
  std::string form;
  uint32_t samples_per_batch = 1;
  CLI::App application("Prints the checksum of a command's output for a gene of the cohort");
  application
      .add_option("FORM", form, "bcf (uncompressed), calls or count on stdin; or a .pgen file")
      ->required();
  application.add_option("--samples", samples_per_batch, "Samples per batch, for bcf");
  CLI11_PARSE(application, argument_count, arguments);

  const auto checksum = fidelis::bench::compute_checksum(form, samples_per_batch);
  if (!checksum) {
    fmt::print(stderr, "fidelis-checksum: {}\n", checksum.get_error().message);
    return 1;
  }
  fmt::print("{}\n", *checksum);
}
