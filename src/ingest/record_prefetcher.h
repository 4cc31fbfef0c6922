#pragma once

#include <future>

#include "base/task_future.h"
#include "formats/vcf/input/batch_reader.h"

namespace fidelis {

struct PrefetchedRecords {
  /// Empty at the end of the input.
  RecordBlocks blocks;
  /// What the header had when the blocks were read.
  std::vector<HeaderKey> format_keys;
  std::vector<HeaderContig> new_contigs;
  uint64_t consumed_bytes = 0;
};

/// Reads ahead on a thread of its own. Nothing else may use the reader until this is destroyed.
class RecordPrefetcher {
 public:
  RecordPrefetcher(BatchReader& reader, size_t read_size_bytes)
      : reader_(reader), read_size_bytes_(read_size_bytes) {
    start_read();
  }

  /// Not to be called again after an error or the end of the input.
  Result<PrefetchedRecords> take_records() {
    Result<PrefetchedRecords> records = next_records_.get();
    if (records && !records->blocks.empty()) start_read();
    return records;
  }

 private:
  void start_read() {
    next_records_ =
        start_task<Result<PrefetchedRecords>>(thread_, [this] { return read_records(); });
  }

  Result<PrefetchedRecords> read_records() {
    RecordBlocks blocks = FIDELIS_TRY(reader_.read_blocks(read_size_bytes_));
    const std::vector<HeaderContig>& contigs = reader_.get_header().get_contigs();
    const auto first_new_contig = contigs.begin() + std::exchange(contig_count_, contigs.size());
    return PrefetchedRecords{std::move(blocks),
                             reader_.get_header().get_format_keys(),
                             {first_new_contig, contigs.end()},
                             reader_.get_consumed_bytes()};
  }

  BatchReader& reader_;
  const size_t read_size_bytes_;
  size_t contig_count_ = 0;
  std::future<Result<PrefetchedRecords>> next_records_;
  ThreadPool thread_{1};
};

}  // namespace fidelis
