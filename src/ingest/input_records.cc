#include "ingest/input_records.h"

#include <stop_token>
#include <utility>

#include "base/task_window.h"

namespace fidelis {
namespace {

/// Covers the consumer's longer steps, such as a probe of the encoded size.
constexpr size_t kReadAheadCount = 3;

}  // namespace

Status consume_input_records(BatchReader& reader, size_t read_size_bytes,
                             const std::function<Status(const InputRecords&)>& consume) {
  size_t contig_count = 0;
  std::stop_source reader_stop;
  bool can_read = true;
  const auto read_records = [&]() -> Result<InputRecords> {
    // It stays false after an error, a failed allocation and the end of the input.
    if (!std::exchange(can_read, false) || reader_stop.stop_requested()) return InputRecords();
    RecordBlocks blocks = FIDELIS_TRY(reader.read_blocks(read_size_bytes));
    can_read = !blocks.empty();
    const std::vector<HeaderContig>& contigs = reader.get_dictionary().get_contigs();
    const auto first_new_contig = contigs.begin() + std::exchange(contig_count, contigs.size());
    return InputRecords{std::move(blocks),
                        reader.get_dictionary().get_format_keys(),
                        {first_new_contig, contigs.end()},
                        reader.get_consumed_bytes()};
  };

  bool is_at_end = false;
  ThreadPool reader_thread(1);
  TaskWindow<InputRecords> reads(reader_thread, kReadAheadCount, [&](const InputRecords& records) {
    is_at_end = records.blocks.empty();
    return consume(records);
  });
  Status status;
  while (status && !is_at_end) status = reads.submit_task(1, read_records);
  reader_stop.request_stop();
  return status;
}

}  // namespace fidelis
