#pragma once

#include "formats/tables/region_text.h"
#include "formats/tables/table_reader.h"

namespace fidelis {

/// Reads a BED file, a VCF file or a table of regions (docs/tables.md). `is_bed` makes it BED
/// whatever its name. A file without a non-empty region is an error.
Result<std::vector<proto::Interval>> read_regions_file(const std::filesystem::path& path,
                                                       bool is_bed = false);

/// The base of the tables in which each row has an interval.
class IntervalParser : public TableParser {
 public:
  explicit IntervalParser(bool is_bed) : is_bed_(is_bed) {}

  bool is_header(const TableHeader& header) const override;
  bool is_data(const TableCells& cells) const override;
  bool is_comment(std::string_view line) const override;
  bool allows_extra_cells(const TableRow& row, char separator) const override;
  void parse_skipped_line(std::string_view line) override;

 protected:
  /// Whether the coordinates are 0-based and half-open, and not 1-based and inclusive.
  bool is_bed(const TableHeader& header) const;
  void select_bed_coordinates() { is_bed_ = true; }
  Result<proto::Interval> parse_interval(const TableRow& row);

 private:
  Result<proto::Interval> parse_columns(const TableRow& row);
  Result<bool> has_unnamed_end(const TableRow& row);

  bool is_bed_;
  /// Whether the third column of a table without a header row has held END so far.
  std::optional<bool> has_end_column_;
};

}  // namespace fidelis
