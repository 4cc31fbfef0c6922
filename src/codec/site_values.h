#pragma once

#include <span>
#include <vector>

#include "codec/site_page.h"
#include "codec/site_streams.h"

/// The encodings of the byte strings of a site page. Each read_ function reverses the append_
/// function of the same name, and returns kCorruption for invalid bytes.
namespace fidelis {

static_assert(kCopySizeBytes <= codec::Plane<uint8_t>::kSlackCount);

/// A list of byte strings in which equal ones share an entry.
struct DictionaryColumn {
  /// Entry i is entry_bytes[entry_offsets[i], entry_offsets[i + 1]). Entry 0 is empty and unused.
  ScratchArray<uint32_t> entry_offsets;
  ScratchArray<uint8_t> entry_bytes;
  /// One per value.
  ScratchArray<uint32_t> entry_indexes;
  /// The sum of the sizes of all values.
  size_t size_bytes = 0;

  /// Keeps the values at the ascending `indexes`.
  void select_values(std::span<const uint32_t> indexes);

  size_t get_entry_count() const { return entry_offsets.size() - 1; }
  ByteSpan get_entry(size_t index) const {
    return {&entry_bytes[entry_offsets[index]], &entry_bytes[entry_offsets[index + 1]]};
  }
};

/// Reads a DictionaryColumn's values in order. Its pointers can stay in registers, whereas those
/// of the vectors would be loaded again after each store.
class ValueCursor {
 public:
  explicit ValueCursor(const DictionaryColumn& column)
      : entry_index_(column.entry_indexes.data()),
        offsets_(column.entry_offsets.data()),
        bytes_(column.entry_bytes.data()) {}

  ByteSpan take_value() {
    const uint32_t* offset = offsets_ + *entry_index_++;
    return {bytes_ + offset[0], offset[1] - offset[0]};
  }
  /// As copy_padded().
  uint8_t* copy_value(uint8_t* destination) {
    const ByteSpan value = take_value();
    return copy_padded(value.data(), value.size(), destination);
  }

 private:
  const uint32_t* entry_index_;
  const uint32_t* offsets_;
  const uint8_t* bytes_;
};

/// Byte strings: a code per value, then the repeated values once each, then the others in order.
void append_values(Bytes& output, std::span<const ByteSpan> values);
/// With `filter`, the values are the pairs of one INFO key. Those that it does not read are not
/// decompressed, and become valueless.
Result<DictionaryColumn> read_values(ByteReader& reader, size_t count, size_t max_size_bytes,
                                     const InfoKeyFilter* filter = nullptr);

void append_byte_column(Bytes& output, const ByteColumn& column);
Result<ByteColumn> read_byte_column(ByteReader& reader, size_t site_count, PageRows rows);

/// INFO, split into one list of values per key. It is read by key where its sites allow that.
/// Errors: kInvalidArgument for a malformed pair.
Status append_info_column(Bytes& output, const InfoColumn& column);
Result<InfoColumn> read_info_column(ByteReader& reader, size_t site_count, PageRows rows,
                                    const InfoKeyFilter& filter = {});

}  // namespace fidelis
