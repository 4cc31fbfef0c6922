#include "query/rows/header_merger.h"

#include <fmt/core.h>

namespace fidelis {
namespace {

std::string make_line_key(std::string_view kind, std::string_view name) {
  return std::string(kind).append("/").append(name);
}

std::string make_line_key(const HeaderLine& line) {
  const std::string_view name = line.find_attribute("ID");
  const bool is_unique = !name.empty() || line.get_kind() == "fileformat";
  return is_unique ? make_line_key(line.get_kind(), name) : line.text;
}

void reconcile_lines(HeaderLine& existing, const HeaderLine& added) {
  if (existing.get_kind() == "fileformat") existing.text = std::max(existing.text, added.text);
  const std::string_view number = existing.find_attribute("Number");
  if (!number.empty() && number != added.find_attribute("Number")) {
    existing.text.replace(number.data() - existing.text.data(), number.size(), ".");
  }
}

}  // namespace

std::vector<int32_t> HeaderMerger::add_header(std::string_view header_text) {
  const auto has_length = [](const HeaderLine& line) {
    return line.find_attribute("length").find_first_of("123456789") != std::string_view::npos;
  };
  std::vector<int32_t> output_indexes = {0};
  for (HeaderLine& line : parse_header_lines(header_text)) {
    const std::string name(line.find_attribute("ID"));
    if (line.get_kind() == "contig") {
      if (contig_lines_.empty()) lines_.emplace_back();
      std::string& text = contig_lines_[name];
      if (text.empty() ||
          (text != line.text && !has_length(HeaderLine{text}) && has_length(line))) {
        text = std::move(line.text);
      }
      continue;
    }
    if (const int32_t index = line.dictionary_index; index >= 0) {
      output_indexes.resize(std::max<size_t>(output_indexes.size(), index + 1), kNoKey);
      output_indexes[index] = line.dictionary_index = assign_key_index(name, index);
    }
    add_line(std::move(line));
  }
  return output_indexes;
}

int32_t HeaderMerger::define_info_key(std::string_view name, std::string_view number,
                                      std::string_view type, std::string_view description) {
  const HeaderLine line{fmt::format("##INFO=<ID={},Number={},Type={},Description=\"{}\">", name,
                                    number, type, description),
                        assign_key_index(std::string(name), 0)};
  add_line(line);
  lines_[line_indexes_.at(make_line_key(line))] = line;
  return line.dictionary_index;
}

const HeaderLine* HeaderMerger::find_line(std::string_view kind, std::string_view name) const {
  const auto found = line_indexes_.find(make_line_key(kind, name));
  return found == line_indexes_.end() ? nullptr : &lines_[found->second];
}

int32_t HeaderMerger::find_key_index(const std::string& name) const {
  const auto found = key_indexes_.find(name);
  return found == key_indexes_.end() ? kNoKey : found->second;
}

OutputHeader HeaderMerger::build_header(const std::vector<std::string>& contig_order) const {
  OutputHeader header{.key_names = key_names_, .genotype_key_index = find_key_index("GT")};
  if (lines_.empty()) header.lines.push_back({"##fileformat=VCFv4.2"});
  for (const HeaderLine& line : lines_) {
    if (!line.text.empty()) {
      header.lines.push_back(line);
      continue;
    }
    for (const std::string& name : contig_order) {
      const auto found = contig_lines_.find(name);
      if (found == contig_lines_.end()) continue;
      header.lines.push_back({found->second, static_cast<int32_t>(header.contig_names.size())});
      header.contig_names.push_back(name);
    }
  }
  return header;
}

int32_t HeaderMerger::assign_key_index(const std::string& name, int32_t preferred_index) {
  if (const int32_t index = find_key_index(name); index != kNoKey) return index;
  size_t index = preferred_index;
  if (index < key_names_.size() && !key_names_[index].empty()) index = key_names_.size();
  key_names_.resize(std::max(key_names_.size(), index + 1));
  key_names_[index] = name;
  return key_indexes_[name] = static_cast<int32_t>(index);
}

void HeaderMerger::add_line(HeaderLine line) {
  const auto [found, is_new] = line_indexes_.try_emplace(make_line_key(line), lines_.size());
  if (is_new) {
    lines_.push_back(std::move(line));
  } else {
    reconcile_lines(lines_[found->second], line);
  }
}

}  // namespace fidelis
