// Prints each record of a contig: its batch, site columns, INFO/AN, and the sum of FORMAT/DP.
// Usage: print_depths CONTIG, with $FIDELIS_CONFIG set.

#include <fidelis/fidelis.h>

#include <algorithm>
#include <cstring>
#include <iostream>
#include <sstream>

using namespace fidelis;

namespace {

/// BCF's missing and end-of-vector values are negative.
template <typename Integer>
int64_t sum_values(const uint8_t* data, size_t value_count) {
  int64_t sum = 0;
  for (size_t index = 0; index < value_count; ++index) {
    Integer value = 0;
    std::memcpy(&value, data + (index * sizeof(value)), sizeof(value));
    sum += std::max<Integer>(value, 0);
  }
  return sum;
}

int64_t sum_integers(FieldShape shape, const uint8_t* data, size_t cell_count) {
  const size_t value_count = cell_count * shape.value_count;
  if (shape.type == ValueType::kInt8) return sum_values<int8_t>(data, value_count);
  if (shape.type == ValueType::kInt16) return sum_values<int16_t>(data, value_count);
  return shape.type == ValueType::kInt32 ? sum_values<int32_t>(data, value_count) : 0;
}

void print_site(const BatchRows& rows, uint32_t site, const std::vector<std::string>& key_names,
                std::ostream& output) {
  const SiteBlock& sites = *rows.sites;
  output << sites.positions[site] + 1 << ' ' << sites.get_id(site);
  for (uint32_t index = 0; index < sites.allele_counts[site]; ++index) {
    output << ' ' << sites.get_allele(site, index);
  }
  if (const auto quality = sites.get_quality(site)) output << " QUAL=" << *quality;
  for (const int32_t key_index : sites.list_filters(site)) output << ' ' << key_names[key_index];
  const auto key_index = std::ranges::find(key_names, "AN") - key_names.begin();
  if (const auto value = sites.find_info(site, static_cast<int32_t>(key_index))) {
    output << " AN=" << sum_integers(value->shape, value->data.data(), 1);
  }
  for (const FieldColumn& column : rows.cells.columns) {
    output << " DP="
           << sum_integers(column.shapes[site], column.rows[site], rows.cells.sample_count);
  }
  output << '\n';
}

Status print_depths(const std::string& contig) {
  auto session = FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")),
                                                     choose_io_thread_count(get_cpu_count())));
  ScanClient client(session);
  auto scan = FIDELIS_TRY(client.open_scan({.regions = RegionSet(contig, {}),
                                            .field_names = std::vector<std::string>{"DP"},
                                            .info_key_names = std::vector<std::string>{"AN"}}));
  const std::vector<ScanBatch>& batches = scan->get_snapshot().batches;
  std::vector<std::vector<std::string>> key_names(batches.size());
  std::ranges::transform(batches, key_names.begin(), &ScanBatch::list_key_names);

  const auto format_block = [&](RowBlock& block) -> Result<std::string> {
    std::ostringstream output;
    for (uint32_t row = 0; row < block.row_count; ++row) {
      for (size_t index = 0; index < batches.size(); ++index) {
        const BatchRows& rows = block.batches[index];
        if (rows.site_indexes[row] == kNoSite) continue;
        output << batches[index].name << ' ';
        print_site(rows, rows.site_indexes[row], key_names[index], output);
      }
    }
    return output.str();
  };
  return scan->run_scan<std::string>(format_block, [](const std::string& text) {
    std::cout << text;
    return Status();
  });
}

}  // namespace

int main(int argument_count, char** arguments) {
  const Status status = print_depths(argument_count == 2 ? arguments[1] : "");
  if (!status) std::cerr << status.get_error().message << '\n';
  return status ? 0 : 1;
}
