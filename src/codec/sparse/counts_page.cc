#include "codec/sparse/counts_page.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "base/byte_io.h"
#include "codec/packed_sites/packed_integers.h"

namespace fidelis {
namespace {

using packed_sites::append_packed_integers;
using packed_sites::read_packed_integers;

constexpr uint32_t kMaxDenseClassCount = 64;
/// A class is dense if it occurs at one of this many sites.
constexpr uint32_t kDenseSiteDivisor = 4;
constexpr uint32_t kMaxMinimumCount = 16;
constexpr uint8_t kZeroDepthFlag = 1;
constexpr uint8_t kZeroDepthBlockFlag = 2;

/// Bounds a decoded page. Tasks on the tiles cost about as much as larger histograms.
uint64_t get_max_entry_count(uint64_t site_count) { return 256 * (site_count + 256); }

Error make_page_error(std::string_view part) {
  return make_error(ErrorCode::kCorruption, "invalid counts page: {}", part);
}

void append_minimums(std::span<const uint32_t> minimums, Bytes& output) {
  output.push_back(minimums.size());
  for (const uint32_t minimum : minimums) append_varint(output, minimum);
}

void append_class(const CallClass& call_class, Bytes& output) {
  output.push_back(call_class.alleles.size());
  for (const int32_t allele : call_class.alleles) append_varint(output, allele + 1);
  output.push_back(call_class.quality_level);
  output.push_back(call_class.depth_level);
  output.push_back((call_class.has_zero_depth ? kZeroDepthFlag : 0) |
                   (call_class.starts_zero_depth_block ? kZeroDepthBlockFlag : 0));
}

}  // namespace

class CountsPageDecoder {
 public:
  explicit CountsPageDecoder(ByteSpan bytes) : reader_(bytes) {}

  Result<CountsPage> decode_page() {
    page_.site_count_ = FIDELIS_TRY(read_number("site_count", 1, kMaxCountsPageSiteCount));
    page_.sample_count_ = FIDELIS_TRY(read_number("sample_count", 1, UINT32_MAX));
    page_.has_histograms_ = FIDELIS_TRY(read_number("has_histograms", 0, 1)) == 1;
    if (page_.has_histograms_) {
      page_.grid_.min_qualities = FIDELIS_TRY(read_minimums());
      page_.grid_.min_depths = FIDELIS_TRY(read_minimums());
      const uint32_t class_count = FIDELIS_TRY(read_number("class_count", 0, UINT32_MAX));
      while (page_.classes_.size() < class_count)
        page_.classes_.push_back(FIDELIS_TRY(read_class()));
      page_.dense_class_count_ =
          FIDELIS_TRY(read_number("dense_class_count", std::min(class_count, 1U),
                                  std::min(class_count, kMaxDenseClassCount)));
      FIDELIS_TRY(read_dense_counts());
      FIDELIS_TRY(read_entries());
      FIDELIS_TRY(restore_first_counts());
    }
    if (reader_.has_failed() || !reader_.get_remaining().empty()) return make_page_error("size");
    return std::move(page_);
  }

 private:
  Result<uint32_t> read_number(std::string_view name, uint32_t minimum, uint32_t maximum) {
    const uint64_t value = reader_.read_varint();
    if (reader_.has_failed() || value < minimum || value > maximum)
      return make_page_error(fmt::format("{}={}", name, value));
    return static_cast<uint32_t>(value);
  }

  Result<std::vector<uint32_t>> read_minimums() {
    std::vector<uint32_t> minimums(FIDELIS_TRY(read_number("minimum_count", 0, kMaxMinimumCount)));
    uint32_t previous = 0;
    for (uint32_t& minimum : minimums)
      previous = minimum = FIDELIS_TRY(read_number("minimum", previous + 1, INT32_MAX));
    return minimums;
  }

  Result<CallClass> read_class() {
    CallClass call_class{.alleles = std::vector<int32_t>(reader_.read_fixed<uint8_t>())};
    for (int32_t& allele : call_class.alleles)
      allele = static_cast<int32_t>(FIDELIS_TRY(read_number("allele", 0, INT32_MAX / 2))) - 1;
    call_class.quality_level = reader_.read_fixed<uint8_t>();
    call_class.depth_level = reader_.read_fixed<uint8_t>();
    const uint32_t flags =
        FIDELIS_TRY(read_number("flags", 0, kZeroDepthFlag | kZeroDepthBlockFlag));
    call_class.has_zero_depth = (flags & kZeroDepthFlag) != 0;
    call_class.starts_zero_depth_block = (flags & kZeroDepthBlockFlag) != 0;
    if (call_class.alleles.empty() || !std::ranges::is_sorted(call_class.alleles))
      return make_page_error("alleles");
    return call_class;
  }

