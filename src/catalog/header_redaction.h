#pragma once

#include <map>
#include <set>
#include <utility>

#include "catalog/withdrawal.h"

/// Hides the header lines that name a withdrawn sample, in whichever batch they are.
namespace fidelis {

/// The sizes of a set of names, which limit the substrings that a search hashes.
struct NameSizes {
  /// `size` is zero if only the name's hash remains.
  void add_size(size_t size);

  /// Distinct and ascending.
  std::vector<size_t> known_sizes;
  /// It stands for every size up to kMaxShortNameBytes.
  bool has_unknown_size = false;
};

/// Names that were withdrawn as samples.
struct RedactedNames {
  struct Entry {
    /// Empty if only the hash remains, after the withdrawal of the whole batch.
    std::string name;
    /// get_order_sequence() of the batch in which a remaining sample has the name again. From that
    /// batch on, the name refers to that sample.
    uint64_t reuse_sequence = UINT64_MAX;
  };

  void add_entry(uint64_t hash, Entry entry);

  std::unordered_map<uint64_t, Entry> entries_by_hash;
  NameSizes sizes;
  /// Those of `sizes` that are a BatchRecord's `long_name_sizes`.
  std::set<uint32_t> long_sizes;
  /// The attempt ID of a restored batch, and a `reuse_sequence` that followed its ingest although
  /// it precedes its commit.
  std::set<std::pair<uint64_t, uint64_t>> later_reuses;
};

RedactedNames collect_redacted_names(const CatalogSnapshot& snapshot);

/// Returns the names that only one argument has, or whose `reuse_sequence` or size may differ.
RedactedNames find_changed_names(const RedactedNames& previous, const RedactedNames& current);

/// Returns the ascending indexes of those lines in the header of the committed `batch`. Only lines
/// with one of `changed_names` are evaluated; the others are returned if they are in
/// `previous_line_indexes`. For a batch's first search, `changed_names` is `names`. The index of a
/// FILTER, INFO, FORMAT or ALT line whose ID has such a name is repeated.
std::vector<uint32_t> find_naming_lines(const Batch& batch, const RedactedNames& names,
                                        const RedactedNames& changed_names,
                                        std::span<const uint32_t> previous_line_indexes);

/// Returns the header without the lines at `line_indexes`. Records cannot be read without their
/// definitions, so those keep their ID, Number, Type and length. One with a repeated index gets an
/// ID that depends only on `batch_name` and on its dictionary index, to which the records refer;
/// such an ALT line is omitted.
std::string redact_header_lines(std::string_view header_text,
                                std::span<const uint32_t> line_indexes,
                                std::string_view batch_name = {});

/// By former ID, those that redact_header_lines() gives the INFO and FORMAT keys of `manifest`.
class RenamedKeys {
 public:
  RenamedKeys(const proto::Manifest& manifest, std::span<const uint32_t> line_indexes);

  /// Returns `name` unless the key is renamed.
  const std::string& get_name(const std::string& name) const {
    const auto found = names_.find(name);
    return found == names_.end() ? name : found->second;
  }

 private:
  std::map<std::string, std::string, std::less<>> names_;
};

}  // namespace fidelis
