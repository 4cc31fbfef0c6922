#include "ingest/part_dictionary.h"

#include <algorithm>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/text.h"

namespace fidelis {
namespace {

/// Each line of `text` ends with a newline, which the result omits.
std::vector<std::string_view> split_lines(std::string_view text) {
  std::vector<std::string_view> lines = split_text(text, '\n');
  lines.pop_back();
  return lines;
}

/// Returns the union of the headers of the other writers and the finished parts.
Result<BatchHeader> merge_other_lines(const proto::ExtendDictionaryResponse& state) {
  const std::vector<std::string_view> lines = split_lines(state.text());
  // htslib expects the version, which is the first line.
  const auto join_lines = [&](const auto& is_selected) {
    std::string text;
    for (size_t index = 0; index < lines.size(); ++index) {
      if (index == 0 || is_selected(index)) text.append(lines[index]).push_back('\n');
    }
    return text;
  };
  BatchHeader header;
  if (state.other_lines().empty()) return header;
  std::vector<bool> is_listed(lines.size());
  for (const proto::LineRange& range : state.other_lines()) {
    const size_t end_index = std::min<size_t>(range.end(), lines.size());
    for (size_t index = range.start(); index < end_index; ++index) is_listed[index] = true;
  }
  // One header may declare two spellings of a contig. But htslib reads only its first line for each
  // name, so the lengths of the later lines come from their own ranges.
  FIDELIS_TRY(
      header.merge_lines(join_lines([&](size_t index) -> bool { return is_listed[index]; })));
  for (const proto::LineRange& range : state.other_lines()) {
    FIDELIS_TRY(header.merge_lines(
        join_lines([&](size_t index) { return index >= range.start() && index < range.end(); })));
  }
  return header;
}

/// Lists the lines of `header`, and appends those that the dictionary lacks.
proto::ExtendDictionaryRequest make_request(const proto::ExtendDictionaryResponse& state,
                                            const BatchHeader& header) {
  proto::ExtendDictionaryRequest request;
  request.set_base_version(state.version());
  request.set_text(state.text());
  std::unordered_map<std::string_view, uint32_t> line_indexes;
  uint32_t line_count = 0;
  for (const std::string_view line : split_lines(state.text())) line_indexes[line] = line_count++;

  const std::string own_text = header.format_dictionary();
  std::vector<uint32_t> own_indexes;
  for (const std::string_view line : split_lines(own_text)) {
    // Only the first header adds its version line.
    const uint32_t new_index = own_indexes.empty() ? 0 : line_count;
    own_indexes.push_back(line_indexes.try_emplace(line, new_index).first->second);
    if (own_indexes.back() < line_count) continue;
    request.mutable_text()->append(line).push_back('\n');
    ++line_count;
  }
  std::ranges::sort(own_indexes);
  proto::LineRange* range = nullptr;
  for (const uint32_t index : own_indexes) {
    if (range == nullptr || range->end() != index) {
      range = request.add_lines();
      range->set_start(index);
    }
    range->set_end(index + 1);
  }
  return request;
}

}  // namespace

Result<BatchHeader> PartDictionary::extend_header(BatchHeader& header,
                                                  const BatchReader::NameAdder& add_names) {
  // The version does not change when a writer ends.
  FIDELIS_TRY(send_request({}));
  BatchHeader extended;
  // Each repetition means that another part has extended the dictionary.
  while (!state_.is_applied()) {
    BatchHeader other_parts = FIDELIS_TRY(merge_other_lines(state_));
    extended = FIDELIS_TRY(header.copy_header());
    FIDELIS_TRY(add_names(extended, other_parts));
    if (const auto merged = other_parts.merge_lines(extended.format_dictionary()); !merged) {
      return merged.get_error().add_context("the header conflicts with that of another part");
    }
    FIDELIS_TRY(send_request(make_request(state_, extended)));
  }
  header = std::move(extended);
  BatchHeader dictionary;
  FIDELIS_TRY(dictionary.merge_lines(state_.text()));
  dictionary.adopt_declarations(header);
  return dictionary;
}

Status PartDictionary::send_request(const proto::ExtendDictionaryRequest& request) {
  state_ = FIDELIS_TRY(attempt_.call_as_writer<proto::ExtendDictionaryResponse>(request));
  return {};
}

void PartDictionary::describe_part(proto::PartDescription& part) const {
  part.set_dictionary_text(state_.text());
  part.set_dictionary_version(state_.version());
}

}  // namespace fidelis