  Status read_dense_counts() {
    const size_t stride = page_.dense_class_count_;
    page_.dense_counts_.resize(page_.site_count_ * stride);
    for (size_t class_index = 0; class_index < stride; ++class_index) {
      const codec::ScratchScope scope;
      const auto column = FIDELIS_TRY(read_packed_integers(reader_, page_.site_count_));
      uint32_t* const counts = page_.dense_counts_.data() + class_index;
      for (size_t site = 0; site < column.size(); ++site) counts[site * stride] = column[site];
    }
    return {};
  }

  Status read_entries() {
    const codec::ScratchScope scope;
    const auto entry_counts = FIDELIS_TRY(read_packed_integers(reader_, page_.site_count_));
    uint64_t entry_count = 0;
    page_.entry_offsets_.reserve(page_.site_count_ + 1);
    page_.entry_offsets_.push_back(0);
    for (const uint32_t count : entry_counts) page_.entry_offsets_.push_back(entry_count += count);
    if (entry_count > get_max_entry_count(page_.site_count_)) return make_page_error("entry count");
    const auto indexes = FIDELIS_TRY(read_packed_integers(reader_, entry_count));
    const auto counts = FIDELIS_TRY(read_packed_integers(reader_, entry_count));
    if (entry_count > 0 && packed_sites::find_maximum(indexes.get_span()) >=
                               page_.classes_.size() - page_.dense_class_count_) {
      return make_page_error("class index");
    }
    if (std::ranges::count(counts, 0U) > 0) return make_page_error("call count");
    page_.entry_counts_.assign(counts.begin(), counts.end());
    page_.entry_class_indexes_.assign(indexes.begin(), indexes.end());
    const uint32_t first_index = page_.dense_class_count_;
    for (uint32_t& index : page_.entry_class_indexes_) index += first_index;
    return {};
  }

  /// The first column stores the samples without a call.
  Status restore_first_counts() {
    for (uint32_t site = 0; site < page_.site_count_ && !page_.classes_.empty(); ++site) {
      uint64_t other_count = 0;
      page_.visit_site(site, [&](uint32_t, uint32_t count) { other_count += count; });
      if (other_count > page_.sample_count_) return make_page_error("call count");
      page_.dense_counts_[size_t{site} * page_.dense_class_count_] =
          page_.sample_count_ - other_count;
    }
    return {};
  }

