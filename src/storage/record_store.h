#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/mutex.h"
#include "base/result.h"
#include "model/epoch_fence.h"
#include "model/record_content.h"

namespace fidelis {

/// Small, durable files by name, whose checksums cover the cluster ID, and the epoch fence that
/// guards them. Thread-safe. A name must match [a-z0-9_.-]{1,200}, else the error is
/// kInvalidArgument.
class RecordStore {
 public:
  RecordStore(std::filesystem::path directory, std::string cluster_id)
      : directory_(std::move(directory)), cluster_id_(std::move(cluster_id)) {}

  /// Makes the next load_records() of `directory` migrate the records of release 0.1.0 again.
  static Status reset_migration(const std::filesystem::path& directory);

  /// Call first. Migrates the records of release 0.1.0, verifies every record, including those that
  /// were set aside, and reads the fence.
  Status load_records();

  /// Replaces the record atomically; it is durable on success. An event's record is never replaced
  /// by one of a lower get_content_rank().
  /// Errors: kConflict when the fence is past `epoch_number`, or the stored machine list or
  /// reserved version is later.
  Status put_record(const std::string& name, ByteSpan content, uint32_t epoch_number);
  /// Errors: kNotFound; kIoError; kCorruption, also for another cluster's record.
  Result<Buffer> get_record(const std::string& name) const;
  /// Omits the records that failed their latest read; each is read at least once.
  Result<std::vector<std::string>> list_records() const;
  /// Sets aside each record that cannot be read or whose checksum is wrong, so that a coordinator
  /// writes it again. The file stays, as NAME.damaged, until then.
  Status remove_corrupt_records();

  /// Returns what the event records hold of attempts, and the names of the damaged ones whose
  /// content is unknown. Does not wait for the disk.
  std::set<RecordContent> list_contents() const;
  /// Durably applies erase_record_content() to each record with one of `erased_contents`. A record
  /// is deleted instead if it is damaged, or with `allows_deletion` if the disk stays full, and a
  /// coordinator writes it again.
  Status erase_contents(const std::set<RecordContent>& erased_contents,
                        bool allows_deletion = false);
  /// The same for replace_record_content().
  Status replace_contents(const std::set<RecordContent>& replaced_contents,
                          bool allows_deletion = false);

  /// Durably takes the higher fence, and the records of `later_store`, in which the node ran last.
  Status merge_records(const RecordStore& later_store);

  /// Does not wait for the disk.
  EpochFence get_fence() const;
  /// Returns the part of the serialized machine list that defines a write quorum
  /// (catalog/record_set.h), or "". Does not wait for the disk.
  std::string get_record_set() const;
  /// Raises the fence durably. Errors: kConflict unless `epoch_number` is above it.
  Status claim_epoch(uint32_t epoch_number);

 private:
  Result<std::filesystem::path> get_record_path(const std::string& name) const;
  Result<std::vector<std::string>> list_files(std::string_view extension) const;
  Result<Buffer> read_record(const std::string& name) const;
  using RecordEdit = Status (*)(proto::EventRecord&);
  Status edit_records(const std::set<RecordContent>& contents, RecordEdit edit,
                      bool allows_deletion);
  Status edit_record(const std::string& name, RecordEdit edit, bool allows_deletion)
      FIDELIS_REQUIRES(write_mutex_);
  void remove_temporary_files();
  Status migrate_records();
  Status replace_record(const std::string& name, ByteSpan content) FIDELIS_REQUIRES(write_mutex_);
  Status replace_machine_list(ByteSpan content) FIDELIS_REQUIRES(write_mutex_);
  Status replace_reserved_version(ByteSpan content) FIDELIS_REQUIRES(write_mutex_);
  Status write_record(const std::string& name, ByteSpan content) FIDELIS_REQUIRES(write_mutex_);
  Status raise_fence(std::optional<EpochFence> fence, uint32_t epoch_number)
      FIDELIS_REQUIRES(write_mutex_);

  const std::filesystem::path directory_;
  const std::string cluster_id_;
  /// True only until the migration has finished, which a full disk can delay.
  std::atomic<bool> accepts_former_checksums_ = false;

  Mutex write_mutex_;
  EpochFence stored_fence_ FIDELIS_GUARDED_BY(write_mutex_);

  mutable Mutex mutex_;
  EpochFence fence_ FIDELIS_GUARDED_BY(mutex_);
  std::string record_set_ FIDELIS_GUARDED_BY(mutex_);
  mutable std::set<std::string> verified_names_ FIDELIS_GUARDED_BY(mutex_);
  /// By record name.
  mutable std::map<std::string, RecordContent> contents_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
