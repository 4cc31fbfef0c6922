#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace fidelis {

enum class SampleColumns : uint8_t {
  kName,
  /// Also FID and SEX, if the table has them.
  kNameAndPedigree,
  kNameAndGroup,
  /// As kName, for a destructive command. It refuses every table in which neither a header nor
  /// PLINK's FID column identifies the samples, and every row with another cell count.
  kCertainName,
};

/// Cells of a sample's row, or "".
struct Pedigree {
  std::string family_id;
  std::string sex;
};

struct SampleList {
  /// In the order of the rows, with any repetitions. A row is repeated for each of its groups.
  std::vector<std::string> names;
  /// Parallel to `names` with SampleColumns::kNameAndGroup, and otherwise empty.
  std::vector<std::string> groups;
  /// Text that was not taken for a sample but might be one: titles, the header, row names
  /// and unnamed columns. The file is ambiguous if the store has a sample of such a name.
  std::vector<std::string> ignored_names;
  /// The row of the last name has no line terminator, so the file may have been truncated in it.
  bool has_unterminated_row = false;
  /// Parallel to `names` if each has several words, and may thus be a FID and an IID.
  std::vector<std::string> second_words;
  /// Parallel to `names` with SampleColumns::kNameAndPedigree, if there is a column FID or SEX.
  std::vector<Pedigree> pedigrees;
};

/// Reads one sample per line, or a table with a column of samples (docs/reference/tables.md).
/// load_sample_table() also checks `ignored_names`, so commands call that.
/// `group_column`, unless it is empty, is the header name of the groups.
Result<SampleList> read_sample_table(const std::filesystem::path& path, SampleColumns columns,
                                     const std::string& group_column = "");

}  // namespace fidelis
