#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <unordered_set>
#include <vector>

#include "base/mutex.h"
#include "catalog/header_redaction.h"
#include "coordinator/planning/batch_index.h"
#include "coordinator/planning/sample_table.h"

namespace fidelis {

/// A committed batch, without its stripes.
struct IndexedBatch {
  proto::BatchRecord record;
  std::shared_ptr<const proto::Manifest> manifest;
  /// Identifies what clients receive of the manifest, which depends on the withdrawals too.
  std::string manifest_digest;
  std::shared_ptr<const BatchIndex> index;
  /// The samples that are not withdrawn, ascending.
  std::vector<uint32_t> sample_indexes;
  /// From find_naming_lines().
  std::vector<uint32_t> naming_line_indexes = {};
  InfoRedaction info_redaction = {};
  /// The paged value of make_ploidy_key(), or null.
  std::shared_ptr<const std::string> compressed_ploidies = {};
  /// The value of make_record_kinds_key(), or empty.
  proto::Manifest manifest_addition = {};
};

/// The contigs of some batches. Batch sets with equal contigs share one list.
struct MergedContigs {
  /// In the order of first appearance.
  std::vector<proto::Contig> contigs;
  std::unordered_set<std::string_view> names;
  /// A PlanScanResponse with `contigs`.
  std::string serialized_contigs;
};

/// The batches of the whole store or of a freeze, with their joint definitions.
struct BatchSet {
  /// In commit order.
  std::vector<const IndexedBatch*> batches;
  /// The members of a MergedContigs of the MatrixIndex, and the digest of `serialized_contigs`.
  const std::vector<proto::Contig>& contigs;
  const std::unordered_set<std::string_view>& contig_names;
  const std::string& serialized_contigs;
  std::string contigs_digest;
  std::vector<proto::KeyDefinition> format_keys = {};
  std::vector<proto::KeyDefinition> info_keys = {};
  /// A PlanScanResponse with `contigs_digest` and `format_keys`.
  std::string serialized_definitions = {};

  /// Returns the named batches in commit order, or all without a name. Errors: kNotFound.
  Result<std::vector<const IndexedBatch*>> select_batches(
      const google::protobuf::RepeatedPtrField<std::string>& batch_names) const;
};

struct SampleLocation {
  const IndexedBatch* batch = nullptr;
  uint32_t sample_index = 0;
};

/// The lookup tables of the committed batches after one CatalogEvent. Thread-safe.
class MatrixIndex {
 public:
  /// Shares what has not changed with `previous`, which may be null.
  static Result<std::shared_ptr<const MatrixIndex>> build_index(const CatalogSnapshot& snapshot,
                                                                const MatrixIndex* previous);

  /// An empty `freeze_name` selects the whole store. Errors: kNotFound.
  Result<const BatchSet*> get_batch_set(const std::string& freeze_name) const;
  /// Returns the set of some `batches` of that selection, which is not cached.
  std::shared_ptr<const BatchSet> make_batch_subset(const std::string& freeze_name,
                                                    std::vector<const IndexedBatch*> batches) const;
  /// Empty without a gene annotation.
  const std::string& get_annotation_digest() const { return annotation_digest_; }
  const IndexedBatch* find_batch(uint64_t attempt_id) const;
  /// Without their site densities.
  const std::vector<proto::FreezeRecord>& get_freezes() const { return freezes_; }
  /// Returns the whole record, or an empty one for an unknown name.
  proto::FreezeRecord parse_freeze(const std::string& freeze_name) const;
  /// In commit order. A null `freeze` selects the whole store.
  std::vector<const IndexedBatch*> list_batches(const proto::FreezeRecord* freeze) const;
  /// Zero without a batch.
  uint64_t get_last_commit_sequence() const {
    uint64_t sequence = 0;
    for (const IndexedBatch& batch : batches_) {
      sequence = std::max(sequence, batch.record.commit_sequence());
    }
    return sequence;
  }

  /// Does not find a withdrawn sample.
  std::optional<SampleLocation> find_sample(std::string_view sample_name) const;
  std::optional<SampleLocation> find_withdrawn_sample(std::string_view sample_name) const;
  /// Whether a sample was withdrawn by that name, even if its batch has been withdrawn since.
  bool is_withdrawn_name(std::string_view sample_name) const;
  /// Returns the kNotFound for a name that find_sample() does not find.
  Error describe_missing_sample(std::string_view sample_name) const;

 private:
  Status add_batch(const CatalogSnapshot& snapshot, const Batch& batch,
                   const RedactedNames& changed_names, const MatrixIndex* previous);
  const SampleTable& get_sample_table() const;
  std::optional<SampleLocation> find_match(std::string_view sample_name, bool is_withdrawn) const;

  RedactedNames redacted_names_;
  std::string annotation_digest_;
  std::vector<IndexedBatch> batches_;
  std::vector<proto::FreezeRecord> freezes_;
  /// By name. Successive indexes share them, because a site density can have 256 KiB.
  std::map<std::string, std::shared_ptr<const std::string>> serialized_freezes_;
  /// That of an earlier index, or null, until `sample_table_flag_` is set. It is updated on first
  /// use, under `mutex_`, so that plans of all samples do not wait for it.
  mutable std::shared_ptr<const SampleTable> sample_table_;
  mutable std::once_flag sample_table_flag_;
  mutable Mutex mutex_;
  /// By digest.
  mutable std::map<std::string, MergedContigs> contig_lists_ FIDELIS_GUARDED_BY(mutex_);
  mutable std::map<std::string, BatchSet> batch_sets_ FIDELIS_GUARDED_BY(mutex_);
};

/// Keeps the indexes of the last two events, since requests with the older snapshot may still be
/// running when the newer one arrives. Thread-safe.
class MatrixIndexCache {
 public:
  /// Returns the index of `snapshot`, and builds it if needed.
  Result<std::shared_ptr<const MatrixIndex>> get_index(const CatalogSnapshot& snapshot);

 private:
  struct Entry {
    std::string last_event;
    int64_t ploidy_revision = 0;
    std::shared_ptr<const MatrixIndex> index;
  };

  Mutex mutex_;
  Entry latest_ FIDELIS_GUARDED_BY(mutex_);
  Entry previous_ FIDELIS_GUARDED_BY(mutex_);
};

/// Returns the assemblies that the headers of `set` name.
std::set<std::string> list_assembly_names(const BatchSet& set);

}  // namespace fidelis
