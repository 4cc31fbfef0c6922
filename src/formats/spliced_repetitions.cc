#include "formats/spliced_repetitions.h"

#include <sys/mman.h>

#include <algorithm>

namespace fidelis {
namespace {

/// Stays in the reader's cache.
constexpr size_t kSlotBytes = 32 << 10;
constexpr size_t kSlotCount = 128;
constexpr size_t kMappedBytes = kSlotCount * kSlotBytes;

}  // namespace

std::vector<ByteSpan> SplicedRepetitions::list_spans(const OutputBuffer& buffer) {
  const std::vector<OutputBuffer::Piece> pieces = buffer.list_pieces();
  std::vector<ByteSpan> spans;
  for (size_t index = 0; index < pieces.size(); ++index) {
    auto [bytes, period] = pieces[index];
    const ByteSpan shared = period == 0 ? ByteSpan() : share_repetitions(bytes.first(period));
    // A record starts with bytes that have no period.
    const size_t kept_bytes = index + 1 < pieces.size() && pieces[index + 1].period != 0 ? 0 : 1;
    while (!shared.empty() && bytes.size() > kept_bytes) {
      spans.push_back(shared.first(std::min(shared.size(), bytes.size() - kept_bytes)));
      bytes = bytes.subspan(spans.back().size());
    }
    if (!bytes.empty()) spans.push_back(bytes);
  }
  return spans;
}

bool SplicedRepetitions::contains_address(const void* address) const {
  return pages_ &&
         reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(pages_.get()) <
             kMappedBytes;
}

ByteSpan SplicedRepetitions::share_repetitions(ByteSpan pattern) {
  if (const auto entry = repetitions_.find(view_as_text(pattern)); entry != repetitions_.end())
    return entry->second;
  if (repetitions_.size() == kSlotCount || pattern.size() > kSlotBytes) return {};
  if (!pages_) {
    void* const address =
        mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) return {};
    pages_ = {static_cast<uint8_t*>(address), [](uint8_t* start) { munmap(start, kMappedBytes); }};
  }
  const MutableByteSpan slot(pages_.get() + (repetitions_.size() * kSlotBytes),
                             kSlotBytes / pattern.size() * pattern.size());
  fill_repetitions(pattern, slot);
  repetitions_.emplace(view_as_text(slot.first(pattern.size())), slot);
  return slot;
}

}  // namespace fidelis
