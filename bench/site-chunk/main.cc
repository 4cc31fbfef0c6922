// Prints, for each format version of the site chunk, the size and the single-core speeds of the
// sites of a VCF or BCF file.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <climits>
#include <ctime>

#include "base/random.h"
#include "codec/typed_value.h"
#include "ingest/site_group_builder.h"

namespace fidelis {
namespace {

constexpr std::array<std::string_view, kSiteColumnCount> kColumnNames = {
    "core", "+ alleles", "+ ID", "+ QUAL", "+ FILTER", "+ structural", "+ INFO"};
constexpr int kMaxEncodePassCount = 3;

struct Options {
  std::string path;
  unsigned thread_count = get_cpu_count();
  uint32_t selected_percent = 10;
  uint32_t first_version = 1;
  int pass_count = 10;
  std::string row_filter;
};

Result<std::vector<SiteBlock>> read_pages(const Options& options) {
  ThreadPool thread_pool(options.thread_count);
  const auto reader = FIDELIS_TRY(BatchReader::open_files({options.path}, thread_pool));
  SiteGroupBuilder builder(thread_pool);
  for (bool is_at_end = false; !is_at_end;) {
    const RecordBlocks blocks =
        FIDELIS_TRY(reader->read_blocks(size_t{options.thread_count} << 20));
    is_at_end = blocks.empty();
    for (const auto& block : blocks) builder.add_run({block, 0, block->cells.site_count});
  }
  builder.close_page();
  std::vector<SiteBlock> pages = FIDELIS_TRY(
      decode_site_chunk(build_site_chunk(FIDELIS_TRY(builder.finish_group()).pages).chunk));
  for (SiteBlock& page : pages) {
    interleave_info(page.info);
    interleave_info(page.structural_info);
  }
  return pages;
}

class FormatBenchmark {
 public:
  FormatBenchmark(const Options& options, const std::vector<SiteBlock>& pages)
      : options_(options), pages_(pages), encoded_(pages.size()), wire_forms_(pages.size()) {
    for (const SiteBlock& page : pages) {
      std::vector<uint32_t>& rows = rows_.emplace_back(1, 0);
      for (uint32_t row = 1; row < page.get_site_count(); ++row) {
        if (mix_bits(site_count_ + row) % 100 < options.selected_percent) rows.push_back(row);
      }
      site_count_ += page.get_site_count();
    }
  }

  Status print_format(uint32_t version) {
    fmt::print("\nformat {:<25}{:>12}{:>12}\n", version, "bytes/site", "ns/site");
    const double encode_time = FIDELIS_TRY(measure_pages(
        [&](size_t index) -> Status {
          encoded_[index] = FIDELIS_TRY(encode_site_page(pages_[index], version));
          return {};
        },
        kMaxEncodePassCount));
    const Buffer chunk = build_site_chunk(encoded_).chunk;
    print_row("encode and verify", chunk.size(), encode_time);
    reader_ = FIDELIS_TRY(SiteChunkReader::open_index(chunk));
    fragments_ = ChunkFragments(chunk);
    for (size_t index = 0; index < kSiteColumnCount; ++index) {
      FIDELIS_TRY(print_decoding(kColumnNames[index], {(2U << index) - 1}));
    }
    const SiteProjection projection{kAllSiteColumns & ~kSiteStructuralInfo};
    const InfoKeyFilter first_key{{find_first_key()}, true};
    FIDELIS_TRY(print_decoding("only the first key", {projection.columns, first_key}));
    if (std::string_view("select").find(options_.row_filter) == std::string_view::npos) return {};
    return print_selection(projection);
  }

 private:
  int32_t find_first_key() const {
    ByteReader reader(pages_.empty() ? ByteSpan() : pages_[0].info.pairs.bytes);
    return read_typed_integer(reader).value_or(0);
  }

