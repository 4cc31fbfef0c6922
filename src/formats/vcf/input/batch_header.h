#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/result.h"

struct bcf_hrec_t;

namespace fidelis {

/// The values are those of htslib's BCF_HL_ constants.
enum class NameKind : uint8_t { kFilter = 0, kInfo = 1, kFormat = 2, kContig = 3 };

struct HeaderKey {
  std::string name;
  std::string type;
  std::string number;
};

struct HeaderContig {
  std::string name;
  /// Zero when the header gives none.
  uint64_t length = 0;
};

/// Translates the dictionary indexes of one file's records into those of the batch. An element is
/// -1 where the file's header declares nothing of that kind.
struct DictionaryMap {
  /// By NameKind. FORMAT keys map to their FieldId.
  std::array<std::vector<int32_t>, 4> indexes;
  /// The batch's indexes of the INFO keys END, SVLEN and SVTYPE, or -1.
  int32_t end_index = -1;
  int32_t sv_length_index = -1;
  int32_t sv_type_index = -1;
  /// By the batch's index, and by FieldId.
  std::vector<HeaderKey> info_keys;
  std::vector<HeaderKey> format_keys;

  int32_t map_index(NameKind kind, int32_t file_index) const {
    const std::vector<int32_t>& mapped = indexes[static_cast<size_t>(kind)];
    return static_cast<size_t>(file_index) < mapped.size() ? mapped[file_index] : -1;
  }
};

/// An htslib header, opaque outside this directory.
struct ParsedHeader;

/// The union of the headers of a batch's files, completed with the names that records use without
/// a declaration. Indexes never change once assigned. Const methods may run concurrently.
class BatchHeader {
 public:
  BatchHeader();
  BatchHeader(BatchHeader&& other) noexcept;
  BatchHeader& operator=(BatchHeader&& other) noexcept;
  ~BatchHeader();

  Result<BatchHeader> copy_header() const;

  /// Adds a file's "##" lines; from later files only the structured ones. Returns the map for the
  /// file's BCF records. Errors: kInvalidArgument when a Type or a contig conflicts with an
  /// earlier file's.
  Result<DictionaryMap> merge_lines(const std::string& meta_lines);
  /// Returns the map for the BCF records of a file whose lines have been merged.
  Result<DictionaryMap> map_lines(const std::string& meta_lines) const;
  /// As merge_lines(), but a key that is already declared keeps its Number.
  Status add_missing_lines(const std::string& meta_lines);
  /// Gives get_contigs(), the key lists and the maps the lengths, Types and Numbers of `header`.
  /// The text does not change.
  void adopt_declarations(const BatchHeader& header);

  /// Sets the definitions that declare_name() prefers to those of the specification.
  void set_default_keys(NameKind kind, std::span<const HeaderKey> keys);
  bool is_declared(NameKind kind, const std::string& name) const;
  /// A key takes its definition from `other_parts`, else the default, else the reserved one unless
  /// `needs_string`, and is otherwise a String.
  /// Errors: kInvalidArgument for a name that a header line cannot hold.
  Status declare_name(NameKind kind, const std::string& name, bool needs_string,
                      const BatchHeader* other_parts = nullptr);
  /// The names that declare_name() added, such as "INFO/RUN".
  const std::vector<std::string>& get_added_names() const { return added_names_; }

  /// Returns the map for records that were parsed with this header's own dictionaries.
  DictionaryMap make_identity_map() const;
  /// Without the #CHROM line, with IDX attributes.
  std::string format_text() const;
  /// The same with the indexes of `dictionary`, which declares all of this header's names.
  std::string format_text(const BatchHeader& dictionary) const;
  /// Returns the version and the declarations, in the order that has assigned their indexes.
  std::string format_dictionary() const;
  /// Returns the kind, name and Type of each declaration, in header order.
  std::vector<std::string> list_declarations() const;
  /// In dictionary order.
  const std::vector<HeaderContig>& get_contigs() const { return contigs_; }
  /// Indexed by FieldId.
  const std::vector<HeaderKey>& get_format_keys() const { return format_keys_; }
  const std::vector<HeaderKey>& get_info_keys() const { return info_keys_; }

 private:
  /// Follows merge_header(). Errors: kInvalidArgument for another assembly than an earlier file's.
  Status merge_assembly(const ParsedHeader& source, std::string_view meta_lines);
  Status merge_header(const ParsedHeader& source, bool keeps_numbers);
  Status merge_record(const ParsedHeader& source, bcf_hrec_t& record, bool keeps_number);
  Status merge_contig_length(const std::string& name, uint64_t length);
  Status add_contig_spelling(const std::string& name, const ParsedHeader* source);
  const HeaderKey* find_key(NameKind kind, const std::string& name) const;
  Status synchronize_lists();
  DictionaryMap make_map(const ParsedHeader& source) const;

  std::unique_ptr<ParsedHeader> header_;
  bool has_merged_file_ = false;
  /// Empty while no file has stated one.
  std::string assembly_name_;
  std::map<std::pair<NameKind, std::string>, HeaderKey> default_keys_;
  std::vector<std::string> added_names_;
  int listed_record_count_ = 0;
  std::vector<HeaderContig> contigs_;
  std::unordered_map<std::string, std::string> contig_names_by_normal_form_;
  std::vector<HeaderKey> format_keys_;
  std::vector<HeaderKey> info_keys_;
  /// In `format_keys_` or `info_keys_`.
  std::map<std::pair<NameKind, std::string>, size_t> key_indexes_;
};

}  // namespace fidelis
