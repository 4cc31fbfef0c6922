#include "operators/carrier_section_builder.h"

#include <algorithm>
#include <deque>

#include "codec/packed_genotypes.h"
#include "codec/sparse/carrier_writer.h"
#include "matrix/cell_selection.h"
#include "matrix/genotype_code.h"
#include "matrix/local_alleles.h"
#include "proto/manifest.pb.h"

namespace fidelis {
namespace {

/// A stored section may take this fraction of its tiles' sample-major chunks. A part may take more,
/// since the other tiles may have fewer carriers, and merging saves bytes.
constexpr uint64_t kSectionSizeDivisor = 16;
constexpr uint64_t kPartSizeDivisor = 8;
/// A part that omits its common carriers still has those of nearly every allele that is rare in the
/// merged section.
constexpr uint32_t kPartCommonAlleleDivisor = 8;
/// Each chunk of a tile takes at least one page of a disk, so no tile counts as smaller than this.
constexpr uint64_t kMinTileBytes = kSectionSizeDivisor * 4096;

/// Sets `carriers` to the samples with an ALT allele below `allele_count`.
void list_carriers(const PackedRow& row, uint32_t allele_count, std::vector<uint32_t>& carriers) {
  carriers.clear();
  for (uint32_t first_sample = 0; const GenotypeWord& word : row.words) {
    for (uint64_t bits = word.first_alternates | word.last_alternates; bits != 0; bits &= bits - 1)
      carriers.push_back(first_sample + std::countr_zero(bits));
    first_sample += GenotypeWord::kSampleCount;
  }
  const ptrdiff_t packed_count = std::ssize(carriers);
  const auto is_alternate = [=](const ListedCode& value) {
    return decode_allele(value.code) > 0 && std::cmp_less(decode_allele(value.code), allele_count);
  };
  for (std::span<const ListedCode> codes = row.listed_codes; !codes.empty();) {
    const std::span<const ListedCode> cell = take_listed_cell(codes);
    if (std::ranges::any_of(cell, is_alternate)) carriers.push_back(cell[0].sample_index);
  }
  if (std::ssize(carriers) > packed_count) std::ranges::sort(carriers);
}

class CarrierEncoder final : public SparseSectionEncoder {
 public:
  CarrierEncoder(const SparsePartInput& input, const CallFields& call_fields,
                 const ByteStorage& storage)
      : manifest_(input.manifest),
        tile_size_bytes_(std::max(input.sample_major_size_bytes, kMinTileBytes)),
        call_fields_(call_fields),
        storage_(storage) {}

  Status add_segment(uint32_t first_site_index, const CellBlock& cells) override {
    if (first_site_index == 0 && cells.columns.size() > 1) create_writer(cells);
    for (uint32_t site = 0; site < cells.site_count && writer_; ++site) {
      if (!select_carriers(cells, site) || writer_->is_too_large()) {
        writer_.reset();
      } else if (!sample_indexes_.empty()) {
        FIDELIS_TRY(writer_->add_site(first_site_index + site, carriers_));
      }
    }
    return {};
  }

  Result<OptionalSection> finish_section() override {
    if (!writer_) return OptionalSection();
    return std::move(*writer_).finish_section();
  }

 private:
  void create_writer(const CellBlock& cells) {
    CarrierSchema schema{cells.sample_count};
    for (const FieldColumn& column : cells.columns) {
      const codec::FieldRole role =
          column.field_id < manifest_.format_keys_size()
              ? codec::get_field_role(manifest_.format_keys(column.field_id).name())
              : codec::FieldRole::kGeneric;
      schema.fields.push_back({column.field_id, role});
      carriers_.cells.columns.push_back({column.field_id, {FieldShape()}, {nullptr}});
    }
    std::ranges::sort(schema.fields, {}, [](const codec::ChunkField& field) {
      return std::pair(field.role, field.id);
    });
    writer_.emplace(CarrierHeader{tile_size_bytes_, std::move(schema)},
                    CarrierWriter::Options{codec::FitEffort::kFast, kPartCommonAlleleDivisor,
                                           tile_size_bytes_ / kPartSizeDivisor},
                    storage_);
  }

  /// Sets `carriers_`. Returns false if the section cannot hold the site.
  bool select_carriers(const CellBlock& cells, uint32_t site) {
    arena_.release_bytes();
    // Tasks report an unreadable LGT to the queries that select it.
    const Result<FieldCells> genotypes = read_unmasked_genotypes(cells, site, call_fields_, arena_);
    if (!genotypes) return false;
    const uint16_t allele_count = cells.allele_counts[site];
    list_carriers(packer_.pack_row(genotypes->get_cells(cells.sample_count), cells.sample_count,
                                   allele_count),
                  allele_count, sample_indexes_);
    if (sample_indexes_.empty()) return true;
    carriers_.sample_indexes = sample_indexes_;
    carriers_.cells.allele_counts[0] = allele_count;
    for (size_t index = 0; index < cells.columns.size(); ++index) {
      FieldColumn& column = carriers_.cells.columns[index];
      column.shapes[0] = cells.columns[index].shapes[site];
      const size_t cell_size = column.shapes[0].get_cell_size();
      if (cell_size == 0) continue;
      column.rows[0] = arena_.allocate_bytes(cell_size * sample_indexes_.size());
      gather_cells(cells.columns[index].rows[site], cell_size, sample_indexes_, column.rows[0]);
    }
    return CarrierWriter::admits_site(sample_indexes_.size(), carriers_.cells.sum_cell_sizes());
  }

