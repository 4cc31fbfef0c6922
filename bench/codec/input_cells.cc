#include "bench/codec/input_cells.h"

#include <htslib/vcf.h>
#include <sys/mman.h>
#include <unistd.h>

#include <set>

#include "codec/site_chunk.h"

namespace fidelis::bench {
namespace {

constexpr uint32_t kPageSiteCount = 4096;
constexpr size_t kReadSizeBytes = size_t{16} << 20;

void add_site_pages(const AssembledBlock& block, std::vector<SiteBlock>& pages) {
  for (const RecordRun& run : block.runs) {
    const SiteBlock& sites = run.block->sites;
    if (pages.empty() || pages.back().get_site_count() >= kPageSiteCount ||
        pages.back().contig_index != sites.contig_index) {
      pages.emplace_back().contig_index = sites.contig_index;
    }
    pages.back().append_sites(sites, run.first_site, run.site_count);
  }
}

/// Returns whether all of `input` was written to `output`.
bool copy_records(htsFile* input, htsFile* output) {
  const std::unique_ptr<bcf_hdr_t, decltype(&bcf_hdr_destroy)> header(bcf_hdr_read(input),
                                                                      bcf_hdr_destroy);
  const std::unique_ptr<bcf1_t, decltype(&bcf_destroy)> record(bcf_init(), bcf_destroy);
  if (!header || bcf_hdr_write(output, header.get()) != 0) return false;
  int result = 0;
  while ((result = bcf_read(input, header.get(), record.get())) == 0) {
    // An undeclared contig or key changes only the header, by a few bytes.
    record->errcode = 0;
    if (bcf_write(output, header.get(), record.get()) != 0) return false;
  }
  return result == -1;
}

}  // namespace

Result<InputCells> read_input_cells(const std::string& path) {
  ThreadPool thread_pool(4);
  const auto reader = FIDELIS_TRY(BatchReader::open_files({path}, thread_pool));
  InputCells input;
  input.sample_count = reader->get_sample_names().size();
  BlockAssembler assembler(kSegmentSiteCount);
  std::vector<SiteBlock> pages;
  for (bool is_at_end = false; !is_at_end;) {
    const RecordBlocks records = FIDELIS_TRY(reader->read_blocks(kReadSizeBytes));
    is_at_end = records.empty();
    for (AssembledBlock& block : assembler.add_records(records)) {
      add_site_pages(block, pages);
      input.site_count += block.site_count;
      input.blocks.push_back(block.join_cells());
      input.records.push_back(std::move(block));
    }
  }
  if (input.site_count == 0 || input.sample_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no cells: site_count={} sample_count={}",
                      path, input.site_count, input.sample_count);
  }
  for (const HeaderKey& key : reader->get_header().get_format_keys())
    input.schema.fields.push_back({key.name});
  std::set<FieldId> field_ids;
  for (const CellBlock& cells : input.blocks) {
    for (const FieldColumn& column : cells.columns) field_ids.insert(column.field_id);
  }
  input.schema.field_ids.assign(field_ids.begin(), field_ids.end());
  input.site_chunk_size_bytes = FIDELIS_TRY(encode_site_chunk(pages)).summary.size_bytes;
  return input;
}

Result<uint64_t> measure_bcf_size(const std::string& path) {
  using File = std::unique_ptr<htsFile, decltype(&hts_close)>;
  hts_set_log_level(HTS_LOG_ERROR);
  const int descriptor = memfd_create("bcf", 0);
  const File input(hts_open(path.c_str(), "r"), hts_close);
  File output(hts_open(fmt::format("/proc/self/fd/{}", descriptor).c_str(), "wb"), hts_close);
  const bool is_copied = input && output && hts_set_threads(output.get(), 4) == 0 &&
                         copy_records(input.get(), output.get());
  output.reset();
  const off_t size_bytes = lseek(descriptor, 0, SEEK_END);
  close(descriptor);
  if (!is_copied) return make_error(ErrorCode::kIoError, "htslib cannot convert {} to BCF", path);
  return static_cast<uint64_t>(size_bytes);
}

}  // namespace fidelis::bench
