#include "codec/site_streams.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <optional>
#include <utility>

#include "base/compression.h"

namespace fidelis {
namespace {

constexpr int kZstdLevel = 3;
/// Takes the place of the plane count.
constexpr uint8_t kSparseMarker = 0x80;

/// An encoding that decodes slower has to save a tenth of the size.
bool is_worth_decoding(size_t slow_size_bytes, size_t fast_size_bytes) {
  return slow_size_bytes * 10 < fast_size_bytes * 9;
}

/// Returns nothing when the bytes are best stored as they are.
std::optional<Bytes> compress_stream(ByteSpan bytes) {
  std::optional<Bytes> best;
  for (Bytes& frame : std::array{compress_zstd_literals(bytes), compress_zstd(bytes, kZstdLevel)}) {
    if (is_worth_decoding(frame.size(), best ? best->size() : bytes.size()))
      best = std::move(frame);
  }
  return best;
}

template <typename T>
void append_planes(Bytes& output, const std::vector<T>& values) {
  T all_bits = 0;
  for (const T value : values) all_bits |= value;
  const int plane_count = (std::bit_width(all_bits) + 7) / 8;
  output.push_back(static_cast<uint8_t>(plane_count));
  Bytes plane(values.size());
  for (int shift = 0; shift < plane_count * 8; shift += 8) {
    std::ranges::transform(values, plane.begin(),
                           [shift](T value) { return static_cast<uint8_t>(value >> shift); });
    append_stream(output, plane);
  }
}

template <typename T>
Result<ScratchArray<T>> read_planes(ByteReader& reader, size_t count) {
  const size_t plane_count = reader.read_fixed<uint8_t>();
  if (reader.has_failed() || plane_count > sizeof(T)) return make_site_corruption_error("integers");
  ScratchArray<T> values(count);
  if (plane_count == 0) std::ranges::fill(values, 0);
  for (size_t shift = 0; shift < plane_count * 8; shift += 8) {
    const ScratchArray<uint8_t> plane = FIDELIS_TRY(read_exact_stream(reader, count));
    codec::run_vectorized([=, bytes = plane.data(), output = values.data()] {
      for (size_t index = 0; index < count; ++index) {
        const auto bits = static_cast<T>(static_cast<T>(bytes[index]) << shift);
        output[index] = shift == 0 ? bits : output[index] | bits;
      }
    });
  }
  return values;
}

/// Returns the value of more than half of the elements if there is one, and otherwise any.
template <typename T>
T find_majority_value(const std::vector<T>& values) {
  T candidate = 0;
  size_t lead = 0;
  for (const T value : values) {
    if (lead == 0) candidate = value;
    lead += value == candidate ? 1 : -1;
  }
  return candidate;
}

/// Returns nothing when more than a third of the values are exceptions.
template <typename T>
std::optional<Bytes> encode_sparse_integers(const std::vector<T>& values) {
  const T usual_value = find_majority_value(values);
  if (3 * std::ranges::count(values, usual_value) < 2 * std::ssize(values)) return std::nullopt;
  std::vector<uint32_t> gaps;
  std::vector<T> exceptions;
  for (size_t index = 0, run_start = 0; index < values.size(); ++index) {
    if (values[index] == usual_value) continue;
    gaps.push_back(index - std::exchange(run_start, index + 1));
    exceptions.push_back(values[index]);
  }
  Bytes output = {kSparseMarker};
  append_varint(output, usual_value);
  append_varint(output, exceptions.size());
  append_planes(output, gaps);
  append_planes(output, exceptions);
  return output;
}

template <typename T>
Result<ScratchArray<T>> read_sparse_integers(ByteReader& reader, size_t count) {
  const uint64_t usual_value = reader.read_varint();
  const uint64_t exception_count = reader.read_varint();
  if (usual_value > std::numeric_limits<T>::max() || exception_count > count) {
    return make_site_corruption_error("sparse integers");
  }
  const auto gaps = FIDELIS_TRY(read_planes<uint32_t>(reader, exception_count));
  const auto exceptions = FIDELIS_TRY(read_planes<T>(reader, exception_count));
  ScratchArray<T> values(count);
  codec::run_vectorized([=, output = values.data()] { std::fill_n(output, count, usual_value); });
  for (size_t exception = 0, index = 0; exception < exception_count; ++exception, ++index) {
    index += gaps[exception];
    if (index >= count) return make_site_corruption_error("exception index");
    values[index] = exceptions[exception];
  }
  return values;
}

}  // namespace

Error make_site_corruption_error(std::string_view part) {
  return make_error(ErrorCode::kCorruption, "invalid {} in a site chunk", part);
}

Status check_column_end(const ByteReader& reader) {
  if (!reader.has_failed() && reader.get_remaining().empty()) return {};
  return make_site_corruption_error("column length");
}

void append_stream(Bytes& output, ByteSpan bytes, size_t min_compressed_bytes) {
  const std::optional<Bytes> frame =
      bytes.size() < min_compressed_bytes ? std::nullopt : compress_stream(bytes);
  const ByteSpan stored = frame ? ByteSpan(*frame) : bytes;
  append_varint(output, (stored.size() * 2) + (frame ? 1 : 0));
  append_bytes(output, stored);
}

Result<ScratchArray<uint8_t>> read_stream(ByteReader& reader, size_t max_size_bytes) {
  const uint64_t header = reader.read_varint();
  const ByteSpan stored = reader.read_bytes(header / 2);
  if (reader.has_failed() || stored.size() > max_size_bytes) {
    return make_site_corruption_error("stream size");
  }
  if (header % 2 == 0) {
    ScratchArray<uint8_t> content(stored.size());
    std::ranges::copy(stored, content.data());
    return content;
  }
  ScratchArray<uint8_t> content(FIDELIS_TRY(read_zstd_content_size(stored, max_size_bytes)));
  FIDELIS_TRY(decompress_zstd_into(stored, content.get_span()));
  return content;
}

Result<ScratchArray<uint8_t>> read_exact_stream(ByteReader& reader, size_t size_bytes) {
  ScratchArray<uint8_t> stream = FIDELIS_TRY(read_stream(reader, size_bytes));
  if (stream.size() != size_bytes) return make_site_corruption_error("stream size");
  return stream;
}

template <typename T>
void append_integers(Bytes& output, const std::vector<T>& values) {
  Bytes planes;
  append_planes(planes, values);
  const std::optional<Bytes> sparse = encode_sparse_integers(values);
  append_bytes(output,
               !sparse || is_worth_decoding(planes.size(), sparse->size()) ? planes : *sparse);
}

template <typename T>
Result<ScratchArray<T>> read_integers(ByteReader& reader, size_t count) {
  if (ByteReader(reader).read_fixed<uint8_t>() != kSparseMarker)
    return read_planes<T>(reader, count);
  reader.read_fixed<uint8_t>();
  return read_sparse_integers<T>(reader, count);
}

template void append_integers(Bytes&, const std::vector<uint16_t>&);
template void append_integers(Bytes&, const std::vector<uint32_t>&);
template void append_integers(Bytes&, const std::vector<uint64_t>&);
template Result<ScratchArray<uint16_t>> read_integers(ByteReader&, size_t);
template Result<ScratchArray<uint32_t>> read_integers(ByteReader&, size_t);
template Result<ScratchArray<uint64_t>> read_integers(ByteReader&, size_t);

}  // namespace fidelis
