#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/digest.h"
#include "base/mutex.h"
#include "proto/manifest.pb.h"

namespace fidelis {

/// Returns about the memory that a parsed part of a manifest takes.
size_t estimate_parsed_bytes(const proto::Manifest& part);

/// What the batches of one assembly have in common: about 0.7 MiB for GRCh38.
struct SharedContigs {
  /// Has only `contigs`, and as `header_text` the longest run of contig lines.
  proto::Manifest message;
  size_t size_bytes = 0;
};

/// Keeps one copy of equal contig lists, for as long as one is in use. Thread-safe.
class ContigInterner {
 public:
  /// `message` is as in SharedContigs.
  std::shared_ptr<SharedContigs> intern_contigs(proto::Manifest message);

 private:
  Mutex mutex_;
  std::map<Digest, std::weak_ptr<SharedContigs>> lists_ FIDELIS_GUARDED_BY(mutex_);
};

/// A manifest without its sample names, which shares its contigs with other batches. Thread-safe.
class BatchDescription {
 public:
  BatchDescription(proto::Manifest manifest, ContigInterner& interner);
  ~BatchDescription();

  /// Its `header_text` lacks the contig lines of get_contigs().
  const proto::Manifest& get_manifest() const { return manifest_; }
  const SharedContigs& get_contigs() const { return *contigs_; }
  /// Returns about the memory that it does not share.
  size_t get_size_bytes() const { return size_bytes_; }

  /// These two return the header as it is stored. The second keeps the text for later calls.
  std::string format_header_text() const;
  const std::string& get_header_text() const;

 private:
  /// `contigs_` owns the elements of its `contigs`.
  proto::Manifest manifest_;
  std::shared_ptr<SharedContigs> contigs_;
  size_t contig_lines_offset_ = 0;
  size_t size_bytes_ = 0;
  mutable Mutex mutex_;
  mutable std::unique_ptr<const std::string> header_text_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
