#include "query/rows/info_merger.h"

#include <algorithm>
#include <bit>

#include "matrix/symbolic_allele.h"
#include "query/rows/allele_remap.h"
#include "query/rows/computed_info.h"

namespace fidelis {
namespace {

/// Returns `end` with the Type of a stored value of `type`.
TypedValue write_end(int64_t end, ValueType type, ScratchArena& arena) {
  const uint32_t word =
      type == ValueType::kFloat ? std::bit_cast<uint32_t>(static_cast<float>(end)) : end;
  const ValueList list = {format_index(word, type)};
  return write_value_lists({&list, 1}, type, arena).get_cell(0);
}

/// Whether the key is RUS, RUL, RUC or RB of a <CNV:TR> allele.
bool is_repeat_list(const Record& record, const NormalizedAllele& allele, int32_t key_index) {
  const std::span key_indexes = record.schema.repeat_key_indexes;
  return !key_indexes.empty() && std::ranges::count(key_indexes.subspan(1), key_index) > 0 &&
         is_tandem_repeat(allele);
}

std::optional<TypedValue> slice_repeat_list(const Record& record, size_t alternate_index,
                                            const TypedValue& value, ScratchArena& arena) {
  const ValueList elements = read_value_list(value);
  const auto [start, end] = find_repeat_range(record, alternate_index);
  if (end > elements.size()) return std::nullopt;
  const ValueList list(elements.data() + start, elements.data() + end);
  return write_value_lists({&list, 1}, value.shape.type, arena).get_cell(0);
}

}  // namespace

InfoMerger::InfoMerger(const ViewPlan& plan, const RowBlock& block)
    : plan_(plan),
      block_(block),
      copies_pairs_(std::ranges::any_of(plan.info_actions, copies_stored_value)),
      candidate_indexes_(plan.info_actions.size()) {}

std::optional<TypedValue> InfoMerger::remap_value(const MatrixRow& row, const SiteSource& source,
                                                  int32_t key_index, const InfoPair& pair) {
  const TypedValue& value = pair.value;
  if (row.split_allele != nullptr && !source.allele_map.empty() && !value.data.empty()) {
    const Record record = plan_.matrix->get_record(block_, source.batch_index, source.site_index);
    if (is_repeat_list(record, *row.split_allele, pair.key_index)) {
      const size_t allele_index =
          std::ranges::find(source.allele_map, 1U) - source.allele_map.begin();
      return slice_repeat_list(record, allele_index - 1, value, arena_);
    }
  }
  const AlleleDependence dependence = plan_.info_dependences[key_index];
  if (source.allele_map.empty() || dependence == AlleleDependence::kNone || value.data.empty()) {
    return value;
  }
  const Result<FieldCells> cells = remap_cells({value.shape, value.data.data()}, 1, dependence,
                                               {source.allele_map, row.allele_count}, arena_);
  if (!cells) return std::nullopt;
  return cells->get_cell(0);
}

bool InfoMerger::combine_values(Candidate& candidate, const TypedValue& value) {
  const bool has_same_shape = candidate.value.shape == value.shape;
  // Most values are one float, for which a call to memcmp() takes several times as long.
  const auto has_same_bytes = [&, old_bytes = candidate.value.data] {
    return value.data.size() == sizeof(uint32_t)
               ? load_unaligned<uint32_t>(old_bytes.data()) ==
                     load_unaligned<uint32_t>(value.data.data())
               : view_as_text(old_bytes) == view_as_text(value.data);
  };
  if (has_same_shape && has_same_bytes()) return true;
  const bool is_per_allele = plan_.matrix->row_form == RowForm::kMerged &&
                             plan_.info_dependences[candidate.key_index] != AlleleDependence::kNone;
  if (has_same_shape && !is_per_allele) return false;
  ValueList combined = read_value_list(candidate.value);
  const ValueList added = read_value_list(value);
  if (combined.size() != added.size() || !is_per_allele) return combined == added;
  for (size_t index = 0; index < added.size(); ++index) {
    if (combined[index].empty()) combined[index] = added[index];
    if (!added[index].empty() && added[index] != combined[index]) return false;
  }
  candidate.value = write_value_lists({&combined, 1}, value.shape.type, arena_).get_cell(0);
  return true;
}

void InfoMerger::add_pair(const MatrixRow& row, size_t source_index, const InfoPair& pair) {
  const SiteSource& source = *sources_[source_index];
  const int32_t key_index = plan_.batches[source.batch_index].map_key_index(pair.key_index);
  const InfoAction action = plan_.get_info_action(key_index);
  if (!copies_stored_value(action)) return;
  if (source_index >= sampled_source_count_ && action != InfoAction::kCopy) {
    // A source with samples has the keys that tell its allele from others.
    const bool defines_allele =
        std::ranges::count(kAlleleKeyNames, plan_.header.key_names[key_index]) > 0;
    if (sampled_source_count_ > 0 || !defines_allele) return;
  }
  uint32_t& index = candidate_indexes_[key_index];
  if (index < candidates_.size() && candidates_[index].key_index == key_index) {
    Candidate& candidate = candidates_[index];
    if (action == InfoAction::kCopy) {
      // SVLEN gains the lengths of the alleles that the earlier sources lack.
      if (source_index == 0 || plan_.matrix->row_form != RowForm::kMerged) return;
      if (const auto value = remap_value(row, source, key_index, pair))
        combine_values(candidate, *value);
      return;
    }
    // An earlier source disagreed, or this record repeats the key.
    if (candidate.source_count != source_index) return;
    const std::optional<TypedValue> value = remap_value(row, source, key_index, pair);
    candidate.source_count = value && combine_values(candidate, *value) ? source_index + 1 : 0;
    --pending_count_;
    return;
  }
  if (source_index > 0 && action != InfoAction::kCopy) return;
  std::optional<TypedValue> value = remap_value(row, source, key_index, pair);
  if (!value && action != InfoAction::kCopy) return;
  const int64_t end = row.position + row.reference_length;
  const auto is_inside_allele = [&] {
    const std::optional<int64_t> stored_end = read_greatest_integer(pair.value);
    return row.split_allele != nullptr &&
           stored_end > get_sites(block_, source).positions[source.site_index] && stored_end < end;
  };
  if (key_index == plan_.end_key_index &&
      (end != get_sites(block_, source).get_end(source.site_index) || is_inside_allele())) {
    value = write_end(end, pair.value.shape.type, arena_);
  }
  index = candidates_.size();
  candidates_.push_back({key_index, value.value_or(pair.value),
                         action == InfoAction::kCopy ? row.sources.size() : 1});
}

void InfoMerger::add_source(const MatrixRow& row, size_t source_index) {
  const SiteSource& source = *sources_[source_index];
  const SiteBlock& sites = get_sites(block_, source);
  // A later source adds only structural keys, and statistics rarely agree for more than a few.
  const std::vector<uint16_t>& structural_counts = sites.structural_info.pair_counts;
  const bool may_add_keys =
      source_index == 0 || structural_counts.empty() || structural_counts[source.site_index] > 0;
  pending_count_ = std::ranges::count(candidates_, source_index, &Candidate::source_count);
  const auto needs_pairs = [&] { return may_add_keys || pending_count_ > 0; };
  if (!needs_pairs()) return;
  plan_.options.get_info_column(sites).visit_site(source.site_index, [&](ByteSpan pairs) {
    visit_info_pairs(pairs, [&](const InfoPair& pair) {
      add_pair(row, source_index, pair);
      return needs_pairs();
    });
  });
}

void InfoMerger::order_sources(const MatrixRow& row) {
  sources_.clear();
  const auto add_sources = [&](bool has_samples) {
    for (const SiteSource& source : row.sources) {
      if ((plan_.batches[source.batch_index].sample_count > 0) == has_samples)
        sources_.push_back(&source);
    }
  };
  add_sources(true);
  sampled_source_count_ = sources_.size();
  if (sources_.size() < row.sources.size()) add_sources(false);
}

void InfoMerger::merge_info(const MatrixRow& row, std::span<const uint32_t> allele_counts,
                            const AbsentSamples& absent_samples, OutputSite& site) {
  arena_.release_bytes();
  candidates_.clear();
  if (copies_pairs_) order_sources(row);
  for (size_t index = 0; index < sources_.size(); ++index) add_source(row, index);
  size_t max_size_bytes = 4 * get_max_pair_size(row.allele_count);
  for (const Candidate& candidate : candidates_) {
    max_size_bytes += kMaxKeyPrefixBytes + candidate.value.data.size();
  }
  uint8_t* const start = arena_.allocate_bytes(max_size_bytes);
  uint8_t* end = start;
  site.info_pair_count = 0;
  for (const Candidate& candidate : candidates_) {
    if (candidate.source_count < sampled_source_count_) continue;
    end = write_type_descriptor(write_typed_index(end, candidate.key_index), candidate.value.shape);
    end = copy_bytes(candidate.value.data, end);
    ++site.info_pair_count;
  }
  if (plan_.counts_alleles) {
    const auto write_pair = [&](int32_t key_index, InfoAction action) {
      if (key_index == kNoKey) return;
      site.info_pair_count += write_computed_pair(end, key_index, action, allele_counts);
    };
    write_pair(plan_.allele_counts_key_index, InfoAction::kAlleleCounts);
    write_pair(plan_.allele_number_key_index, InfoAction::kAlleleNumber);
    if (absent_samples.defines_frequency) {
      write_pair(plan_.allele_frequencies_key_index, InfoAction::kAlleleFrequencies);
    }
  }
  if (plan_.unlisted_count_key_index != kNoKey) {
    end = write_typed_index(write_typed_index(end, plan_.unlisted_count_key_index),
                            absent_samples.unlisted_count);
    ++site.info_pair_count;
  }
  site.info = {start, end};
}

}  // namespace fidelis
