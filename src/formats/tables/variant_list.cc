#include "formats/tables/variant_list.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>

#include "base/byte_io.h"
#include "base/text.h"
#include "model/record_id.h"

namespace fidelis {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

std::pair<uint32_t, int64_t> get_sort_key(const VariantList::StoredPattern& pattern) {
  return {pattern.contig_index, pattern.key};
}

bool is_single_breakend(std::string_view allele) {
  return (allele.starts_with('.') && is_base_sequence(allele.substr(1))) ||
         (allele.ends_with('.') && is_base_sequence(allele.substr(0, allele.size() - 1)));
}

/// Parses POS, REF, ALT and END.
bool parse_allele_parts(std::string_view text, VariantPattern& pattern) {
  uint64_t position = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), position);
  text = {end, text.end()};
  if (error != std::errc() || position > kMaxVariantPosition || text.find_first_of(":-_") != 0)
    return false;
  const size_t reference_end = text.find_first_of(":-_/>", 1);
  if (reference_end == kNotFound) return false;
  pattern.position = static_cast<int64_t>(position) - 1;
  pattern.reference = text.substr(1, reference_end - 1);
  pattern.alternate = text.substr(reference_end + 1);
  if (const size_t colon = pattern.alternate.rfind(':'); colon != kNotFound) {
    uint64_t allele_end = 0;
    const auto suffix =
        std::from_chars(pattern.alternate.begin() + colon + 1, text.end(), allele_end);
    // Only the span of a symbolic allele separates rows.
    if (suffix.ec == std::errc() && suffix.ptr == text.end() && allele_end <= kMaxVariantPosition) {
      pattern.alternate = pattern.alternate.substr(0, colon);
      if (pattern.alternate.starts_with('<')) pattern.end = static_cast<int64_t>(allele_end);
      if (is_base_sequence(pattern.alternate) || allele_end < position) return false;
    }
  }
  return is_base_sequence(pattern.reference) &&
         (is_base_sequence(pattern.alternate) || pattern.alternate == "*" ||
          is_single_breakend(pattern.alternate) ||
          (pattern.alternate.starts_with('<') && pattern.alternate.ends_with('>')) ||
          pattern.alternate.find_first_of("[]") != kNotFound);
}

bool is_spelled_in_bases(std::string_view allele) {
  return !allele.empty() && std::ranges::all_of(allele, [](char base) {
    return base == kUnknownBase || (base >= 'A' && base <= 'Z');
  });
}

bool matches_bases(std::string_view pattern, std::string_view bases) {
  return std::ranges::equal(pattern, bases, [](char expected, char base) {
    return expected == kUnknownBase || expected == base;
  });
}

bool has_one_allele(const VariantPattern& pattern) {
  return pattern.reference.empty() != pattern.alternate.empty();
}

bool is_snp(const NormalizedAllele& allele) {
  return allele.kind == AlleleKind::kSequence && allele.reference.size() == 1 &&
         allele.alternate.size() == 1;
}

/// Compares a pattern that has one allele, or PatternFlags::has_record_spelling, with the spelling
/// of the record.
bool matches_spelling(const VariantPattern& pattern, const RecordAlleles& record, size_t index) {
  if (pattern.flags.has_record_spelling) {
    const std::string reference = convert_to_upper_case(record.texts[0]);
    const std::string alternate = convert_to_upper_case(record.texts[index + 1]);
    const bool has_form = pattern.alternate.starts_with(kUnknownBase)
                              ? record.alleles.size() > 1 && reference[0] == alternate[0]
                              : reference != record.alleles[index].reference;
    return has_form && matches_bases(pattern.reference, reference) &&
           matches_bases(pattern.alternate, alternate);
  }
  return pattern.reference.empty()
             ? pattern.alternate == convert_to_upper_case(record.texts[index + 1])
             : pattern.reference == convert_to_upper_case(record.texts[0]);
}

/// Whether END is the suffix of the ID, which a stored ID may use for another number.
bool has_end_from_id(const VariantPattern& pattern) {
  return pattern.id.ends_with(fmt::format(">:{}", pattern.end));
}

/// Returns the SVLEN of a symbolic allele, else the length that its span implies, else 0.
int64_t get_sv_length(const RecordAlleles& record, size_t index) {
  if (index < record.sv_lengths.size() && record.sv_lengths[index] != 0)
    return record.sv_lengths[index];
  return record.alleles[index].end - record.alleles[index].position - 1;
}

