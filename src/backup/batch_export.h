#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "backup/backup_directory.h"
#include "executor/session.h"

namespace fidelis {

/// How many of a batch's withdrawn samples and erased INFO keys some chunks no longer hold.
struct ErasureCounts {
  static ErasureCounts describe_record(const proto::BatchRecord& record) {
    return {static_cast<uint32_t>(record.withdrawn_sample_indexes_size()),
            static_cast<uint32_t>(record.erased_info_keys_size())};
  }
  static ErasureCounts describe_files(const proto::BatchFiles& files) {
    return {files.erased_sample_count(), files.erased_info_key_count()};
  }
  /// As describe_stripe(), without the erasures that this version repeats.
  static ErasureCounts describe_marked_files(const proto::BatchFiles& files) {
    return {files.has_private_marks() ? files.erased_sample_count() : 0,
            files.erased_info_key_count()};
  }
  static ErasureCounts describe_stripe(const proto::Stripe& stripe) {
    return {stripe.has_redacted_fields() ? stripe.erased_sample_count() : 0,
            stripe.erased_info_key_count()};
  }
  /// Returns the counts that are due.
  static ErasureCounts describe_page(const proto::ExportStripesResponse& page) {
    return {page.withdrawn_sample_count(), page.erased_info_key_count()};
  }

  ErasureCounts select_least_counts(ErasureCounts other) const {
    return {std::min(sample_count, other.sample_count),
            std::min(info_key_count, other.info_key_count)};
  }
  bool covers_counts(ErasureCounts other) const {
    return sample_count >= other.sample_count && info_key_count >= other.info_key_count;
  }

  uint32_t sample_count = 0;
  uint32_t info_key_count = 0;
};

struct ExportOutcome {
  bool is_complete() const { return unerased_chunk_count == 0 && unreadable_chunk_count == 0; }

  /// The chunks of which the backup still has no copy with the required erasures, by cause.
  uint64_t unerased_chunk_count = 0;
  uint64_t unreadable_chunk_count = 0;
  /// Of an unreadable chunk; a retryable one, if there is any.
  std::optional<Error> read_error;
  /// The batch has had a withdrawal since its record was exported, which the files may reflect.
  bool is_record_outdated = false;
  uint64_t copied_chunk_count = 0;
  uint64_t copied_bytes = 0;
};

/// Reads a primary of the stripe at `index` of `page` as maintenance traffic, from the machines
/// that are live. Errors: those of recover_chunk().
Result<Buffer> read_exported_chunk(Session& session, const proto::ExportStripesResponse& page,
                                   int index, uint32_t slot_index);

/// Copies the chunks of the committed `batch` that `directory` lacks, makes them durable, and sets
/// batch.files. It keeps the earlier copy of a chunk that it cannot read, or that awaits an
/// erasure. It reads as maintenance traffic, in bounded memory, and waits for nothing.
/// `report_chunk` is called for each chunk, on the calling thread.
/// Errors: those of the directory and the coordinators; kFailedPrecondition once the catalog has
/// another epoch than `epoch`.
Result<ExportOutcome> export_batch(Session& session, const BackupDirectory& directory,
                                   uint64_t epoch, ErasureCounts required_counts,
                                   const std::function<void()>& report_chunk,
                                   proto::BackupBatch& batch);

}  // namespace fidelis
