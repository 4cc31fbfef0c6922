// Prints the counts of a contig's rare alleles, and then their carriers with FORMAT/DP.
// Usage: print_carriers CONTIG MAX_AF, with $FIDELIS_CONFIG set.

#include <fidelis/fidelis.h>

#include <cstdlib>
#include <cstring>
#include <iostream>

using namespace fidelis;

namespace {

std::ostream& print_allele(const SplitAllele& allele) {
  return std::cout << allele.position + 1 << ' ' << allele.reference << ' ' << allele.alternate;
}

Status print_count(const AlleleCount& count) {
  print_allele(count.allele) << " AC=" << count.copy_count << " AN=" << count.called_allele_count
                             << '\n';
  return {};
}

Status print_call(const CarrierCall& call) {
  print_allele(call.allele) << ' ' << call.sample_name << ' ' << call.genotype;
  // The integers are little-endian, and BCF's missing values have the sign bit.
  const TypedValue& field = call.fields[0];
  if (field.shape.value_count == 1 && field.data.back() < 0x80) {
    uint32_t depth = 0;
    std::memcpy(&depth, field.data.data(), field.data.size());
    std::cout << " DP=" << depth;
  }
  std::cout << '\n';
  return {};
}

Status print_carriers(const std::string& contig, double max_frequency) {
  ScanClient client(
      FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")))));
  const ScanRequest request{.regions = RegionSet(contig, {}),
                            .field_names = std::vector<std::string>{"DP"}};
  const TableOptions options{.unlisted = "reference", .max_frequency = max_frequency};
  FIDELIS_TRY(client.count_alleles(request, options, print_count));
  return client.list_calls(request, options, print_call);
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const Status status = print_carriers(arguments[1], std::strtod(arguments[2], nullptr));
  if (!status) std::cerr << status.get_error().message << '\n';
  return status ? 0 : 1;
}
