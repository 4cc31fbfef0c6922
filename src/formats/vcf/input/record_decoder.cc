#include "formats/vcf/input/record_decoder.h"

#include <algorithm>

#include "codec/typed_value.h"
#include "formats/vcf/genotype_phase.h"
#include "formats/vcf/input/record_checks.h"
#include "matrix/allele.h"
#include "matrix/block_cells.h"
#include "matrix/private_records.h"
#include "model/locus_keys.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

Error make_record_error(std::string_view part) {
  return make_error(ErrorCode::kInvalidArgument, "malformed or undeclared {}", part);
}

/// Returns the text without the NUL padding that some writers add.
Result<ByteSpan> read_string(ByteReader& reader, std::string_view part) {
  const std::optional<TypedValue> value = read_typed_value(reader);
  if (!value || (value->shape.type != ValueType::kChar && !value->data.empty())) {
    return make_record_error(part);
  }
  return value->data.first(std::ranges::find(value->data, 0) - value->data.begin());
}

/// Integers are widened, because the same SVLEN may have any width in BCF.
void append_sv_length(Bytes& output, const TypedValue& value) {
  if (!value.is_integer()) return append_bytes(output, value.data);
  for (size_t index = 0; index < value.shape.value_count; ++index) {
    append_fixed(output, value.get_integer(index));
  }
}

/// Appends the records of one contig to a block.
class BlockBuilder {
 public:
  explicit BlockBuilder(const RecordSource& source) : source_(source) {
    block_.span_keys.end_key_index = source.dictionary.end_index;
  }

