#pragma once

#include <functional>

#include "formats/tables/region_text.h"
#include "formats/tables/table_reader.h"

namespace fidelis {

/// Reads a BED file, a VCF file or a table of regions (docs/tables.md). `expects_bed` is as for
/// IntervalParser. A file without a non-empty region is an error.
Result<std::vector<proto::Interval>> read_regions_file(const std::filesystem::path& path,
                                                       bool expects_bed = false);

/// As read_regions_file(), without keeping the intervals.
Status visit_regions_file(const std::filesystem::path& path, bool expects_bed,
                          const std::function<void(proto::Interval)>& visit_interval);

/// The base of the tables in which each row has an interval.
class IntervalParser : public TableParser {
 public:
  /// `suffix` is that of get_format_suffix(). `expects_bed` is for an argument that is usually BED:
  /// a file without a suffix and a header is then BED, and one that may be either is refused.
  IntervalParser(std::string_view suffix, bool expects_bed)
      : is_bed_(suffix == ".bed"), expects_bed_(expects_bed), suffix_(suffix) {}

  bool is_header(const TableHeader& header) const override;
  bool is_data(const TableCells& cells) const override;
  bool is_comment(std::string_view line) const override;
  bool allows_extra_cells(const TableRow& row, char separator) const override;
  bool allows_missing_cells(const TableRow& row) const override;
  void parse_skipped_line(std::string_view line) override;

 protected:
  /// Whether the coordinates are 0-based and half-open, and not 1-based and inclusive.
  bool is_bed(const TableHeader& header) const;
  Result<proto::Interval> parse_interval(const TableRow& row);

 private:
  Result<proto::Interval> parse_columns(const TableRow& row);
  Status check_coordinates(const TableHeader& header) const;
  Status check_possible_header(const TableRow& row, const proto::Interval& interval);
  Result<bool> has_unnamed_end(const TableRow& row);

  bool is_bed_;
  const bool expects_bed_;
  const std::string suffix_;
  /// Whether the third column of a table without a header row has held END so far.
  std::optional<bool> has_end_column_;
};

}  // namespace fidelis