bool matches_row(const VariantPattern& pattern, const RecordAlleles& record, size_t index) {
  const NormalizedAllele& allele = record.alleles[index];
  if (pattern.reference.empty() && pattern.alternate.empty()) return true;
  if (pattern.flags.has_record_spelling) return false;
  if (has_one_allele(pattern)) {
    // A SNP has one spelling, also where its record has a longer REF.
    return is_snp(allele) &&
           (pattern.reference == allele.reference || pattern.alternate == allele.alternate);
  }
  if (allele.is_symbolic()) {
    const int64_t sv_length = get_sv_length(record, index);
    // The REF base does not separate such rows.
    return pattern.alternate == convert_to_upper_case(allele.alternate) &&
           (pattern.sv_length == 0 || sv_length == 0 || pattern.sv_length == sv_length ||
            pattern.sv_length == allele.end - allele.position - 1) &&
           (pattern.end == 0 || pattern.end == allele.end ||
            (pattern.end == record.span.end && record.alleles.size() == 1) ||
            (has_end_from_id(pattern) && std::ranges::count(record.ids, pattern.id) != 0));
  }
  if (pattern.alternate.starts_with(kUnknownBase) && allele.alternate[0] != allele.reference[0])
    return false;
  return matches_bases(pattern.reference, allele.reference) &&
         matches_bases(pattern.alternate, allele.alternate);
}

/// An allele without SVLEN, or of which only the span fits, counts only if none has the pattern's.
bool is_fallback(const VariantPattern& pattern, const RecordAlleles& record, size_t index) {
  return pattern.flags.is_fallback ||
         (pattern.sv_length != 0 && get_sv_length(record, index) != pattern.sv_length);
}

MatchKind get_id_match_kind(const VariantPattern& pattern, const RecordAlleles& record,
                            size_t index) {
  if (pattern.flags.may_be_row_number) return MatchKind::kNumberReading;
  if (pattern.flags.is_id_reading) return MatchKind::kIdReading;
  return is_fallback(pattern, record, index) ? MatchKind::kFallback : MatchKind::kPrimary;
}

MatchKind compare_ids(const VariantPattern& pattern, const RecordAlleles& record, size_t index) {
  const MatchKind kind =
      is_fallback(pattern, record, index) ? MatchKind::kFallback : MatchKind::kPrimary;
  if (pattern.id.empty()) return kind;
  bool has_other_id = false;
  for (const std::string_view id : split_text(pattern.id, ';')) {
    if (std::ranges::count(record.ids, id) != 0)
      return kind == MatchKind::kFallback ? MatchKind::kIdentifiedFallback : MatchKind::kIdentified;
    has_other_id |= std::ranges::count(record.ids, make_id_form(id), make_id_form) != 0;
  }
  // The alleles of a SNP identify it, and its ID may have been merged into another.
  return has_other_id && pattern.flags.is_unordered && !is_snp(record.alleles[index])
             ? MatchKind::kContradicted
             : kind;
}

}  // namespace

std::vector<VariantPattern> list_identifier_patterns(std::string_view text) {
  const VariantPattern pattern = parse_variant_identifier(text);
  if (pattern.contig.empty()) return {pattern};
  return {pattern, {.id = text, .flags = {.is_id_reading = true}}};
}

std::string make_id_form(std::string_view id) {
  std::string form;
  for (const unsigned char character : id) {
    if (std::isdigit(character) == 0) {
      form += static_cast<char>(character);
    } else if (!form.ends_with('0')) {
      form += '0';
    }
  }
  return form;
}

bool is_base_sequence(std::string_view text) {
  return !text.empty() && text.find_first_not_of("ACGTNacgtn") == kNotFound;
}

VariantPattern parse_variant_identifier(std::string_view text) {
  if (text.find(';') != kNotFound) return {.id = text};
  // The name of a contig may have separators too.
  for (size_t end = text.find_first_of(":-_", 1); end != kNotFound;
       end = text.find_first_of(":-_", end + 1)) {
    VariantPattern pattern{.contig = text.substr(0, end)};
    if (parse_allele_parts(text.substr(end + 1), pattern)) return pattern;
  }
  return {.id = text};
}

