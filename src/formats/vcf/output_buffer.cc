#include "formats/vcf/output_buffer.h"

#include <algorithm>

namespace fidelis {

void fill_repetitions(ByteSpan pattern, MutableByteSpan output) {
  if (output.empty()) return;
  std::ranges::copy(pattern, output.data());
  for (size_t size = pattern.size(); size < output.size(); size *= 2)
    std::copy_n(output.data(), std::min(size, output.size() - size), output.data() + size);
}

void OutputBuffer::append_repetitions(ByteSpan pattern, size_t count) {
  // Pieces have few distinct sizes, so that their compressed blocks can be reused.
  constexpr size_t kMaxStepBytes = kMaxPeriodicBytes / 32;
  size_t size_bytes = pattern.size() * count;
  if (size_bytes >= kMinRepetitionBytes && pattern.size() <= kMaxStepBytes) {
    const size_t step_bytes = kMaxStepBytes / pattern.size() * pattern.size();
    while (size_bytes >= step_bytes) {
      const size_t piece_bytes = std::min(size_bytes, kMaxPeriodicBytes) / step_bytes * step_bytes;
      append_piece({share_repetitions(pattern, piece_bytes), pattern.size()},
                   /*copies_bytes=*/false);
      size_bytes -= piece_bytes;
    }
  }
  if (size_bytes >= kMinReferenceBytes && size_bytes <= kMaxPeriodicBytes)
    return append_reference(share_repetitions(pattern, size_bytes));
  uint8_t* const remainder = reserve_bytes(size_bytes);
  fill_repetitions(pattern, {remainder, size_bytes});
  commit_bytes(remainder + size_bytes);
}

ByteSpan OutputBuffer::share_repetitions(ByteSpan pattern, size_t size_bytes) {
  auto entry = repetitions_.find(view_as_text(pattern));
  if (entry == repetitions_.end() || entry->second.size() < size_bytes) {
    // A pattern's second buffer has the greatest size, and is therefore its last.
    const Buffer& buffer = retained_buffers_.emplace_back(
        Buffer::allocate(entry == repetitions_.end() ? size_bytes : kMaxPeriodicBytes));
    const MutableByteSpan bytes(buffer.data(), buffer.size());
    fill_repetitions(pattern, bytes);
    entry = repetitions_.insert_or_assign(view_as_text(bytes.first(pattern.size())), bytes).first;
  }
  return entry->second.first(size_bytes);
}

void OutputBuffer::append_piece(Piece piece, bool copies_bytes) {
  if (piece.period == 0)
    return copies_bytes ? append_bytes(piece.bytes) : append_reference(piece.bytes);
  if (copies_bytes)
    piece.bytes = share_repetitions(piece.bytes.first(piece.period), piece.bytes.size());
  references_.push_back({copied_size_, piece});
}

std::vector<OutputBuffer::Piece> OutputBuffer::list_pieces() const {
  std::vector<Piece> pieces;
  pieces.reserve((2 * references_.size()) + 1);
  size_t offset = 0;
  const auto add_copied_piece = [&](size_t end) {
    if (end > offset) pieces.push_back({{storage_.data() + offset, end - offset}});
    offset = end;
  };
  for (const Reference& reference : references_) {
    add_copied_piece(reference.copied_offset);
    pieces.push_back(reference.piece);
  }
  add_copied_piece(copied_size_);
  return pieces;
}

std::vector<ByteSpan> OutputBuffer::list_spans() const {
  const std::vector<Piece> pieces = list_pieces();
  std::vector<ByteSpan> spans(pieces.size());
  std::ranges::transform(pieces, spans.begin(), &Piece::bytes);
  return spans;
}

void OutputBuffer::grow_storage(size_t extra_bytes) {
  constexpr size_t kMinStorageBytes = 64 << 10;
  Buffer storage = Buffer::allocate_recycled(
      std::max({kMinStorageBytes, 2 * storage_.size(), copied_size_ + extra_bytes}));
  if (copied_size_ > 0) std::memcpy(storage.data(), storage_.data(), copied_size_);
  storage_ = std::move(storage);
}

}  // namespace fidelis
