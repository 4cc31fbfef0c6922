// Prints the CPU time and size of each BGZF encoder for files of uncompressed BCF, or of VCF
// without a header.

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <iterator>
#include <map>
#include <string>
#include <vector>

#include "formats/vcf/bgzf_compressor.h"

namespace fidelis {
namespace {

constexpr int kDefaultEncoder = -1;
constexpr int kReferenceLevel = 6;
constexpr int kRunCount = 3;

struct Measurement {
  size_t size_bytes = 0;
  std::vector<double> seconds;
};

void measure_file(const std::string& path) {
  std::ifstream file(path);
  const std::string content(std::istreambuf_iterator<char>(file), {});
  ByteSpan bytes = view_as_bytes(content);
  std::map<int, Measurement> measurements = {{1, {}}, {2, {}}, {4, {}}, {5, {}}, {6, {}}};
  measurements[kDefaultEncoder] = {};
  const bool is_bcf = content.starts_with("BCF");
  if (is_bcf) bytes = bytes.subspan(9 + load_unaligned<uint32_t>(&bytes[5]));
  const auto compress_records = is_bcf ? compress_bcf_records : compress_vcf_records;
  OutputBuffer input;
  input.append_reference(bytes);
  for (int run_index = 0; run_index < kRunCount; ++run_index) {
    for (auto& [level, measurement] : measurements) {
      const std::clock_t start_time = std::clock();
      const OutputBuffer output =
          level == kDefaultEncoder ? compress_records(input) : compress_bgzf(input, level);
      measurement.seconds.push_back(static_cast<double>(std::clock() - start_time) /
                                    CLOCKS_PER_SEC);
      std::ranges::sort(measurement.seconds);
      measurement.size_bytes = output.get_copied_size();
    }
  }
  const Measurement& reference = measurements[kReferenceLevel];
  const double scale = 1e9 / static_cast<double>(bytes.size());
  for (const auto& [level, measurement] : measurements) {
    const auto& [size_bytes, seconds] = measurement;
    fmt::print("{} level={} ns_per_byte={:.2f}-{:.2f} speedup={:.1f} relative_size={:.3f}\n", path,
               level == kDefaultEncoder ? "default" : std::to_string(level),
               seconds.front() * scale, seconds.back() * scale,
               reference.seconds[kRunCount / 2] / seconds[kRunCount / 2],
               static_cast<double>(size_bytes) / static_cast<double>(reference.size_bytes));
  }
}

}  // namespace
}  // namespace fidelis

int main(int argument_count, char** arguments) {
  for (int index = 1; index < argument_count; ++index) fidelis::measure_file(arguments[index]);
}
