// Reads arbitrary bytes as each kind of table, and as a region list.
#include "formats/tables/gene_table.h"
#include "formats/tables/region_table.h"
#include "formats/tables/sample_table.h"
#include "formats/tables/variant_table.h"
#include "tests/fuzz/memory_file.h"

namespace fidelis {
namespace {

void check_interval(const proto::Interval& interval) {
  FIDELIS_CHECK(interval.start() <= interval.end() && interval.end() <= kUnboundedEnd);
}

void read_tables(ByteSpan content) {
  const std::string path = write_memory_file(content);
  if (const auto intervals = parse_regions(view_as_text(content)))
    std::ranges::for_each(*intervals, check_interval);
  for (const RegionsFormat format : {RegionsFormat::kTable, RegionsFormat::kUsuallyBed})
    static_cast<void>(visit_regions_file(path, format, check_interval));
  static_cast<void>(read_gene_file(path));
  VariantList variants;
  if (read_variant_file(path, nullptr, variants)) variants.describe_entry(0);
  VariantList weighted_variants;
  std::vector<double> weights;
  FIDELIS_CHECK(!read_variant_file(path, &weights, weighted_variants) ||
                weights.size() == weighted_variants.get_entry_count());
  for (const SampleColumns columns : {SampleColumns::kNameAndPedigree, SampleColumns::kCertainName})
    static_cast<void>(read_sample_table(path, columns));
  const auto samples = read_sample_table(path, SampleColumns::kNameAndGroup);
  FIDELIS_CHECK(!samples || samples->groups.size() == samples->names.size());
}

}  // namespace
}  // namespace fidelis

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fidelis::read_tables({data, size});
  return 0;
}
