#include "catalog/header_redaction.h"

#include <algorithm>
#include <cctype>
#include <unordered_set>

#include "base/text.h"
#include "catalog/batch_origins.h"
#include "model/header_line.h"
#include "model/renamed_id.h"

namespace fidelis {
namespace {

constexpr std::string_view kRedactedDescription = "\"Hidden after a withdrawal\"";
/// Up to this count, a substring search per name is faster than hashing a line's substrings.
constexpr size_t kMaxSubstringSearchCount = 16;

/// Both arguments are views of one string.
bool is_subrange(std::string_view inner, std::string_view outer) {
  return !outer.empty() && outer.data() <= inner.data() &&
         inner.data() + inner.size() <= outer.data() + outer.size();
}

std::string_view take_prefix(std::string_view text, std::string_view characters) {
  return text.substr(0, text.find_first_not_of(characters));
}

/// Returns the value of `attribute` in a redacted definition, or nothing if records can be read
/// without it. Only an ID keeps arbitrary text.
std::optional<std::string_view> redact_attribute(const HeaderAttribute& attribute) {
  constexpr auto kNumbers =
      std::to_array<std::string_view>({"A", "R", "G", "LA", "LR", "LG", "P", "M"});
  constexpr auto kTypes =
      std::to_array<std::string_view>({"Integer", "Float", "Flag", "Character", "String"});
  const auto& [name, value] = attribute;
  const std::string_view digits = take_prefix(value, "0123456789");
  if (name == "ID") return value;
  if (name == "Description") return kRedactedDescription;
  if (name == "length" && !digits.empty()) return digits;
  // htslib reads an unknown Number as "." and an unknown Type as String.
  if (name == "Number") {
    return digits == value || std::ranges::count(kNumbers, value) > 0 ? value : ".";
  }
  if (name == "Type") return std::ranges::count(kTypes, value) > 0 ? value : "String";
  return std::nullopt;
}

/// Returns the strings whose concatenation replaces a hidden `line`: none, unless it is a
/// definition. Each is a constant or a view of `line.text`.
std::vector<std::string_view> list_retained_parts(const HeaderLine& line) {
  constexpr auto kKinds =
      std::to_array<std::string_view>({"contig", "INFO", "FORMAT", "FILTER", "ALT"});
  constexpr std::string_view kFormatPrefix = "##fileformat=VCF";
  const std::string_view text = line.text;
  if (text.starts_with(kFormatPrefix)) {
    const std::string_view version = take_prefix(text.substr(kFormatPrefix.size()), "v0123456789.");
    return {text.substr(0, kFormatPrefix.size() + version.size())};
  }
  if (std::ranges::count(kKinds, line.get_kind()) == 0 || line.find_attribute("ID").empty())
    return {};
  std::vector<std::string_view> parts = {text.substr(0, text.find('<') + 1)};
  std::unordered_set<std::string_view> names;
  for (const HeaderAttribute& attribute : line.list_attributes()) {
    const std::optional<std::string_view> value = redact_attribute(attribute);
    if (value && names.insert(attribute.name).second) {
      parts.insert(parts.end(), {attribute.name, "=", *value, ","});
    }
  }
  parts.pop_back();
  if (parse_header_lines(text).front().dictionary_index != kNoKey) {
    const std::string_view suffix = text.substr(text.rfind(",IDX="));
    parts.push_back(take_prefix(suffix, ",IDX=0123456789"));
  }
  parts.emplace_back(">");
  return parts;
}

bool defines_key(const HeaderLine& line) {
  return line.get_kind() == "INFO" || line.get_kind() == "FORMAT";
}

/// Returns the ID of `line` if that can be replaced, or else "".
std::string_view find_replaceable_id(const HeaderLine& line) {
  if (!defines_key(line) && line.get_kind() != "FILTER" && line.get_kind() != "ALT") return "";
  const std::string_view id = line.find_attribute("ID");
  return is_interpreted_id(id) ? "" : id;
}

/// Whether an INFO or FORMAT key has the dictionary index of the FILTER `id`, and so its name.
bool is_key_name(std::string_view header_text, std::string_view id) {
  return std::ranges::any_of(parse_header_lines(header_text), [&](const HeaderLine& line) {
    return defines_key(line) && line.find_attribute("ID") == id;
  });
}

/// In an ID such as DP<10, a short number is a threshold.
bool is_short_number(std::string_view name) {
  constexpr size_t kMaxDigitCount = 6;
  return name.size() <= kMaxDigitCount && take_prefix(name, "0123456789") == name;
}

std::string make_renamed_id(std::string_view batch_name, std::string_view line_text) {
  return make_renamed_id_prefix(batch_name) +
         std::to_string(parse_header_lines(line_text).front().dictionary_index);
}

/// Whether `text` ends with an escape sequence, such as "\t" or "%20".
bool ends_with_escape(std::string_view text) {
  return (text.size() >= 2 && text[text.size() - 2] == '\\') ||
         (text.size() >= 3 && text[text.size() - 3] == '%');
}

/// Returns the offsets in `line.text` of the characters that may delimit a name, and its size. The
/// ID of a SAMPLE line and the unquoted values of a PEDIGREE line are whole names, so "child_2" is
/// not "child" there. Elsewhere a name may be part of a file name.
std::vector<size_t> list_delimiters(const HeaderLine& line) {
  const std::string_view text = line.text;
  const bool is_pedigree = line.get_kind() == "PEDIGREE";
  std::string_view id = line.get_kind() == "SAMPLE" ? line.find_attribute("ID") : "";
  // Brackets can extend an ID over later attributes.
  id = id.substr(0, id.find(','));
  const size_t id_offset = id.empty() ? 0 : id.data() - text.data();
  std::vector<size_t> offsets;
  bool is_quoted = false;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (std::isalnum(static_cast<uint8_t>(text[offset])) != 0 &&
        !ends_with_escape(text.substr(0, offset + 1))) {
      continue;
    }
    is_quoted ^= text[offset] == '"';
    const bool is_in_whole_name =
        (is_pedigree && !is_quoted) || (offset >= id_offset && offset < id_offset + id.size());
    if (!is_in_whole_name || std::string_view("=,;<>\" ").find(text[offset]) != text.npos) {
      offsets.push_back(offset);
    }
  }
  offsets.push_back(text.size());
  return offsets;
}

/// Passes each delimited substring with one of `sizes` to `is_match`, by ascending start, until
/// that returns true.
bool has_matching_name(const HeaderLine& line, const NameSizes& sizes, const auto& is_match) {
  const std::string_view text = line.text;
  const std::vector<size_t> offsets = list_delimiters(line);
  std::vector<bool> is_delimiter(text.size() + 1);
  for (const size_t offset : offsets) is_delimiter[offset] = true;
  for (auto left = offsets.begin(); left != offsets.end(); ++left) {
    const size_t start = *left + 1;
    // The substrings below this size have been passed.
    size_t min_size = 1;
    for (auto right = left + 1; sizes.has_unknown_size && right != offsets.end(); ++right) {
      const size_t size = *right - start;
      if (size > kMaxShortNameBytes) break;
      if (is_match(text.substr(start, size))) return true;
      min_size = size + 1;
    }
    for (const size_t size : sizes.known_sizes) {
      if (start + size > text.size()) break;
      if (size >= min_size && is_delimiter[start + size] && is_match(text.substr(start, size))) {
        return true;
      }
    }
  }
  return false;
}

struct BatchNames {
  std::unordered_set<std::string_view> remaining;
  std::unordered_set<std::string_view> withdrawn;
  NameSizes sizes;
};

BatchNames collect_batch_names(const Batch& batch) {
  BatchNames names;
  for (const std::string& name : batch.manifest->sample_names()) {
    names.remaining.insert(name);
    names.sizes.add_size(name.size());
  }
  for (const uint32_t index : batch.record.withdrawn_sample_indexes()) {
    const std::string& name = batch.manifest->sample_names(static_cast<int>(index));
    names.remaining.erase(name);
    names.withdrawn.insert(name);
  }
  return names;
}

/// The occurrences of a batch's remaining names in one line, which must outlive the object.
class RemainingNames {
 public:
  RemainingNames(const HeaderLine& line, const BatchNames& names) {
    has_matching_name(line, names.sizes, [&](std::string_view name) {
      if ((matches_.empty() || name.end() > matches_.back().end()) &&
          names.remaining.contains(name))
        matches_.push_back(name);
      return false;
    });
  }

