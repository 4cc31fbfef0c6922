#pragma once

#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "model/sample_name_hash.h"
#include "proto/access.pb.h"

/// What a withdrawal of samples means for their batch and for their names; no I/O.
///
/// An INFO key is optional unless it is structural or recomputed. Optional keys can reveal a
/// withdrawn sample's calls, so each withdrawal hides them until an administrator decides which
/// ones to keep. The decision erases the others.
namespace fidelis {

/// Returns the optional keys that are hidden and await a decision.
std::vector<std::string> list_undecided_info_keys(const proto::Manifest& manifest,
                                                  const proto::BatchRecord& record);

/// Returns the keys that clients do not receive: the undecided and the erased ones.
std::vector<std::string> list_hidden_info_keys(const proto::Manifest& manifest,
                                               const proto::BatchRecord& record);

/// Records the decision to erase the optional keys other than `kept_keys`, and returns those that
/// no earlier decision has erased. `record` has a withdrawn sample.
std::vector<std::string> decide_info_keys(const proto::Manifest& manifest,
                                          std::span<const std::string> kept_keys,
                                          proto::BatchRecord& record);

/// Returns the ascending dictionary indexes of record.erased_info_keys().
std::vector<int32_t> find_erased_key_indexes(const proto::Manifest& manifest,
                                             const proto::BatchRecord& record);

/// Returns the manifest that clients receive. It lacks the definitions of hidden and erased keys,
/// and the names in the header lines of find_naming_lines().
proto::Manifest redact_manifest(const proto::Manifest& manifest, const proto::BatchRecord& record,
                                std::span<const uint32_t> naming_line_indexes);

/// Returns a hash of each name that was withdrawn from `batch`. The hashes outlive its manifest.
std::vector<uint64_t> hash_withdrawn_names(const Batch& batch);

/// Returns the BatchRecord.long_name_sizes that stand for the same names.
std::set<uint32_t> list_long_name_sizes(const Batch& batch);

/// Returns GetGrantsResponse.withdrawal_digest.
uint64_t compute_withdrawal_digest(const CatalogSnapshot& snapshot);

/// Returns GetAccessListResponse.withdrawals.
google::protobuf::RepeatedPtrField<proto::BatchWithdrawals> list_batch_withdrawals(
    const CatalogSnapshot& snapshot);

/// The names that were withdrawn as samples, also from batches that were withdrawn later.
class WithdrawnNames {
 public:
  /// `snapshot` must outlive the object.
  explicit WithdrawnNames(const CatalogSnapshot& snapshot);

  /// Returns the latest batch from which the sample was withdrawn, or null.
  const Batch* find_batch(std::string_view sample_name) const;

 private:
  std::unordered_map<uint64_t, const Batch*> batches_by_hash_;
};

/// What grants tell the nodes about the INFO keys of a batch. Empty without a withdrawn sample.
struct InfoRedaction {
  /// Ascending dictionary indexes, of list_hidden_info_keys() and of AC, AN and AF.
  std::vector<int32_t> hidden_key_indexes;
  std::vector<int32_t> count_key_indexes;
  /// Of the optional keys that are not hidden.
  std::vector<int32_t> visible_key_indexes;
  bool has_undecided_keys = false;
  /// Whether an optional key is not erased.
  bool has_optional_keys = false;
  /// Whether the stored spans include FORMAT/LEN.
  bool has_block_spans = false;
  /// Whether a further withdrawal would hide INFO values or spans.
  bool has_sample_dependent_info = false;
};

InfoRedaction make_info_redaction(const proto::Manifest& manifest,
                                  const proto::BatchRecord& record);

/// A sample's ploidy on chrX and chrY reveals its sex, and so may a zone that is recorded only
/// because of it. Withdrawn samples therefore take the ploidies of the first remaining one.
void redact_ploidies(const proto::BatchRecord& record, const proto::Manifest& manifest,
                     google::protobuf::RepeatedPtrField<proto::PloidyZone>& redacted_zones);

}  // namespace fidelis
