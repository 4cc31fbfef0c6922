#include "query/output/arrays/array_layout.h"

#include <charconv>
#include <functional>
#include <map>
#include <numeric>

#include "base/byte_io.h"
#include "formats/vcf/output_record.h"

namespace fidelis {
namespace {

ElementType choose_element_type(const ArrayKey& key, ValueType stored_type) {
  if (key.type == "Flag") return ElementType::kBool;
  // NumPy computes in the operands' type, so the sum of two narrower arrays would wrap around.
  if (key.type == "Integer" && !key.is_genotype() && stored_type <= ValueType::kInt32)
    return ElementType::kInt32;
  switch (stored_type) {
    case ValueType::kInt8:
      return ElementType::kInt8;
    case ValueType::kInt16:
      return ElementType::kInt16;
    case ValueType::kInt32:
      return ElementType::kInt32;
    case ValueType::kFloat:
      return ElementType::kFloat;
    case ValueType::kChar:
      return ElementType::kString;
    case ValueType::kAbsent:
      break;
  }
  if (key.is_genotype()) return ElementType::kInt8;
  return key.type == "Float" ? ElementType::kFloat : ElementType::kString;
}

std::string get_vector_dimension(const ArrayKey& key) {
  if (key.is_genotype()) return "ploidy";
  if (key.number == "R") return "alleles";
  if (key.number == "A") return "alt_alleles";
  if (key.number == "G") return "genotypes";
  return fmt::format("{}_{}_dim", key.is_format ? "FORMAT" : "INFO", key.name);
}

void store_missing_element(Array& array) {
  array.data = Buffer::allocate(sizeof(uint32_t));
  store_unaligned(array.data.data(), array.type == ElementType::kFloat ? kMissingFloatBits : ~0U);
  if (array.type == ElementType::kString) array.data.data()[0] = '.';
}

/// Describes the array of `key`, and enlarges its last dimension in `sizes` as needed.
Array describe_key_array(const ArrayKey& key, FieldShape shape,
                         std::map<std::string, size_t>& sizes) {
  Array array{.name = key.array_name,
              .type = choose_element_type(key, shape.type),
              .dimensions = {"variants"}};
  const bool is_flag = array.type == ElementType::kBool;
  array.is_constant = shape.type == ValueType::kAbsent && !is_flag && !key.is_genotype();
  if (key.is_format) array.dimensions.emplace_back("samples");
  if (!is_flag && (!key.is_scalar() || shape.value_count > 1)) {
    size_t& size = sizes[array.dimensions.emplace_back(get_vector_dimension(key))];
    size = std::max<size_t>({size, shape.value_count, 1});
  }
  return array;
}

ByteColumn make_byte_column(const std::vector<std::string>& values) {
  ByteColumn column;
  for (const std::string& value : values) column.append_value(view_as_bytes(value));
  return column;
}

/// Returns the arrays without their data.
ArraySet describe_arrays(const ArraySchema& schema, const ArrayExtents& extents) {
  std::map<std::string, size_t> sizes = {{"variants", extents.row_count},
                                         {"samples", schema.plan.header.sample_names.size()},
                                         {"filters", schema.filter_names.size()},
                                         {"alleles", extents.allele_count},
                                         {"alt_alleles", extents.allele_count - 1}};
  ArraySet arrays = {{"variant_contig", ElementType::kInt32, {"variants"}},
                     {"variant_position", ElementType::kInt32, {"variants"}},
                     {"variant_length", ElementType::kInt32, {"variants"}},
                     {"variant_id", ElementType::kString, {"variants"}},
                     {"variant_id_mask", ElementType::kBool, {"variants"}},
                     {"variant_allele", ElementType::kString, {"variants", "alleles"}},
                     {"variant_quality", ElementType::kFloat, {"variants"}},
                     {"variant_filter", ElementType::kBool, {"variants", "filters"}}};
  for (size_t index = 0; index < schema.keys.size(); ++index) {
    arrays.push_back(describe_key_array(schema.keys[index], extents.shapes[index], sizes));
  }
  for (size_t index = 0; index < schema.keys.size(); ++index) {
    if (!extents.needs_mask[index]) continue;
    const Array& values = arrays[kFirstKeyArray + index];
    arrays.push_back({values.name + "_mask", ElementType::kBool, values.dimensions});
  }
  if (sizes.contains("ploidy")) {
    arrays.push_back({"call_genotype_mask", ElementType::kBool, {"variants", "samples", "ploidy"}});
    arrays.push_back({"call_genotype_phased", ElementType::kBool, {"variants", "samples"}});
  }
  for (Array& array : arrays) {
    for (const std::string& dimension : array.dimensions)
      array.shape.push_back(sizes.at(dimension));
  }
  return arrays;
}

size_t count_elements(const Array& array) {
  return std::reduce(array.shape.begin(), array.shape.end(), size_t{1}, std::multiplies());
}

}  // namespace

size_t get_element_size(ElementType type) {
  constexpr uint8_t kSizes[] = {1, 1, 2, 4, 8, 4, 1};
  return kSizes[static_cast<uint8_t>(type)];
}

uint64_t estimate_array_bytes(const ArraySchema& schema, const ArrayExtents& extents) {
  uint64_t size_bytes = 0;
  for (const Array& array : describe_arrays(schema, extents)) {
    if (array.is_constant) continue;
    const size_t pointer_bytes = array.type == ElementType::kString ? sizeof(void*) : 0;
    size_bytes += count_elements(array) * (get_element_size(array.type) + pointer_bytes);
  }
  return size_bytes;
}

ArraySet allocate_arrays(const ArraySchema& schema, const ArrayExtents& extents,
                         size_t part_count) {
  ArraySet arrays = describe_arrays(schema, extents);
  for (Array& array : arrays) {
    if (array.is_constant) {
      store_missing_element(array);
      continue;
    }
    array.data = Buffer::allocate(count_elements(array) * get_element_size(array.type));
    if (array.type == ElementType::kString) array.strings.resize(part_count);
  }
  return arrays;
}

ArraySet make_header_arrays(const ArraySchema& schema) {
  const OutputHeader& header = schema.plan.header;
  Bytes lengths;
  for (const HeaderLine& line : header.lines) {
    if (line.get_kind() != "contig") continue;
    const std::string_view text = line.find_attribute("length");
    int64_t length = -1;
    std::from_chars(text.begin(), text.end(), length);
    append_fixed(lengths, length);
  }
  return {make_string_array("sample_id", "samples", make_byte_column(header.sample_names)),
          make_string_array("contig_id", "contigs", make_byte_column(header.contig_names)),
          {.name = "contig_length",
           .type = ElementType::kInt64,
           .dimensions = {"contigs"},
           .shape = {header.contig_names.size()},
           .data = Buffer::copy_from(lengths)},
          make_string_array("filter_id", "filters", make_byte_column(schema.filter_names))};
}

}  // namespace fidelis
