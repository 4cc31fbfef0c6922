// Decodes arbitrary bytes as a sparse chunk with a carrier section. The checksums are repaired or
// skipped, so that mutations reach the parsers behind them.
#include <algorithm>

#include "base/digest.h"
#include "codec/simd/dispatch.h"
#include "codec/sparse/carrier_section.h"

namespace fidelis {
namespace {

void repair_index_checksum(const Buffer& chunk) {
  if (chunk.size() < kSparsePrefixBytes) return;
  const auto size_bytes = load_unaligned<uint32_t>(chunk.data() + kSparseIndexSizeOffset);
  if (size_bytes < kSparsePrefixBytes || size_bytes > chunk.size()) return;
  store_unaligned(
      chunk.data() + kSparseChecksumOffset,
      compute_crc32c(chunk.get_span().first(size_bytes).subspan(kSparseIndexSizeOffset)));
}

void check_carriers(const SiteCarriers& carriers, uint32_t sample_count) {
  const auto& [samples, cells, omitted_alleles] = carriers;
  if (samples.empty()) return;
  FIDELIS_CHECK(std::ranges::adjacent_find(samples, std::greater_equal()) == samples.end());
  FIDELIS_CHECK(samples.back() < sample_count);
  for (const FieldColumn& column : cells.columns) {
    // The sanitizer checks the range.
    Buffer::copy_from({column.rows[0], samples.size() * column.shapes[0].get_cell_size()});
  }
}

Status decode_chunk(const Buffer& chunk) {
  constexpr uint32_t kMaxSiteCount = 2000;
  repair_index_checksum(chunk);
  const auto index = FIDELIS_TRY(SparseIndex::open_index(chunk));
  const SparseSection* const section =
      index->find_section(SparseSectionKind::kCarriers, kCarrierSectionVersion);
  if (section == nullptr) return {};
  const auto header = FIDELIS_TRY(CarrierHeader::parse_header(*section, index->get_geometry()));
  std::vector<FieldId> field_ids;
  for (const codec::ChunkField& field : header.schema.fields) field_ids.push_back(field.id);
  std::ranges::sort(field_ids);
  CarrierReader reader(
      header, *section, field_ids, [&](const SparsePage& page) -> Result<ByteSpan> {
        const Buffer stored = FIDELIS_TRY(ByteSource(chunk).load_range(page.range));
        return ByteSpan(stored.data(), stored.size() - sizeof(uint32_t));
      });
  for (uint32_t site = 0; site < std::min(index->get_geometry().site_count, kMaxSiteCount);
       ++site) {
    if (const SiteCarriers* const carriers = FIDELIS_TRY(reader.find_carriers(site)))
      check_carriers(*carriers, header.schema.sample_count);
  }
  return {};
}

}  // namespace
}  // namespace fidelis

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace fidelis;
  codec::limit_simd_level(static_cast<codec::SimdLevel>(size % 3));
  const Status status = decode_chunk(Buffer::copy_from({data, size}));
  FIDELIS_CHECK(status.is_ok() || status.has_code(ErrorCode::kCorruption) ||
                status.has_code(ErrorCode::kUnsupported));
  return 0;
}