  /// `text` is a view of the line.
  bool covers_text(std::string_view text) const {
    const auto next = std::ranges::upper_bound(matches_, text.data(), {}, &std::string_view::data);
    return next != matches_.begin() && is_subrange(text, *(next - 1));
  }

 private:
  /// Their starts and their ends both ascend.
  std::vector<std::string_view> matches_;
};

/// Has false positives, but no false negatives.
bool may_contain_name(const HeaderLine& line, const RedactedNames& names) {
  const auto& entries = names.entries_by_hash;
  if (entries.size() <= kMaxSubstringSearchCount) {
    // An empty name is found in every line.
    return std::ranges::any_of(entries, [&](const auto& entry) {
      return line.text.find(entry.second.name) != std::string::npos;
    });
  }
  return has_matching_name(line, names.sizes, [&](std::string_view name) {
    return entries.contains(hash_sample_name(name));
  });
}

void add_later_reuses(const CatalogSnapshot& snapshot, const Batch& reusing_batch,
                      RedactedNames& names) {
  const uint64_t batch_id = get_batch_origin(snapshot, reusing_batch).batch_id();
  for (const Batch* batch : snapshot.list_committed_batches()) {
    const proto::BatchRecord& record = batch->record;
    const proto::BatchOrigin origin = get_batch_origin(snapshot, *batch);
    // The restores of earlier releases kept only the time of the original commit.
    if (origin.batch_id() != record.attempt_id() &&
        (std::ranges::count(origin.later_batch_ids(), batch_id) != 0 ||
         record.commit_unix_seconds() < reusing_batch.record.commit_unix_seconds())) {
      names.later_reuses.emplace(record.attempt_id(), get_order_sequence(reusing_batch.record));
    }
  }
}

}  // namespace

