#include "codec/sparse/carrier_section.h"

#include <algorithm>
#include <utility>

#include "base/byte_io.h"

namespace fidelis {

Result<CarrierHeader> CarrierHeader::parse_header(const SparseSection& section,
                                                  const SparseGeometry& geometry) {
  ByteReader reader(section.header.get_span());
  CarrierHeader header{reader.read_varint(), {geometry.count_samples()}, reader.read_varint() != 0};
  std::vector<codec::ChunkField>& fields = header.schema.fields;
  bool is_valid = section.extents.size() == kCarrierExtentCount &&
                  header.schema.sample_count <= kMaxCarrierSampleCount;
  for (uint64_t min_role = 0; is_valid && !reader.get_remaining().empty();) {
    const uint64_t field_id = reader.read_varint();
    const uint64_t role = reader.read_varint();
    is_valid = field_id < codec::kPlaceholderFieldId && fields.size() < UINT16_MAX &&
               role >= min_role && role <= static_cast<uint64_t>(codec::FieldRole::kGeneric);
    min_role = std::max<uint64_t>(role, 1);
    fields.push_back({.id = static_cast<FieldId>(field_id),
                      .role = static_cast<codec::FieldRole>(role),
                      .model = codec::StoredModel(reader.read_bytes(reader.read_varint()))});
  }
  if (is_valid && !reader.has_failed() && !fields.empty()) return header;
  return make_error(ErrorCode::kCorruption, "invalid carrier section header: parsed_field_count={}",
                    fields.size());
}

Bytes CarrierHeader::serialize_header() const {
  Bytes bytes;
  append_varint(bytes, tile_size_bytes);
  append_varint(bytes, has_common_carriers ? 1 : 0);
  for (const codec::ChunkField& field : schema.fields) {
    append_varint(bytes, field.id);
    append_varint(bytes, static_cast<uint8_t>(field.role));
    append_varint(bytes, field.model.get_bytes().size());
    append_bytes(bytes, field.model.get_bytes());
  }
  return bytes;
}

Result<const SiteCarriers*> CarrierCursor::find_site(uint32_t site_index) {
  constexpr const SiteCarriers* kUnlisted = nullptr;
  if (!block_ || site_index < block_->get_site_indexes().front() ||
      site_index > block_->get_site_indexes().back()) {
    FIDELIS_TRY(seek_block(site_index));
  }
  if (!block_) return kUnlisted;
  const std::span<const uint32_t> sites = block_->get_site_indexes();
  if (sites[rank_] < site_index) ++rank_;
  if (sites[rank_] < site_index || (rank_ > 0 && sites[rank_ - 1] >= site_index))
    rank_ = std::ranges::lower_bound(sites, site_index) - sites.begin();
  if (sites[rank_] != site_index) return kUnlisted;
  block_->view_site(rank_, carriers_);
  return &std::as_const(carriers_);
}

Status CarrierCursor::seek_block(uint32_t site_index) {
  block_.reset();
  rank_ = 0;
  const std::span<const SparsePage> pages = extent_->find_pages(site_index, site_index + 1);
  if (pages.empty()) return {};
  if (pages.data() != page_) FIDELIS_TRY(list_blocks(pages[0]));
  const StoredBlock& stored =
      *std::ranges::upper_bound(page_blocks_, site_index, {}, &StoredBlock::end_site_index);
  if (site_index < stored.first_site_index) return {};
  CarrierBlock block = FIDELIS_TRY(
      CarrierBlock::decode_block(*schema_, stored.bytes, stored.first_site_index, field_ids_));
  if (block.get_site_indexes().front() != stored.first_site_index ||
      block.get_site_indexes().back() + 1 != stored.end_site_index) {
    return make_error(
        ErrorCode::kCorruption,
        "carrier block does not span its range: first_site_index={} end_site_index={}",
        stored.first_site_index, stored.end_site_index);
  }
  block_ = std::move(block);
  return {};
}

Status CarrierCursor::list_blocks(const SparsePage& page) {
  page_ = nullptr;
  page_blocks_.clear();
  ByteReader reader(FIDELIS_TRY(load_page_(page)));
  const uint32_t page_end = page.get_end_site_index();
  uint64_t end = page.first_site_index;
  while (end < page_end && !reader.has_failed()) {
    const uint64_t first = end + std::min<uint64_t>(reader.read_varint(), page_end);
    end = first + 1 + std::min<uint64_t>(reader.read_varint(), page_end);
    page_blocks_.push_back({static_cast<uint32_t>(first), static_cast<uint32_t>(end),
                            reader.read_bytes(reader.read_varint())});
  }
  if (end != page_end || reader.has_failed() || !reader.get_remaining().empty()) {
    return make_error(ErrorCode::kCorruption, "invalid carrier page: first_site_index={}",
                      page.first_site_index);
  }
  page_ = &page;
  return {};
}

Result<const SiteCarriers*> CarrierReader::find_carriers(uint32_t site_index, AlleleMask alleles) {
  const SiteCarriers* carriers = FIDELIS_TRY(rare_.find_site(site_index));
  if (carriers == nullptr || (carriers->omitted_alleles & alleles) == 0 || !has_common_carriers_)
    return carriers;
  carriers = FIDELIS_TRY(common_.find_site(site_index));
  if (carriers != nullptr && carriers->omitted_alleles == 0) return carriers;
  return make_error(ErrorCode::kCorruption, "the common extent lacks site_index={}", site_index);
}

}  // namespace fidelis
