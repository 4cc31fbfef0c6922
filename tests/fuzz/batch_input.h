#pragma once

#include <htslib/hts_log.h>

#include "codec/site_chunk.h"
#include "formats/vcf/input/batch_reader.h"
#include "tests/fuzz/memory_file.h"

namespace fidelis {

/// Reads `content` as ingest does. Each record that it accepts must be storable.
inline void read_batch_input(ByteSpan content) {
  static ThreadPool thread_pool(1);
  hts_set_log_level(HTS_LOG_OFF);
  auto opened = BatchReader::open_files({write_memory_file(content)}, thread_pool);
  if (!opened) return;
  BatchReader& reader = **opened;
  reader.limit_line_expansion(size_t{16} << 20);
  while (true) {
    const Result<RecordBlocks> blocks = reader.read_blocks(256);
    if (!blocks) return;
    if (blocks->empty()) break;
    for (const auto& block : *blocks) FIDELIS_CHECK(encode_site_page(block->sites).is_ok());
  }
  FIDELIS_CHECK(reader.get_contig_order().size() == reader.get_header().get_contigs().size());
  FIDELIS_CHECK(reader.compute_content_digest() != Digest());
}

}  // namespace fidelis