void NameSizes::add_size(size_t size) {
  if (size == 0) {
    has_unknown_size = true;
  } else if (const auto next = std::ranges::lower_bound(known_sizes, size);
             next == known_sizes.end() || *next != size) {
    known_sizes.insert(next, size);
  }
}

void RedactedNames::add_entry(uint64_t hash, Entry entry) {
  sizes.add_size(entry.name.size());
  Entry& stored = entries_by_hash[hash];
  if (stored.name.empty()) stored = std::move(entry);
}

RedactedNames collect_redacted_names(const CatalogSnapshot& snapshot) {
  RedactedNames names;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    for (const uint64_t hash : batch->record.withdrawn_name_hashes()) names.add_entry(hash, {});
    for (const uint32_t size : batch->record.long_name_sizes()) {
      names.long_sizes.insert(size);
      names.sizes.add_size(size);
    }
    for (const uint32_t index : batch->record.withdrawn_sample_indexes()) {
      const std::string& name = batch->manifest->sample_names(static_cast<int>(index));
      names.add_entry(hash_sample_name(name), {.name = name});
    }
  }
  if (names.entries_by_hash.empty()) return names;
  for (const Batch* batch : snapshot.list_committed_batches()) {
    const auto& indexes = batch->record.withdrawn_sample_indexes();
    const std::unordered_set<uint32_t> withdrawn_indexes(indexes.begin(), indexes.end());
    uint32_t sample_index = 0;
    bool has_reused_name = false;
    for (const std::string& name : batch->manifest->sample_names()) {
      if (withdrawn_indexes.contains(sample_index++)) continue;
      const auto found = names.entries_by_hash.find(hash_sample_name(name));
      if (found != names.entries_by_hash.end()) {
        found->second = {.name = name, .reuse_sequence = get_order_sequence(batch->record)};
        has_reused_name = true;
      }
    }
    if (has_reused_name) add_later_reuses(snapshot, *batch, names);
  }
  return names;
}

RedactedNames find_changed_names(const RedactedNames& previous, const RedactedNames& current) {
  RedactedNames changed;
  for (const RedactedNames* names : {&previous, &current}) {
    for (const uint32_t size : names->long_sizes) changed.sizes.add_size(size);
  }
  const bool has_other_sizes = previous.long_sizes != current.long_sizes;
  for (const auto& [hash, entry] : current.entries_by_hash) {
    const auto found = previous.entries_by_hash.find(hash);
    if (found == previous.entries_by_hash.end()) {
      changed.add_entry(hash, entry);
    } else if (has_other_sizes || found->second.reuse_sequence != entry.reuse_sequence) {
      changed.add_entry(hash, entry.name.empty() ? found->second : entry);
    }
  }
  for (const auto& [hash, entry] : previous.entries_by_hash) {
    if (!current.entries_by_hash.contains(hash)) changed.add_entry(hash, entry);
  }
  return changed;
}