  Status append_record(const RawRecord& record) {
    ByteReader reader(record.bytes);
    const auto [shared_size, sample_size] = reader.read_fixed<std::array<uint32_t, 2>>();
    if (shared_size > kMaxSiteSizeBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the columns CHROM to INFO have {} bytes; the limit is {}", shared_size,
                        kMaxSiteSizeBytes);
    }
    ByteReader site_reader(reader.read_bytes(shared_size));
    const auto header = site_reader.read_fixed<BcfSiteHeader>();
    FIDELIS_TRY(append_site(header, site_reader));
    FIDELIS_TRY(append_filters(site_reader));
    FIDELIS_TRY(append_info(header.info_count, site_reader));
    FIDELIS_TRY(append_cells(header, ByteReader(reader.read_bytes(sample_size))));
    block_.record_numbers.push_back(record.number);
    block_.record_size_bytes += record.bytes.size();
    return {};
  }

  RecordBlock finish_block(const Buffer& storage) && {
    CellBlock& cells = block_.cells;
    cells.sample_count = source_.sample_count;
    cells.allele_counts = block_.sites.allele_counts;
    cells.storage = storage;
    for (FieldColumn& column : cells.columns) resize_column(column, cells.site_count);
    if (!source_.sample_columns.empty()) reorder_samples();
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      // The digests of stored batches cover the input's rlen.
      append_digest(site);
      block_.sites.reference_lengths[site] = measure_span(block_.sites, site, block_.span_keys);
    }
    const CallFields fields = find_fields();
    for (const uint32_t site : variant_length_sites_)
      block_lengths_.emplace_back(site, find_max_reference_length(cells, site, fields));
    for (const auto [site, length] : block_lengths_) {
      uint32_t& span = block_.sites.reference_lengths[site];
      span = std::max<int64_t>(span, length);
    }
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      if (is_genotyped_variant(block_.sites, site, fields) && !has_carrier(cells, site, fields))
        set_carrier_mark(block_.sites, site, kNoInputCarrier);
    }
    return std::move(block_);
  }

 private:
  static void resize_column(FieldColumn& column, size_t site_count) {
    column.shapes.resize(site_count);
    column.rows.resize(site_count);
  }

  CallFields find_fields() const {
    return find_call_fields([&](std::string_view name) -> std::optional<FieldId> {
      const auto& keys = source_.dictionary.format_keys;
      const auto key = std::ranges::find(keys, name, &HeaderKey::name);
      if (key == keys.end()) return std::nullopt;
      return static_cast<FieldId>(key - keys.begin());
    });
  }

  Status append_site(const BcfSiteHeader& header, ByteReader& reader) {
    SiteBlock& sites = block_.sites;
    const int32_t contig_index =
        source_.dictionary.map_index(NameKind::kContig, header.contig_index);
    if (contig_index < 0) return make_record_error("CHROM");
    if (header.position < -1 || header.position == INT32_MAX) return make_record_error("POS");
    if (header.allele_count == 0) return make_record_error("REF");
    sites.contig_index = contig_index;
    sites.positions.push_back(header.position);
    sites.allele_counts.push_back(header.allele_count);
    sites.quality_bits.push_back(header.quality_bits);
    const ByteSpan identifier = FIDELIS_TRY(read_string(reader, "ID"));
    FIDELIS_TRY(check_identifier(view_as_text(identifier)));
    append_typed_string(sites.ids.bytes, identifier);
    sites.ids.finish_value();
    allows_block_length_ = header.allele_count == 1;
    for (size_t index = 0; index < header.allele_count; ++index) {
      const ByteSpan allele = FIDELIS_TRY(read_string(reader, "allele"));
      const std::string_view text = view_as_text(allele);
      FIDELIS_TRY(check_allele(text, index));
      allows_block_length_ = allows_block_length_ || is_block_allele(text);
      append_typed_string(sites.alleles.bytes, allele);
      if (index > 0) continue;
      // Old writers store an invalid length when END is before POS.
      sites.reference_lengths.push_back(header.reference_length > 0 ? header.reference_length
                                                                    : allele.size());
    }
    sites.alleles.finish_value();
    return {};
  }

  Status append_filters(ByteReader& reader) {
    const std::optional<TypedValue> value = read_typed_value(reader);
    if (!value || (value->shape.value_count > 0 && !value->is_integer())) {
      return make_record_error("FILTER");
    }
    filter_indexes_.clear();
    int32_t max_index = 0;
    for (size_t index = 0; index < value->shape.value_count; ++index) {
      filter_indexes_.push_back(
          source_.dictionary.map_index(NameKind::kFilter, value->get_integer(index)));
      if (filter_indexes_.back() < 0) return make_record_error("FILTER");
      max_index = std::max(max_index, filter_indexes_.back());
    }
    ValueType type = max_index > INT16_MAX ? ValueType::kInt32 : ValueType::kInt16;
    if (max_index <= INT8_MAX) type = ValueType::kInt8;
    if (filter_indexes_.empty()) type = ValueType::kAbsent;
    ByteColumn& filters = block_.sites.filters;
    append_type_descriptor(filters.bytes, {type, value->shape.value_count});
    for (const int32_t index : filter_indexes_) {
      const auto bytes = std::bit_cast<std::array<uint8_t, sizeof(index)>>(index);
      append_bytes(filters.bytes, ByteSpan(bytes).first(get_value_size(type)));
    }
    filters.finish_value();
    return {};
  }

  Status append_info(uint16_t pair_count, ByteReader& reader) {
    SiteBlock& sites = block_.sites;
    const DictionaryMap& dictionary = source_.dictionary;
    sites.info.pair_counts.push_back(0);
    sites.structural_info.pair_counts.push_back(0);
    for (size_t index = 0; index < pair_count; ++index) {
      const std::optional<InfoPair> pair = read_info_pair(reader);
      const int32_t key = pair ? dictionary.map_index(NameKind::kInfo, pair->key_index) : -1;
      if (static_cast<size_t>(key) >= dictionary.info_keys.size())
        return make_record_error("INFO key");
      FIDELIS_TRY(check_key_values(NameKind::kInfo, dictionary.info_keys[key], pair->value));
      append_pair(sites.info, key, pair->value);
      if (sites.allele_counts.back() == 1 &&
          std::ranges::count(kLocusKeyNames, dictionary.info_keys[key].name) > 0 &&
          std::ranges::count(block_.locus_key_indexes, key) == 0) {
        block_.locus_key_indexes.push_back(key);
      }
      if (key == dictionary.end_index)
        FIDELIS_TRY(check_span_value(dictionary.info_keys[key].name, pair->value));
      if (key == dictionary.sv_length_index) {
        block_.span_keys.sv_length_type = get_sv_length_type(dictionary.info_keys[key].type);
        append_sv_length(sites.sv_lengths.bytes, pair->value);
      }
      if (key == dictionary.sv_length_index || key == dictionary.end_index ||
          key == dictionary.sv_type_index) {
        append_pair(sites.structural_info, key, pair->value);
      }
    }
    sites.info.pairs.finish_value();
    sites.structural_info.pairs.finish_value();
    sites.sv_lengths.finish_value();
    if (sites.structural_info.pair_counts.back() == 0) return {};
    return check_sv_length(sites, sites.get_site_count() - 1, block_.span_keys);
  }

  static void append_pair(InfoColumn& column, int32_t key, const TypedValue& value) {
    append_typed_integer(column.pairs.bytes, key);
    append_type_descriptor(column.pairs.bytes, value.shape);
    append_bytes(column.pairs.bytes, value.data);
    ++column.pair_counts.back();
  }

  Status append_cells(const BcfSiteHeader& header, ByteReader reader) {
    if (header.field_count > 0 && header.sample_count != source_.sample_count) {
      return make_error(ErrorCode::kInvalidArgument, "found {} samples, but the header names {}",
                        +header.sample_count, source_.sample_count);
    }
    const uint32_t site = block_.cells.site_count++;
    format_.clear();
    for (size_t index = 0; index < header.field_count; ++index) {
      const int32_t field_id =
          source_.dictionary.map_index(NameKind::kFormat, read_typed_integer(reader).value_or(-1));
      std::optional<FieldShape> shape = read_type_descriptor(reader);
      if (field_id < 0 || !shape) return make_record_error("FORMAT key");
      if (shape->type == ValueType::kAbsent) shape->value_count = 0;
      const ByteSpan row = reader.read_bytes(shape->get_cell_size() * source_.sample_count);
      if (reader.has_failed()) return make_record_error("FORMAT value");
      FieldColumn& column = get_column(static_cast<FieldId>(field_id));
      if (column.rows.size() > site) {
        return make_error(ErrorCode::kInvalidArgument, "FORMAT lists a key twice");
      }
      resize_column(column, site + 1);
      column.shapes[site] = *shape;
      column.rows[site] = const_cast<uint8_t*>(row.data());
      FIDELIS_TRY(inspect_field(source_.dictionary.format_keys[field_id], *shape,
                                {column.rows[site], row.size()}));
      format_.push_back({column.field_id, *shape});
    }
    block_.sites.format_indexes.push_back(block_.sites.add_format(format_));
    return {};
  }

  Status inspect_field(const HeaderKey& key, FieldShape shape, MutableByteSpan row) {
    if (key.name == "GT") return convert_genotypes(key, shape, row);
    const TypedValue values{shape, row};
    FIDELIS_TRY(check_key_values(NameKind::kFormat, key, values));
    if (key.name != "LEN") return {};
    if (!allows_block_length_) {
      variant_length_sites_.push_back(block_.cells.site_count - 1);
      return {};
    }
    block_lengths_.emplace_back(block_.cells.site_count - 1, find_max_block_length(values));
    return values.is_integer() ? Status() : check_block_lengths(values);
  }

  Status convert_genotypes(const HeaderKey& key, FieldShape shape, MutableByteSpan calls) {
    if (key.type != "String" && key.type != "Character") {
      return make_error(ErrorCode::kInvalidArgument, "FORMAT/GT has Type={}, not String", key.type);
    }
    FIDELIS_TRY(check_genotypes(shape, calls, block_.sites.allele_counts.back()));
    bool has_phase_bits = has_first_phase_bit(shape, calls);
    block_.has_input_phase_bits |= has_phase_bits;
    if (source_.has_absolute_phases) {
      toggle_implicit_phases(shape, calls);
      has_phase_bits = has_first_phase_bit(shape, calls);
    }
    block_.has_stored_phase_bits |= has_phase_bits;
    return {};
  }

  FieldColumn& get_column(FieldId field_id) { return find_or_add_column(block_.cells, field_id); }

  void reorder_samples() {
    const CellBlock original = block_.cells;
    block_.cells.allocate_rows();
    for (size_t index = 0; index < original.columns.size(); ++index) {
      const FieldColumn& column = original.columns[index];
      for (uint32_t site = 0; site < original.site_count; ++site) {
        const size_t cell_size = column.shapes[site].get_cell_size();
        if (cell_size == 0) continue;
        uint8_t* destination = block_.cells.columns[index].rows[site];
        for (const uint32_t sample : source_.sample_columns) {
          destination =
              std::copy_n(column.rows[site] + (sample * cell_size), cell_size, destination);
        }
      }
    }
  }

  void append_digest(uint32_t site) {
    block_.record_digests.push_back(compute_record_digest(site, false));
    block_.unprefixed_record_digests.push_back(block_.has_stored_phase_bits
                                                   ? compute_record_digest(site, true)
                                                   : block_.record_digests.back());
  }

  Digest compute_record_digest(uint32_t site, bool clears_phase_bits) {
    const SiteBlock& sites = block_.sites;
    digest_input_.clear();
    append_fixed(
        digest_input_,
        std::array<uint32_t, 6>{sites.contig_index, static_cast<uint32_t>(sites.positions[site]),
                                sites.reference_lengths[site], sites.quality_bits[site],
                                sites.allele_counts[site], sites.info.pair_counts[site]});
    for (const ByteColumn* column :
         {&sites.ids, &sites.alleles, &sites.filters, &sites.info.pairs}) {
      append_bytes(digest_input_, column->get_value(site));
    }
    for (const RecordField& field : sites.get_format(site)) {
      append_fixed(digest_input_, field.field_id);
      append_type_descriptor(digest_input_, field.shape);
      ByteSpan row(get_column(field.field_id).rows[site],
                   field.shape.get_cell_size() * source_.sample_count);
      if (clears_phase_bits && source_.dictionary.format_keys[field.field_id].name == "GT") {
        unprefixed_calls_.assign(row.begin(), row.end());
        clear_first_phase_bits(field.shape, unprefixed_calls_);
        row = unprefixed_calls_;
      }
      append_fixed(digest_input_, compute_digest(row));
    }
    return compute_digest(digest_input_);
  }

  const RecordSource& source_;
  RecordBlock block_;
  /// Whether the current record has the alleles of a reference block.
  bool allows_block_length_ = false;
  /// The site index and the greatest FORMAT/LEN of each such record.
  std::vector<std::pair<uint32_t, uint32_t>> block_lengths_;
  /// The other records with FORMAT/LEN, in which a carrier's value is no block.
  std::vector<uint32_t> variant_length_sites_;
  // Reused between records.
  RecordFormat format_;
  std::vector<int32_t> filter_indexes_;
  Bytes digest_input_;
  Bytes unprefixed_calls_;
};

int32_t get_contig_index(const RawRecord& record) {
  return ByteReader(record.bytes.subspan(kBcfFrameSizeBytes)).read_fixed<int32_t>();
}

}  // namespace

FieldColumn& find_or_add_column(CellBlock& cells, FieldId field_id) {
  const auto found = std::ranges::lower_bound(cells.columns, field_id, {}, &FieldColumn::field_id);
  if (found != cells.columns.end() && found->field_id == field_id) return *found;
  return *cells.columns.insert(found, {.field_id = field_id});
}

Result<std::vector<RecordBlock>> decode_records(std::span<const RawRecord> records,
                                                const Buffer& storage, const RecordSource& source) {
  std::vector<RecordBlock> blocks;
  for (auto record = records.begin(); record != records.end();) {
    BlockBuilder builder(source);
    const int32_t contig_index = get_contig_index(*record);
    for (; record != records.end() && get_contig_index(*record) == contig_index; ++record) {
      const Status status = builder.append_record(*record);
      if (status) continue;
      return status.get_error().add_context(
          fmt::format("{} {}", source.number_unit, record->number));
    }
    blocks.push_back(std::move(builder).finish_block(storage));
  }
  return blocks;
}

}  // namespace fidelis