  ByteReader reader_;
  CountsPage page_;
};

Result<CountsPage> CountsPage::decode_page(ByteSpan bytes) {
  return CountsPageDecoder(bytes).decode_page();
}

struct CountsPageWriter::ClassUsage {
  const CallClass* call_class = nullptr;
  uint32_t class_index = 0;
  uint32_t site_count = 0;
  uint64_t call_count = 0;
};

uint32_t CountsPageWriter::find_class_index(const CallClass& call_class) {
  const auto [entry, is_new] = class_indexes_.try_emplace(call_class, class_indexes_.size());
  if (is_new) site_counts_.push_back(0);
  return entry->second;
}

void CountsPageWriter::finish_site() {
  for (Entry& entry : std::span(entries_).subspan(entry_offsets_.back()))
    entry.call_count = std::exchange(site_counts_[entry.class_index], 0);
  entry_offsets_.push_back(entries_.size());
}

std::vector<CountsPageWriter::ClassUsage> CountsPageWriter::order_classes() const {
  std::vector<ClassUsage> usages(class_indexes_.size());
  for (const auto [class_index, call_count] : entries_) {
    ++usages[class_index].site_count;
    usages[class_index].call_count += call_count;
  }
  std::vector<ClassUsage> ordered;
  for (const auto& [call_class, index] : class_indexes_) {
    if (usages[index].site_count > 0)
      ordered.push_back({&call_class, index, usages[index].site_count, usages[index].call_count});
  }
  std::ranges::sort(ordered, [](const ClassUsage& left, const ClassUsage& right) {
    return std::tie(right.site_count, *left.call_class) <
           std::tie(left.site_count, *right.call_class);
  });
  const auto largest = std::ranges::max_element(ordered, {}, &ClassUsage::call_count);
  if (largest != ordered.end()) std::rotate(ordered.begin(), largest, largest + 1);
  return ordered;
}

void CountsPageWriter::append_histograms(std::span<const ClassUsage> classes, uint32_t sample_count,
                                         Bytes& output) const {
  const size_t site_count = entry_offsets_.size() - 1;
  uint32_t dense_count = classes.empty() ? 0 : 1;
  while (dense_count < std::min<size_t>(classes.size(), kMaxDenseClassCount) &&
         size_t{classes[dense_count].site_count} * kDenseSiteDivisor >= site_count) {
    ++dense_count;
  }
  std::vector<uint32_t> ranks(class_indexes_.size());
  for (uint32_t rank = 0; rank < classes.size(); ++rank) ranks[classes[rank].class_index] = rank;
  std::vector<uint32_t> columns(site_count * dense_count);
  std::vector<uint32_t> entry_counts(site_count);
  std::vector<Entry> sparse_entries;
  for (size_t site = 0; site < site_count && dense_count > 0; ++site) {
    uint32_t uncalled_count = sample_count;
    for (size_t index = entry_offsets_[site]; index < entry_offsets_[site + 1]; ++index) {
      const uint32_t rank = ranks[entries_[index].class_index];
      const uint32_t call_count = entries_[index].call_count;
      uncalled_count -= call_count;
      if (rank < dense_count) {
        columns[(rank * site_count) + site] = call_count;
      } else {
        sparse_entries.push_back({rank - dense_count, call_count});
        ++entry_counts[site];
      }
    }
    columns[site] = uncalled_count;
    std::ranges::sort(std::span(sparse_entries).last(entry_counts[site]), {}, &Entry::class_index);
  }
  const auto append_column = [&](std::span<const uint32_t> values) {
    const codec::ScratchScope scope;
    append_packed_integers(output, values);
  };
  append_varint(output, dense_count);
  for (size_t rank = 0; rank < dense_count; ++rank)
    append_column(std::span(columns).subspan(rank * site_count, site_count));
  append_column(entry_counts);
  std::vector<uint32_t> values(sparse_entries.size());
  for (const auto member : {&Entry::class_index, &Entry::call_count}) {
    std::ranges::transform(sparse_entries, values.begin(), member);
    append_column(values);
  }
}

Bytes CountsPageWriter::encode_page(const MaskGrid& grid, uint32_t sample_count) const {
  const size_t site_count = entry_offsets_.size() - 1;
  FIDELIS_CHECK(site_count > 0 && site_count <= kMaxCountsPageSiteCount);
  const bool has_histograms = has_histograms_ && entries_.size() <= get_max_entry_count(site_count);
  Bytes output;
  append_varint(output, site_count);
  append_varint(output, sample_count);
  output.push_back(has_histograms ? 1 : 0);
  if (!has_histograms) return output;
  append_minimums(grid.min_qualities, output);
  append_minimums(grid.min_depths, output);
  const std::vector<ClassUsage> classes = order_classes();
  append_varint(output, classes.size());
  for (const ClassUsage& usage : classes) append_class(*usage.call_class, output);
  append_histograms(classes, sample_count, output);
  return output;
}

Result<Bytes> merge_counts_pages(std::span<const ByteSpan> pages) {
  // Bounds the pages that are decoded at once.
  constexpr size_t kMaxOpenPageCount = 16;
  if (pages.empty()) return make_page_error("no page to merge");
  if (pages.size() > kMaxOpenPageCount) {
    const Bytes first = FIDELIS_TRY(merge_counts_pages(pages.first(pages.size() / 2)));
    const Bytes second = FIDELIS_TRY(merge_counts_pages(pages.subspan(pages.size() / 2)));
    return merge_counts_pages(std::vector<ByteSpan>{first, second});
  }
  CountsPageWriter writer;
  std::vector<CountsPage> parts;
  // By part, the writer's index of each class.
  std::vector<std::vector<uint32_t>> class_indexes;
  uint64_t sample_count = 0;
  bool has_histograms = true;
  for (const ByteSpan bytes : pages) {
    const CountsPage& part = parts.emplace_back(FIDELIS_TRY(CountsPage::decode_page(bytes)));
    sample_count += part.get_sample_count();
    has_histograms &= part.has_histograms();
    if (sample_count > UINT32_MAX || part.get_site_count() != parts[0].get_site_count() ||
        (has_histograms && part.get_grid() != parts[0].get_grid())) {
      return make_page_error(fmt::format("part_index={} does not fit the first", parts.size() - 1));
    }
    std::vector<uint32_t>& indexes = class_indexes.emplace_back();
    for (const CallClass& call_class : part.get_classes())
      indexes.push_back(writer.find_class_index(call_class));
  }
  if (!has_histograms) writer.omit_histograms();
  for (uint32_t site = 0; site < parts[0].get_site_count(); ++site) {
    for (size_t index = 0; has_histograms && index < parts.size(); ++index) {
      parts[index].visit_site(site, [&](uint32_t class_index, uint32_t call_count) {
        writer.add_calls(class_indexes[index][class_index], call_count);
      });
    }
    writer.finish_site();
  }
  return writer.encode_page(parts[0].get_grid(), sample_count);
}

}  // namespace fidelis
