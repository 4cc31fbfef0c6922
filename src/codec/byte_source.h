#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/result.h"

/// Lets the codec work on chunks that are not in memory, without doing I/O itself.
namespace fidelis {

/// Immutable bytes that are loaded by range. Copies share them. Thread-safe.
class ByteSource {
 public:
  using Loader = std::function<Result<Buffer>(ByteRange)>;

  /// `load` is called only with ranges inside `size_bytes`.
  ByteSource(uint64_t size_bytes, Loader load) : size_bytes_(size_bytes), load_(std::move(load)) {}
  explicit ByteSource(Buffer bytes);
  ByteSource() : ByteSource(Buffer()) {}

  uint64_t get_size() const { return size_bytes_; }
  /// Errors: kCorruption for a range beyond the end; the loader's.
  Result<Buffer> load_range(ByteRange range) const;
  Result<Buffer> load_all() const { return load_range({0, size_bytes_}); }

 private:
  uint64_t size_bytes_;
  Loader load_;
};

using ByteSink = std::function<Status(ByteSpan)>;
/// Passes consecutive parts to the sink, and returns the sink's first error.
using ByteProducer = std::function<Status(const ByteSink&)>;
/// Keeps the output of a producer, which has exactly `size_bytes`, while the result is in use.
using ByteStorage = std::function<Result<ByteSource>(uint64_t size_bytes, const ByteProducer&)>;

inline Result<ByteSource> store_copy(const ByteStorage& storage, ByteSpan bytes) {
  return storage(bytes.size(), [&](const ByteSink& write) { return write(bytes); });
}

/// A ByteStorage.
Result<ByteSource> store_in_memory(uint64_t size_bytes, const ByteProducer& produce);

}  // namespace fidelis
