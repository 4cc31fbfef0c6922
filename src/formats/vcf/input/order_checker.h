#pragma once

#include <map>
#include <string>
#include <vector>

#include "formats/vcf/input/record_decoder.h"
#include "proto/manifest.pb.h"

namespace fidelis {

/// Checks that each file of a batch is sorted, and that the files cover disjoint regions.
class OrderChecker {
 public:
  /// Starts the next file. `number_unit` is as in RecordSource.
  void start_file(std::string name, std::string_view number_unit);

  /// Errors: kInvalidArgument, naming the record and the one that it conflicts with.
  Status check_block(const RecordBlock& block, const std::vector<HeaderContig>& contigs);

  /// Returns all contig indexes in header order, except that the contigs with records in one file
  /// are in that file's order.
  std::vector<uint32_t> get_contig_order(size_t contig_count) const;
  /// Returns the contig and the first and last position of each file's records on each contig.
  std::vector<proto::SiteSpan> list_file_spans() const;

 private:
  /// The start positions of one file's records on one contig.
  struct Extent {
    int64_t first_position = 0;
    int64_t last_position = 0;
    size_t file_index = 0;
  };
  struct FileState {
    std::string name;
    /// In order of appearance.
    std::vector<uint32_t> contig_indexes;
  };

  Status check_sorted(const RecordBlock& block, const std::vector<HeaderContig>& contigs) const;
  Status check_disjoint(const std::vector<Extent>& extents, const std::string& contig_name) const;

  std::vector<FileState> files_;
  std::string_view number_unit_;
  /// By contig index, in file order.
  std::map<uint32_t, std::vector<Extent>> extents_;
};

}  // namespace fidelis
