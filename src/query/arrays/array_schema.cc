#include "query/arrays/array_schema.h"

namespace fidelis {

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
}

}  // namespace fidelis