  /// Returns the least CPU time of several passes, in nanoseconds.
  template <typename Function>
  Result<double> measure_pages(const Function& process_page, int max_pass_count = INT_MAX) const {
    double best_time = HUGE_VAL;
    for (int pass = 0; pass < std::min(options_.pass_count, max_pass_count); ++pass) {
      const std::clock_t start = std::clock();
      for (size_t index = 0; index < pages_.size(); ++index) FIDELIS_TRY(process_page(index));
      best_time =
          std::min(best_time, 1e9 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
    }
    return best_time;
  }

  void print_row(std::string_view name, size_t size_bytes, double nanoseconds) const {
    const auto site_count = static_cast<double>(site_count_);
    fmt::print("{:<32}{:>12.3f}{:>12.2f}\n", name, static_cast<double>(size_bytes) / site_count,
               nanoseconds / site_count);
  }

  Status print_decoding(std::string_view name, const SiteProjection& projection) const {
    if (name.find(options_.row_filter) == std::string_view::npos) return {};
    size_t size_bytes = 0;
    for (uint32_t index = 0; index < pages_.size(); ++index)
      size_bytes += reader_->measure_page(index, projection);
    print_row(name, size_bytes, FIDELIS_TRY(measure_pages([&](size_t index) -> Status {
                FIDELIS_TRY(reader_->decode_page(index, projection, fragments_));
                return {};
              })));
    return {};
  }

  /// The figures are per stored site, not per selected one.
  Status print_selection(const SiteProjection& projection) {
    const double node_time = FIDELIS_TRY(measure_pages([&](size_t index) -> Status {
      wire_forms_[index].clear();
      return FIDELIS_TRY(reader_->open_page(index, projection, fragments_))
          .append_rows(wire_forms_[index], projection, rows_[index]);
    }));
    const double client_time = FIDELIS_TRY(measure_pages([&](size_t index) -> Status {
      FIDELIS_TRY(decode_site_rows(wire_forms_[index], encoded_[index].page, rows_[index].size(),
                                   projection));
      return {};
    }));
    size_t size_bytes = 0;
    for (const Bytes& bytes : wire_forms_) size_bytes += bytes.size();
    print_row(fmt::format("select {}% on the node", options_.selected_percent), size_bytes,
              node_time);
    print_row("decode those in the client", size_bytes, client_time);
    return {};
  }

  const Options& options_;
  const std::vector<SiteBlock>& pages_;
  uint64_t site_count_ = 0;
  std::vector<std::vector<uint32_t>> rows_;
  std::vector<EncodedSitePage> encoded_;
  std::vector<Bytes> wire_forms_;
  std::shared_ptr<const SiteChunkReader> reader_;
  ChunkFragments fragments_;
};

Status print_formats(const Options& options) {
  const std::vector<SiteBlock> pages = FIDELIS_TRY(read_pages(options));
  FormatBenchmark benchmark(options, pages);
  for (uint32_t version = options.first_version; version <= kLatestSiteFormat; ++version) {
    FIDELIS_TRY(benchmark.print_format(version));
  }
  return {};
}

}  // namespace
}  // namespace fidelis

int main(int argument_count, char** arguments) {
  CLI::App application("Measures the site chunk codec");
  fidelis::Options options;
  application.add_option("FILE", options.path, "VCF or BCF")->required();
  application.add_option("--threads", options.thread_count, "For reading the file")
      ->check(CLI::PositiveNumber);
  application.add_option("--select", options.selected_percent, "Percentage of the rows");
  application.add_option("--first-version", options.first_version)
      ->check(CLI::Range(1U, fidelis::kLatestSiteFormat));
  application.add_option("--passes", options.pass_count)->check(CLI::PositiveNumber);
  application.add_option("--only", options.row_filter, "One measurement, such as INFO or select");
  CLI11_PARSE(application, argument_count, arguments);
  const fidelis::Status status = fidelis::print_formats(options);
  if (!status) fmt::print(stderr, "{}\n", status.get_error().message);
  return status ? 0 : 1;
}