  const proto::Manifest& manifest_;
  const uint64_t tile_size_bytes_;
  const CallFields call_fields_;
  const ByteStorage& storage_;
  /// Absent once the section is omitted.
  std::optional<CarrierWriter> writer_;
  ScratchArena arena_;
  GenotypePacker packer_;
  std::vector<uint32_t> sample_indexes_;
  SiteCarriers carriers_{.cells = {.site_count = 1, .allele_counts = {0}}};
};

/// Concatenates the carriers of one site in several parts.
class SiteJoiner {
 public:
  void clear_site() {
    sample_indexes_.clear();
    joined_.sample_indexes = {};
    joined_.omitted_alleles = 0;
  }
  bool is_empty() const { return sample_indexes_.empty() && joined_.omitted_alleles == 0; }

  /// Returns false if the shapes differ from the earlier parts', or the site is too large.
  bool add_part(const SiteCarriers& part, uint32_t first_sample_index) {
    joined_.omitted_alleles |= part.omitted_alleles;
    if (part.sample_indexes.empty()) return true;
    if (sample_indexes_.empty()) {
      joined_.cells = part.cells;
      cells_.resize(part.cells.columns.size());
      for (Bytes& bytes : cells_) bytes.clear();
    }
    for (const uint32_t sample_index : part.sample_indexes)
      sample_indexes_.push_back(first_sample_index + sample_index);
    for (size_t index = 0; index < cells_.size(); ++index) {
      const FieldColumn& column = part.cells.columns[index];
      if (column.shapes[0] != joined_.cells.columns[index].shapes[0]) return false;
      append_bytes(cells_[index],
                   {column.rows[0], part.sample_indexes.size() * column.shapes[0].get_cell_size()});
      joined_.cells.columns[index].rows[0] = cells_[index].data();
    }
    joined_.sample_indexes = sample_indexes_;
    return part.cells.allele_counts == joined_.cells.allele_counts &&
           CarrierWriter::admits_site(sample_indexes_.size(), part.cells.sum_cell_sizes());
  }

  const SiteCarriers& get_carriers() const { return joined_; }

 private:
  std::vector<uint32_t> sample_indexes_;
  std::vector<Bytes> cells_;
  SiteCarriers joined_;
};

std::vector<FieldId> list_field_ids(const CarrierSchema& schema) {
  std::vector<FieldId> field_ids(schema.fields.size());
  std::ranges::transform(schema.fields, field_ids.begin(), &codec::ChunkField::id);
  std::ranges::sort(field_ids);
  return field_ids;
}

/// Its reader points into it, so it does not move.
struct PartReader {
  PartReader(const SparseSource& part, const SparseSection& section, CarrierHeader parsed_header)
      : header(std::move(parsed_header)),
        field_ids(list_field_ids(header.schema)),
        reader(header, section, field_ids,
               [&part, payload = Buffer()](const SparsePage& page) mutable -> Result<ByteSpan> {
                 payload = FIDELIS_TRY(part.load_page(page));
                 return ByteSpan(payload.get_span());
               }) {}
  PartReader(PartReader&&) = delete;

  const CarrierHeader header;
  const std::vector<FieldId> field_ids;
  CarrierReader reader;
};

}  // namespace

Result<std::unique_ptr<SparseSectionEncoder>> create_carrier_encoder(const SparsePartInput& input,
                                                                     const ByteStorage& storage) {
  const CallFields call_fields =
      find_call_fields(std::bind_front(find_field_id, std::cref(input.manifest)));
  std::unique_ptr<SparseSectionEncoder> encoder;
  if (call_fields.has_genotypes() && input.manifest.format_keys_size() > 1)
    encoder = std::make_unique<CarrierEncoder>(input, call_fields, storage);
  return encoder;
}

Result<OptionalSection> merge_carrier_sections(std::span<const SparseSource> parts,
                                               const ByteStorage& storage) {
  std::deque<PartReader> readers;
  CarrierHeader header;
  for (const SparseSource& part : parts) {
    const SparseSection* const section =
        part.index->find_section(SparseSectionKind::kCarriers, kCarrierSectionVersion);
    if (section == nullptr) return OptionalSection();
    const PartReader& added = readers.emplace_back(
        part, *section,
        FIDELIS_TRY(CarrierHeader::parse_header(*section, part.index->get_geometry())));
    if (added.field_ids != readers[0].field_ids) return OptionalSection();
    header.has_common_carriers &= added.header.has_common_carriers;
    header.tile_size_bytes += added.header.tile_size_bytes;
    header.schema.sample_count += added.header.schema.sample_count;
    if (header.schema.sample_count > kMaxCarrierSampleCount) return OptionalSection();
  }
  header.schema.fields = readers[0].header.schema.fields;
  CarrierWriter writer(header, {.max_size_bytes = header.tile_size_bytes / kSectionSizeDivisor},
                       storage);
  SiteJoiner joiner;
  for (uint32_t site = 0; site < parts[0].index->get_geometry().site_count; ++site) {
    joiner.clear_site();

    for (uint32_t first_sample_index = 0; PartReader & part : readers) {
      const SiteCarriers* const carriers = FIDELIS_TRY(part.reader.find_carriers(site));
      if (carriers != nullptr && !joiner.add_part(*carriers, first_sample_index))
        return OptionalSection();
      first_sample_index += part.header.schema.sample_count;
    }
    if (!joiner.is_empty()) FIDELIS_TRY(writer.add_site(site, joiner.get_carriers()));
    if (writer.is_too_large()) return OptionalSection();
  }
  return std::move(writer).finish_section();
}

}  // namespace fidelis