void VariantList::add_entry(std::span<const VariantPattern> patterns) {
  for (const VariantPattern& pattern : patterns) {
    StoredPattern stored{pattern.position, kIdContigIndex, entry_count_, text_.size(),
                         pattern.flags};
    std::array alleles = {convert_to_upper_case(pattern.reference),
                          convert_to_upper_case(pattern.alternate)};
    if (!pattern.flags.has_record_spelling && std::ranges::all_of(alleles, is_spelled_in_bases))
      stored.key += static_cast<int64_t>(trim_alleles(alleles, SIZE_MAX));
    if (pattern.contig.empty()) {
      stored.key = hash_record_id(pattern.id.substr(0, pattern.id.find(';')));
      has_plain_ids_ |= !pattern.flags.is_id_reading;
    } else if (const auto contig = contig_indexes_.find(pattern.contig);
               contig != contig_indexes_.end()) {
      stored.contig_index = contig->second;
    } else {
      stored.contig_index = contig_indexes_.size();
      contig_indexes_.emplace(pattern.contig, stored.contig_index);
    }
    compares_record_ids_ |=
        !pattern.contig.empty() && (!pattern.id.empty() || has_one_allele(pattern));
    std::string end = pattern.end == 0 ? "" : std::to_string(pattern.end);
    if (pattern.sv_length != 0) end += fmt::format(":{}", pattern.sv_length);
    const std::string contig = pattern.contig.empty() ? "" : std::to_string(stored.contig_index);
    for (const std::string_view part : {pattern.id, {alleles[0]}, {alleles[1]}, {end}, {contig}})
      text_.append(part).push_back('\0');
    has_alleles_ |= !pattern.alternate.empty();
    patterns_.push_back(stored);
  }
  ++entry_count_;
}

void VariantList::remove_store_contigs() {
  store_contigs_.clear();
  store_contig_indexes_.clear();
  std::ranges::sort(patterns_, {}, &StoredPattern::text_offset);
  patterns_.erase(std::ranges::unique(patterns_, {}, &StoredPattern::text_offset).begin(),
                  patterns_.end());
  for (StoredPattern& stored : patterns_) {
    if (stored.contig_index == kIdContigIndex) continue;
    const std::string_view end = read_pattern(stored).alternate.end() + 1;
    const std::string_view contig = end.end() + 1;
    std::from_chars(contig.begin(), contig.end(), stored.contig_index);
  }
}

void VariantList::index_patterns(
    const std::function<std::vector<std::string>(const std::string&)>& list_store_names) {
  if (!store_contigs_.empty()) remove_store_contigs();
  // Two spellings of a contig get one index.
  std::vector<std::vector<uint32_t>> indexes(contig_indexes_.size());
  store_contigs_.resize(indexes.size());
  for (const auto& [name, index] : contig_indexes_) {
    for (const std::string& contig : list_store_names(name)) {
      const uint32_t new_index = store_contigs_[index].empty() ? index : store_contigs_.size();
      const auto [entry, is_new] = store_contig_indexes_.try_emplace(contig, new_index);
      indexes[index].push_back(entry->second);
      if (!is_new) continue;
      store_contigs_.resize(std::max<size_t>(store_contigs_.size(), new_index + 1));
      store_contigs_[new_index] = contig;
    }
  }
  for (size_t pattern_index = patterns_.size(); pattern_index-- > 0;) {
    StoredPattern pattern = patterns_[pattern_index];
    if (pattern.contig_index == kIdContigIndex || indexes[pattern.contig_index].empty()) continue;
    const std::span<const uint32_t> store_indexes = indexes[pattern.contig_index];
    patterns_[pattern_index].contig_index = store_indexes[0];
    for (const uint32_t index : store_indexes.subspan(1)) {
      pattern.contig_index = index;
      patterns_.push_back(pattern);
    }
  }
  std::ranges::sort(patterns_, {}, [](const StoredPattern& pattern) {
    return std::pair(get_sort_key(pattern), pattern.text_offset);
  });
}

std::span<const VariantList::StoredPattern> VariantList::get_id_patterns() const {
  return std::ranges::equal_range(patterns_, kIdContigIndex, {}, &StoredPattern::contig_index);
}

std::optional<uint32_t> VariantList::find_contig_index(std::string_view store_contig) const {
  const auto contig = store_contig_indexes_.find(store_contig);
  return contig == store_contig_indexes_.end() ? std::nullopt : std::optional(contig->second);
}

Digest VariantList::compute_digest() const {
  DigestBuilder builder;
  builder.add_bytes(view_as_bytes(text_));
  for (const std::string& contig : store_contigs_) builder.add_bytes(view_as_bytes(contig + '\n'));
  Bytes bytes;
  for (const StoredPattern& pattern : patterns_) {
    bytes.clear();
    append_fixed(bytes, pattern.key);
    append_fixed(bytes, pattern.contig_index);
    append_fixed(bytes, pattern.text_offset);
    append_fixed(bytes, pattern.entry_index);
    static_assert(std::has_unique_object_representations_v<PatternFlags>);
    append_bytes(bytes, {reinterpret_cast<const uint8_t*>(&pattern.flags), sizeof(PatternFlags)});
    builder.add_bytes(bytes);
  }
  return builder.get_digest();
}