std::vector<uint32_t> find_naming_lines(const Batch& batch, const RedactedNames& names,
                                        const RedactedNames& changed_names,
                                        std::span<const uint32_t> previous_line_indexes) {
  if (changed_names.entries_by_hash.empty()) {
    return {previous_line_indexes.begin(), previous_line_indexes.end()};
  }
  HeaderLine line;
  std::optional<BatchNames> batch_names;
  // Computed at most once per line, which can have a match for every sample of the batch.
  std::optional<std::vector<std::string_view>> retained_parts;
  std::optional<RemainingNames> remaining_names;
  bool is_sample_line = false;
  // Not empty while only that part of the line is searched.
  std::string_view searched_id;
  bool keeps_abbreviations = false;
  const auto is_withdrawn = [&](std::string_view name) {
    const auto found = names.entries_by_hash.find(hash_sample_name(name));
    if (found == names.entries_by_hash.end()) return false;
    if (!batch_names) batch_names = collect_batch_names(batch);
    const BatchNames& own_names = *batch_names;
    const uint64_t reuse_sequence = found->second.reuse_sequence;
    if (reuse_sequence <= get_order_sequence(batch.record) && !own_names.withdrawn.contains(name) &&
        !names.later_reuses.contains({batch.record.attempt_id(), reuse_sequence})) {
      return false;
    }
    // The whole line is searched, so a name can remain only in a part that the redaction copies.
    const auto contains_name = [&](std::string_view part) { return is_subrange(name, part); };
    if (!retained_parts) {
      retained_parts = list_retained_parts(line);
      is_sample_line = line.get_kind() == "SAMPLE" || line.get_kind() == "PEDIGREE";
    }
    if (searched_id.empty() ? std::ranges::any_of(*retained_parts, contains_name)
                            : !contains_name(searched_id) || is_short_number(name) ||
                                  (keeps_abbreviations && is_abbreviation(name))) {
      return false;
    }
    // In a command line of the batch of "child", "child_2.bam" may be that sample's second file.
    if (own_names.withdrawn.contains(name) && !is_sample_line) return true;
    if (!remaining_names) remaining_names.emplace(line, own_names);
    return !remaining_names->covers_text(name);
  };
  std::vector<uint32_t> line_indexes;
  uint32_t line_index = 0;
  for (const std::string_view text : split_text(batch.manifest->header_text(), '\n')) {
    line.text = text;
    retained_parts.reset();
    remaining_names.reset();
    size_t repeat_count = std::ranges::equal_range(previous_line_indexes, line_index).size();
    if (text.starts_with("##") && may_contain_name(line, changed_names)) {
      searched_id = find_replaceable_id(line);
      const auto has_name_in_id = [&](bool is_standard_id) {
        keeps_abbreviations = is_standard_id;
        return !searched_id.empty() && has_matching_name(line, names.sizes, is_withdrawn);
      };
      const bool hides_id =
          has_name_in_id(true) || (line.get_kind() == "FILTER" && has_name_in_id(false) &&
                                   !is_key_name(batch.manifest->header_text(), searched_id));
      searched_id = {};
      repeat_count = hides_id ? 2 : size_t{has_matching_name(line, names.sizes, is_withdrawn)};
    }
    line_indexes.insert(line_indexes.end(), repeat_count, line_index);
    ++line_index;
  }
  return line_indexes;
}

std::string redact_header_lines(std::string_view header_text,
                                std::span<const uint32_t> line_indexes,
                                std::string_view batch_name) {
  if (line_indexes.empty()) return std::string(header_text);
  std::string redacted;
  uint32_t line_index = 0;
  for (const std::string_view text : split_text(header_text, '\n')) {
    const size_t start = redacted.size();
    const size_t repeat_count = std::ranges::equal_range(line_indexes, line_index++).size();
    if (repeat_count > 0) {
      const HeaderLine line{std::string(text)};
      if (repeat_count > 1 && line.get_kind() == "ALT") continue;
      const std::string_view id = repeat_count > 1 ? line.find_attribute("ID") : "";
      for (const std::string_view part : list_retained_parts(line))
        redacted += is_subrange(part, id) ? make_renamed_id(batch_name, text) : std::string(part);
    } else {
      redacted += text;
    }
    if (redacted.size() > start) redacted.push_back('\n');
  }
  return redacted;
}

RenamedKeys::RenamedKeys(const proto::Manifest& manifest, std::span<const uint32_t> line_indexes) {
  if (std::ranges::adjacent_find(line_indexes) == line_indexes.end()) return;
  uint32_t line_index = 0;
  for (const std::string_view text : split_text(manifest.header_text(), '\n')) {
    if (std::ranges::equal_range(line_indexes, line_index++).size() < 2) continue;
    const HeaderLine line{std::string(text)};
    if (defines_key(line))
      names_.emplace(line.find_attribute("ID"), make_renamed_id(manifest.batch_name(), text));
  }
}

}  // namespace fidelis
