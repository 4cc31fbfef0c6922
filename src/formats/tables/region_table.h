#pragma once

#include <functional>

#include "formats/tables/region_text.h"
#include "formats/tables/table_reader.h"
#include "model/annotation_assembly.h"

namespace fidelis {

/// How START and END are read (docs/reference/tables.md).
enum class RegionsFormat : uint8_t {
  /// As the file's name or content shows. A file that may be BED or a table is refused.
  kDetected,
  /// The same for an argument that is usually BED, which a file without a suffix and a header is.
  kUsuallyBed,
  /// 0-based and half-open.
  kBed,
  /// 1-based and inclusive.
  kTable,
};

/// Converts "bed" or "table". Errors: kInvalidArgument.
Result<RegionsFormat> parse_regions_format(std::string_view text);

/// Reads a BED file, a VCF file or a table of regions. A file without a non-empty region is an
/// error. The caller passes the result to check_assembly(). `has_alleles`, unless it is null, tells
/// whether the file has REF and ALT.
Result<StatedAssembly> visit_regions_file(
    const std::filesystem::path& path, RegionsFormat format,
    const std::function<void(proto::Interval)>& visit_interval, bool* has_alleles = nullptr);

/// The base of the tables in which each row has an interval.
class IntervalParser : public TableParser {
 public:
  IntervalParser(const std::filesystem::path& path, RegionsFormat format);

  bool is_header(const TableHeader& header) const override;
  bool is_data(const TableRow& row) const override;
  bool is_row(const TableRow& row) const override;
  bool has_default_meaning(const TableRow& row) override;
  bool is_comment(std::string_view line) const override;
  bool allows_extra_cells(const TableRow& row, char separator) const override;
  bool allows_trailing_separators(const TableRow& row) const override;
  bool allows_missing_cells(const TableRow& row) const override;
  void parse_skipped_line(std::string_view line) override;

  /// The file's name counts if its text names no assembly.
  StatedAssembly get_assembly() const;

 protected:
  static bool is_coordinate_column(std::string_view name);
  /// Whether the coordinates are 0-based and half-open, and not 1-based and inclusive.
  bool is_bed(const TableHeader& header) const;
  Result<proto::Interval> parse_interval(const TableRow& row);

  StatedAssembly assembly_;

 private:
  Result<proto::Interval> parse_columns(const TableRow& row);
  Status check_coordinates(const TableRow& row) const;
  void read_assembly_cells(const TableRow& row);
  Status check_possible_header(const TableRow& row, const proto::Interval& interval);
  Result<bool> has_unnamed_end(const TableRow& row);

  const RegionsFormat format_;
  const std::string file_name_;
  const std::string suffix_;
  bool has_track_line_ = false;
  std::string last_assembly_cell_;
  /// Whether the third column of a table without a header row has held END so far.
  std::optional<bool> has_end_column_;
};

}  // namespace fidelis