std::span<const VariantList::StoredPattern> VariantList::find_patterns(uint32_t contig_index,
                                                                       int64_t key) const {
  return std::ranges::equal_range(patterns_, std::pair(contig_index, key), {}, get_sort_key);
}

VariantPattern VariantList::read_pattern(const StoredPattern& stored) const {
  VariantPattern pattern{
      .id = &text_[stored.text_offset], .position = stored.key, .flags = stored.flags};
  pattern.reference = pattern.id.end() + 1;
  pattern.alternate = pattern.reference.end() + 1;
  const std::string_view end = pattern.alternate.end() + 1;
  const char* const separator = std::from_chars(end.begin(), end.end(), pattern.end).ptr;
  if (separator != end.end()) std::from_chars(separator + 1, end.end(), pattern.sv_length);
  return pattern;
}

std::optional<int64_t> VariantList::find_pattern_end(const StoredPattern& stored) const {
  const VariantPattern pattern = read_pattern(stored);
  if (pattern.end != 0 && !has_end_from_id(pattern)) return pattern.end;
  if (!is_spelled_in_bases(pattern.reference) || !is_spelled_in_bases(pattern.alternate))
    return std::nullopt;
  return pattern.position + std::ssize(pattern.reference);
}

void VariantList::match_position(uint32_t contig_index, const RecordAlleles& record,
                                 std::vector<PatternMatch>& matches) const {
  for (uint32_t index = 0; index < record.alleles.size(); ++index) {
    const NormalizedAllele& allele = record.alleles[index];
    if (allele.kind == AlleleKind::kUnspecified) continue;
    const auto match_patterns = [&](int64_t position) {
      for (const StoredPattern& stored : find_patterns(contig_index, position)) {
        const VariantPattern pattern = read_pattern(stored);
        const bool has_spelling = position == record.span.start &&
                                  (has_one_allele(pattern) || pattern.flags.has_record_spelling) &&
                                  matches_spelling(pattern, record, index);
        if (!has_spelling && !(position == allele.position && matches_row(pattern, record, index)))
          continue;
        const MatchKind kind = compare_ids(pattern, record, index);
        matches.push_back({stored.entry_index, index, kind, stored.flags,
                           kind >= MatchKind::kIdentifiedFallback || has_one_allele(pattern)});
      }
    };
    match_patterns(allele.position);
    if (allele.position != record.span.start) match_patterns(record.span.start);
  }
}

bool VariantList::may_list_ids(std::span<const std::string_view> ids) const {
  return std::ranges::any_of(ids, [&](std::string_view id) {
    return !find_patterns(kIdContigIndex, hash_record_id(id)).empty();
  });
}

void VariantList::match_ids(const RecordAlleles& record, std::vector<PatternMatch>& matches) const {
  const auto has_id = [&](std::string_view id) { return std::ranges::count(record.ids, id) != 0; };
  for (const std::string_view id : record.ids) {
    for (const StoredPattern& stored : find_patterns(kIdContigIndex, hash_record_id(id))) {
      const VariantPattern pattern = read_pattern(stored);
      // To plink2, "rs1;rs9" is one ID.
      if (!std::ranges::all_of(split_text(pattern.id, ';'), has_id)) continue;
      for (uint32_t index = 0; index < record.alleles.size(); ++index) {
        if (record.alleles[index].kind != AlleleKind::kUnspecified &&
            (has_one_allele(pattern) ? matches_spelling(pattern, record, index)
                                     : matches_row(pattern, record, index))) {
          matches.push_back({stored.entry_index, index, get_id_match_kind(pattern, record, index),
                             stored.flags,
                             /*names_record=*/true});
        }
      }
    }
  }
}

std::string VariantList::describe_entry(uint32_t entry_index) const {
  const StoredPattern* first = nullptr;
  for (const StoredPattern& stored : patterns_) {
    if (stored.entry_index == entry_index &&
        (first == nullptr || stored.text_offset < first->text_offset))
      first = &stored;
  }
  FIDELIS_CHECK(first != nullptr);
  const VariantPattern pattern = read_pattern(*first);
  std::string text(pattern.id);
  for (const auto& [contig, index] : contig_indexes_) {
    if (index == first->contig_index) text = fmt::format("{}:{}", contig, pattern.position + 1);
  }
  if (pattern.reference.empty() && pattern.alternate.empty()) return text;
  return fmt::format("{}:{:.60}:{:.60}", text, pattern.reference.empty() ? "?" : pattern.reference,
                     pattern.alternate.empty() ? "?" : pattern.alternate);
}

}  // namespace fidelis
