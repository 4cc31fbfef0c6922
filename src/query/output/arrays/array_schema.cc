#include "query/output/arrays/array_schema.h"

#include <set>

namespace fidelis {
namespace {

/// A key whose name a fixed array or a mask has, such as INFO/length, becomes variant_INFO_length.
void assign_array_names(std::vector<ArrayKey>& keys) {
  std::set<std::string> reserved_names = {
      "call_genotype",  "call_genotype_mask", "call_genotype_phased", "variant_allele",
      "variant_contig", "variant_filter",     "variant_id",           "variant_id_mask",
      "variant_length", "variant_position",   "variant_quality"};
  std::set<std::string> key_names;
  for (ArrayKey& key : keys) {
    key.array_name = (key.is_format ? "call_" : "variant_") + key.name;
    key_names.insert(key.array_name);
    if (key.type == "Integer") reserved_names.insert(key.array_name + "_mask");
  }
  for (ArrayKey& key : keys) {
    std::string& name = key.array_name;
    if (key.is_genotype()) name = "call_genotype";
    if (key.is_genotype() || !reserved_names.contains(name)) continue;
    while (key_names.contains(name) || key_names.contains(name + "_mask") ||
           reserved_names.contains(name)) {
      name.insert(name.find('_'), key.is_format ? "_FORMAT" : "_INFO");
    }
    key_names.insert({name, name + "_mask"});
  }
}

}  // namespace

ArraySchema::ArraySchema(const ViewPlan& view_plan)
    : plan(view_plan),
      format_indexes(plan.header.key_names.size(), kNoKey),
      info_indexes(format_indexes),
      filter_indexes(format_indexes) {
  for (const HeaderLine& line : plan.header.lines) {
    const std::string_view kind = line.get_kind();
    if (line.dictionary_index == kNoKey || kind == "contig") continue;
    const std::string name(line.find_attribute("ID"));
    if (kind == "FILTER") {
      filter_indexes[line.dictionary_index] = static_cast<int32_t>(filter_names.size());
      filter_names.push_back(name);
      continue;
    }
    const bool is_format = kind == "FORMAT";
    (is_format ? format_indexes : info_indexes)[line.dictionary_index] =
        static_cast<int32_t>(keys.size());
    keys.push_back({name, is_format, std::string(line.find_attribute("Number")),
                    std::string(line.find_attribute("Type"))});
  }
  assign_array_names(keys);
}

}  // namespace fidelis
