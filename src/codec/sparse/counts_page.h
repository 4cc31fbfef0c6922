#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

/// A counts page has, for each of some consecutive sites, a histogram of the calls by CallClass.
/// docs/internals/format/counts-page.md has the bytes, which depend only on the histograms.
namespace fidelis {

inline constexpr uint32_t kMaxCountsPageSiteCount = 1U << 16;

/// The values of --min-gq and --min-dp that a page can apply. Both lists ascend strictly.
struct MaskGrid {
  std::vector<uint32_t> min_qualities;
  std::vector<uint32_t> min_depths;

  bool operator==(const MaskGrid&) const = default;
};

/// The calls of one site that no tally, mask of the grid or derivation from that site tells apart.
/// A call without a called allele is in no class.
struct CallClass {
  /// The level of a call whose record has none of the mask's fields.
  static constexpr uint8_t kAbsentFieldLevel = UINT8_MAX;

  /// Ascending, with -1 for a missing allele. There are 1 to 255.
  std::vector<int32_t> alleles;
  /// How many minimums of the MaskGrid the call reaches.
  uint8_t quality_level = 0;
  uint8_t depth_level = 0;
  /// Whether the call's MIN_DP, or else DP, is 0.
  bool has_zero_depth = false;
  /// Whether it also has a FORMAT/LEN, and no ALT allele.
  bool starts_zero_depth_block = false;

  auto operator<=>(const CallClass&) const = default;
};

/// A decoded page. Immutable.
class CountsPage {
 public:
  /// Errors: kCorruption.
  static Result<CountsPage> decode_page(ByteSpan bytes);

  uint32_t get_site_count() const { return site_count_; }
  /// Includes the samples without a call.
  uint32_t get_sample_count() const { return sample_count_; }
  /// False if a call fits no class, or the classes are too many. The page then has nothing else.
  bool has_histograms() const { return has_histograms_; }
  const MaskGrid& get_grid() const { return grid_; }
  std::span<const CallClass> get_classes() const { return classes_; }

  /// Calls `visit_class(class_index, call_count)` for each class with a call at the site.
  void visit_site(uint32_t site_index, const auto& visit_class) const {
    const uint32_t* const counts = dense_counts_.data() + (size_t{site_index} * dense_class_count_);
    for (uint32_t index = 0; index < dense_class_count_; ++index) {
      if (counts[index] != 0) visit_class(index, counts[index]);
    }
    for (uint32_t index = entry_offsets_[site_index]; index < entry_offsets_[site_index + 1];
         ++index) {
      visit_class(entry_class_indexes_[index], entry_counts_[index]);
    }
  }

 private:
  friend class CountsPageDecoder;

  uint32_t site_count_ = 0;
  uint32_t sample_count_ = 0;
  bool has_histograms_ = false;
  MaskGrid grid_;
  std::vector<CallClass> classes_;
  /// The first classes have a count at every site, by site and then by class.
  uint32_t dense_class_count_ = 0;
  std::vector<uint32_t> dense_counts_;
  /// The others have entries, where they occur.
  std::vector<uint32_t> entry_offsets_;
  std::vector<uint32_t> entry_class_indexes_;
  std::vector<uint32_t> entry_counts_;
};

/// Collects the histograms of one page, site by site. Not thread-safe.
class CountsPageWriter {
 public:
  /// Adds the class if it is new.
  uint32_t find_class_index(const CallClass& call_class);
  /// Adds to the current site. `call_count` is positive.
  void add_calls(uint32_t class_index, uint32_t call_count) {
    if (site_counts_[class_index] == 0) entries_.push_back({class_index});
    site_counts_[class_index] += call_count;
  }
  void finish_site();
  /// Makes CountsPage::has_histograms() false.
  void omit_histograms() { has_histograms_ = false; }

  /// There are 1 to kMaxCountsPageSiteCount sites, none with more than `sample_count` calls.
  Bytes encode_page(const MaskGrid& grid, uint32_t sample_count) const;

 private:
  struct Entry {
    uint32_t class_index = 0;
    uint32_t call_count = 0;
  };
  struct ClassUsage;

  /// Returns the used classes in their stored order.
  std::vector<ClassUsage> order_classes() const;
  void append_histograms(std::span<const ClassUsage> classes, uint32_t sample_count,
                         Bytes& output) const;

  bool has_histograms_ = true;
  std::map<CallClass, uint32_t> class_indexes_;
  /// Of the current site, by class.
  std::vector<uint32_t> site_counts_;
  std::vector<Entry> entries_;
  std::vector<size_t> entry_offsets_ = {0};
};

/// Returns the page of the samples of all `pages` together, which are of the same sites. Neither
/// their order nor their grouping into earlier merges changes the result.
/// Errors: kCorruption, also for pages that differ in their site count or grid, or for no page.
Result<Bytes> merge_counts_pages(std::span<const ByteSpan> pages);

}  // namespace fidelis
