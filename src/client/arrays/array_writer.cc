#include "client/arrays/array_writer.h"

#include "client/arrays/array_layout.h"
#include "client/arrays/key_writer.h"
#include "client/view/record_builder.h"

namespace fidelis {
namespace {

/// As ByteColumn::append_value(), without a call for the usual value of one character or none.
void append_short_value(ByteSpan value, ByteColumn& column) {
  if (value.size() > 1) return column.append_value(value);
  if (!value.empty()) column.bytes.push_back(value[0]);
  column.finish_value();
}

class ArrayWriter {
 public:
  ArrayWriter(const ArraySchema& schema, ArraySet& arrays, size_t first_row_index,
              size_t part_index)
      : schema_(schema),
        arrays_(arrays),
        row_index_(first_row_index),
        ids_(arrays[kIdArray].strings[part_index]),
        alleles_(arrays[kAlleleArray].strings[part_index]) {
    key_writers_.reserve(schema.keys.size());
    for (const ArrayKey& key : schema.keys) {
      key_writers_.emplace_back(key, arrays, kFirstKeyArray + key_writers_.size(), part_index,
                                first_row_index);
    }
  }

  Status append_record(const OutputRecord& record) {
    write_site(record.site);
    write_filters(record.site);
    int32_t invalid_index = kNoKey;
    visit_info_pairs(record.site.info, [&](const InfoPair& pair) {
      const int32_t index = find_index(schema_.info_indexes, pair.key_index);
      // Of a key that a record repeats, the first value stands.
      if (index == kNoKey || !key_writers_[index].advance_to_row(row_index_)) return;
      if (!key_writers_[index].append_cells({pair.value.shape, pair.value.data.data()}, 1)) {
        invalid_index = index;
      }
    });
    const CellSegment* segment = record.segments.data();
    for (const OutputField& field : record.fields) {
      const int32_t index = schema_.format_indexes[field.key_index];
      FIDELIS_CHECK(key_writers_[index].advance_to_row(row_index_));
      for (const uint32_t sample_count : record.segment_sample_counts) {
        if (!key_writers_[index].append_cells({field.shape, (segment++)->data}, sample_count)) {
          invalid_index = index;
        }
      }
    }
    ++row_index_;
    if (invalid_index == kNoKey) return {};
    return make_error(
        ErrorCode::kFailedPrecondition, "{} at {}:{} has another type than in other records",
        schema_.keys[invalid_index].name,
        schema_.plan.header.contig_names[record.site.contig_index], record.site.position + 1);
  }

  void finish_rows() {
    for (KeyWriter& writer : key_writers_) {
      writer.advance_to_row(row_index_);
      writer.convert_cells();
    }
  }

 private:
  template <typename T>
  void store_element(SiteArrayIndex array_index, T value) {
    store_unaligned(arrays_[array_index].data.data() + (row_index_ * sizeof(T)), value);
  }

  void write_site(const OutputSite& site) {
    store_element(kContigArray, site.contig_index);
    store_element(kPositionArray, static_cast<int32_t>(site.position + 1));
    store_element(kLengthArray, site.reference_length);
    store_element(kQualityArray, site.quality_bits);
    const std::string_view id = view_as_text(parse_typed_value(site.id).data);
    append_short_value(view_as_bytes(id.empty() ? "." : id), ids_);
    store_element(kIdMaskArray, id.empty() || id == ".");
    ByteSpan alleles = site.alleles;
    for (size_t index = 0; index < arrays_[kAlleleArray].shape[1]; ++index) {
      append_short_value(index < site.allele_count ? take_typed_value(alleles).data : ByteSpan(),
                         alleles_);
    }
  }

  void write_filters(const OutputSite& site) {
    const size_t filter_count = schema_.filter_names.size();
    uint8_t* const flags = arrays_[kFilterArray].data.data() + (row_index_ * filter_count);
    std::memset(flags, 0, filter_count);
    const TypedValue filters = parse_typed_value(site.filters);
    for (uint32_t index = 0; filters.is_integer() && index < filters.shape.value_count; ++index) {
      const int32_t filter_index = find_index(schema_.filter_indexes, filters.get_integer(index));
      if (filter_index != kNoKey) flags[filter_index] = 1;
    }
  }

  const ArraySchema& schema_;
  ArraySet& arrays_;
  size_t row_index_;
  ByteColumn& ids_;
  ByteColumn& alleles_;
  std::vector<KeyWriter> key_writers_;
};

}  // namespace

Status write_block_arrays(const ArraySchema& schema, const RowBlock& block, size_t first_row_index,
                          size_t part_index, ArraySet& arrays) {
  ArrayWriter writer(schema, arrays, first_row_index, part_index);
  FIDELIS_TRY(visit_block_records(schema.plan, block, [&](const OutputRecord& record) {
    return writer.append_record(record);
  }));
  writer.finish_rows();
  return {};
}

}  // namespace fidelis
