// Decodes arbitrary bytes as a page of a GT section, and as the mask failures of a valid record.
#include <numeric>

#include "codec/sparse/genotype_page.h"

namespace fidelis {
namespace {

constexpr uint32_t kSiteCount = 40;
constexpr uint32_t kSampleCount = 70;

Bytes make_valid_record() {
  CellBlock cells{kSiteCount,
                  kSampleCount,
                  std::vector<uint16_t>(kSiteCount, 2),
                  {{0, std::vector(kSiteCount, FieldShape{ValueType::kInt8, 2})}}};
  cells.allocate_rows();
  std::ranges::fill(cells.storage.get_span(), 2);
  return *encode_genotype_record(cells, {}, 0);
}

void decode_record(GenotypeRecord record) {
  TileGenotypes tile(kSampleCount);
  tile.add_record({0, kSiteCount}, record);
  const std::vector<uint32_t> sites = {0, 7, kSiteCount - 1};
  std::vector<uint32_t> samples(kSampleCount);
  std::iota(samples.begin(), samples.end(), 0);
  const FieldId field_id = 0;
  const size_t stride = count_genotype_words(kSampleCount);
  std::vector<GenotypeWord> words(sites.size() * stride);
  std::vector<uint64_t> failures(words.size());
  std::vector<ListedCode> codes;
  // Any status is valid.
  static_cast<void>(tile.decode_packed_genotypes(
      {sites, samples, {&field_id, 1}}, kQualityFailure | kDepthFailure,
      {words.data(), stride, &codes, 0, nullptr, failures.data()}));
}

void decode_page(const Buffer& bytes) {
  static const Bytes kValidRecord = make_valid_record();
  decode_record({split_genotype_page(kValidRecord, 1)->front().genotypes, bytes.get_span()});
  if (const auto records = split_genotype_page(bytes.get_span(), 1))
    decode_record(records->front());
}

}  // namespace
}  // namespace fidelis

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fidelis::decode_page(fidelis::Buffer::copy_from({data, size}));
  return 0;
}
