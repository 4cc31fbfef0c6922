#pragma once

#include <vector>

#include "model/page_format.h"

namespace fidelis {

/// A run of pages without the payload that its reader does not need at either end. It is sent as
/// the rest of its first page, its whole pages, and the start of its last page. The sender verifies
/// the two partial pages, and gives their bytes a checksum of its own.
struct TrimmedRun {
  /// Whether something is left, and no page is trimmed entirely.
  bool is_valid() const;
  ByteRange get_payload_range() const;
  PageRange get_whole_pages() const;
  uint64_t get_wire_size() const;

  /// Appends the wire form of `page_buffers`, which hold `pages`, and extends `edge_checksum`.
  /// Errors: kCorruption for a partial page.
  Status append_wire_form(const ChunkKey& chunk, std::span<const Buffer> page_buffers,
                          std::vector<Buffer>& output, uint32_t& edge_checksum) const;

  /// Verifies the whole pages of `wire_form`, extends `edge_checksum`, and writes
  /// get_payload_range() to `payload`, which may be the address of `wire_form`.
  Status extract_wire_form(const ChunkKey& chunk, ByteSpan wire_form, uint8_t* payload,
                           uint32_t& edge_checksum) const;

  PageRange pages;
  uint32_t head_skip_bytes = 0;
  uint32_t tail_skip_bytes = 0;
};

}  // namespace fidelis
