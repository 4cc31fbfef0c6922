// Prints the size and the single-core decode speed of each site column of a VCF or BCF file, and
// the speed of the input reader.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>

#include "base/time.h"
#include "codec/site_page.h"
#include "ingest/site_group_builder.h"

namespace fidelis {
namespace {

constexpr std::array<std::string_view, kSiteColumnCount> kColumnNames = {
    "core", "alleles", "ID", "QUAL", "FILTER", "structural", "INFO"};

Result<FinishedSiteGroup> read_sites(const std::string& path, unsigned thread_count) {
  ThreadPool thread_pool(thread_count);
  const TimePoint start = Clock::now();
  const auto reader = FIDELIS_TRY(BatchReader::open_files({path}, thread_pool));
  SiteGroupBuilder builder(thread_pool);
  double cell_count = 0;
  for (bool is_at_end = false; !is_at_end;) {
    const RecordBlocks blocks = FIDELIS_TRY(reader->read_blocks(size_t{thread_count} << 20));
    is_at_end = blocks.empty();
    for (const auto& block : blocks) {
      builder.add_run({block, 0, block->cells.site_count});
      cell_count += static_cast<double>(block->cells.site_count) * block->cells.sample_count;
    }
  }
  builder.close_page();
  fmt::print("reader: {:.0f} M cells/s on {} threads, {:.1f} M cells per CPU second\n",
             cell_count / get_elapsed_seconds(start) / 1e6, thread_count,
             cell_count / static_cast<double>(std::clock()) * CLOCKS_PER_SEC / 1e6);
  return builder.finish_group();
}

/// Returns the least time of several passes.
Result<double> measure_decode_seconds(const FinishedSiteGroup& group, size_t column_index) {
  double best_seconds = HUGE_VAL;
  for (int pass = 0; pass < 20; ++pass) {
    const TimePoint start = Clock::now();
    for (const EncodedSitePage& page : group.pages) {
      SiteBlock sites;
      FIDELIS_TRY(decode_site_column(page.page, get_site_column(column_index),
                                     page.columns[column_index], sites));
    }
    best_seconds = std::min(best_seconds, get_elapsed_seconds(start));
  }
  return best_seconds;
}

Status print_columns(const std::string& path, unsigned thread_count) {
  const FinishedSiteGroup group = FIDELIS_TRY(read_sites(path, thread_count));
  const double site_count = group.description.site_count();
  const auto print_row = [&](std::string_view name, size_t size_bytes, double seconds) {
    fmt::print("{:<12}{:>12.3f}{:>12.2f}\n", name, static_cast<double>(size_bytes) / site_count,
               seconds / site_count * 1e9);
  };
  fmt::print("{:<12}{:>12}{:>12}\n", "column", "bytes/site", "ns/site");
  double total_seconds = 0;
  for (size_t index = 0; index < kSiteColumnCount; ++index) {
    size_t size_bytes = 0;
    for (const EncodedSitePage& page : group.pages) size_bytes += page.columns[index].size();
    const double seconds = FIDELIS_TRY(measure_decode_seconds(group, index));
    print_row(kColumnNames[index], size_bytes, seconds);
    total_seconds += seconds;
  }
  print_row("chunk", build_site_chunk(group.pages).summary.size_bytes, total_seconds);
  return {};
}

}  // namespace
}  // namespace fidelis

int main(int argument_count, char** arguments) {
  CLI::App application("Measures the site chunk codec and the input reader");
  std::string path;
  unsigned thread_count = fidelis::get_cpu_count();
  application.add_option("FILE", path, "VCF or BCF")->required();
  application.add_option("--threads", thread_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  const fidelis::Status status = fidelis::print_columns(path, thread_count);
  if (!status) fmt::print(stderr, "{}\n", status.get_error().message);
  return status ? 0 : 1;
}
