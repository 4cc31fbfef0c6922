#pragma once

// A model of coordinators and nodes whose decisions are made by the product's pure functions.
// docs/internals/catalog-protocol.md says what it covers.

#include <bit>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "catalog/epoch_policy.h"
#include "catalog/record_set.h"
#include "catalog/vote_policy.h"
#include "proto/catalog.pb.h"
#include "proto/membership.pb.h"

namespace fidelis::simulation {

/// The decisions that a test can replace, to show that the simulation notices.
struct Rules {
  decltype(&fidelis::judge_member) judge_member = fidelis::judge_member;
  decltype(&fidelis::judge_catalog) judge_catalog = fidelis::judge_catalog;
  decltype(&fidelis::plan_recovery) plan_recovery = fidelis::plan_recovery;
  decltype(&fidelis::apply_epoch_claim) apply_epoch_claim = fidelis::apply_epoch_claim;
  decltype(&fidelis::apply_record_write) apply_record_write = fidelis::apply_record_write;
  decltype(&fidelis::is_lease_valid) is_lease_valid = fidelis::is_lease_valid;
  Duration lease_expiry_delay = kLeaseExpiryDelay;
  decltype(&fidelis::check_read_quorum) check_read_quorum = fidelis::check_read_quorum;
  decltype(&has_write_quorum) has_commit_quorum = has_write_quorum;
  decltype(&has_write_quorum) has_change_quorum = has_write_quorum;
  decltype(&count_witnesses) count_lease_witnesses = count_witnesses;
  decltype(&fidelis::select_members) select_members = fidelis::select_members;
  decltype(&fidelis::begin_set_change) begin_set_change = fidelis::begin_set_change;
  bool copies_events = true;
  bool checks_leader_term = true;
  bool keeps_later_set = true;
  bool reserves_version = true;
  bool keeps_revision_without_change = true;
};

enum class Violation : uint8_t {
  kNone,
  /// A read lacked a change that its own etcd cluster had acknowledged.
  kStaleMember,
  /// A read lacked an acknowledged change whose record was within reach.
  kLostChange,
  /// A read lacked a change that a later epoch had acknowledged.
  kStaleEpoch,
  /// An epoch from before a recovery replaced the recovered one.
  kEpochRegression,
  /// With every machine back, recovery gave no catalog with all recorded changes.
  kNotRecovered,
  /// A cold start or a recovery proceeded without any record of an acknowledged change.
  kUnlistedChange,
  /// A settled record set had no read quorum without two racks.
  kRackDependence,
};

struct Outcome {
  Violation violation = Violation::kNone;
  uint64_t read_count = 0;
  uint64_t acknowledgment_count = 0;
  uint64_t recovery_count = 0;
  uint64_t merge_count = 0;
  uint64_t set_change_count = 0;
  bool has_excess_faults = false;
};

/// Runs the schedule of `seed`, and with `is_traced` prints its steps.
Outcome run_schedule(uint64_t seed, const Rules& rules, bool is_traced = false);

/// A set of machines, changes or records by index.
using Mask = uint64_t;

inline Mask make_mask(size_t index) { return Mask{1} << index; }
inline size_t count_bits(Mask mask) { return std::popcount(mask); }

/// Each machine has one node. Its index is both its name and the node ID.
const MachineList& list_nodes(Mask machines);
Mask make_mask(const MachineList& nodes);

/// Iterates over the indexes in a mask.
struct Indexes {
  Indexes begin() const { return *this; }
  static Indexes end() { return {}; }
  size_t operator*() const { return std::countr_zero(mask); }
  void operator++() { mask &= mask - 1; }
  bool operator==(const Indexes&) const = default;

  Mask mask = 0;
};

struct Epoch {
  proto::Membership membership;
  Mask voters = 0;
  /// The nodes that granted its claim.
  Mask claim_machines = 0;
};

struct Record {
  proto::EventRecord content;
  std::string name;
  /// The clients' changes that its event writes.
  Mask changes = 0;
};

/// One Raft history. Each start of etcd without a quorum begins another. A revision is a length of
/// `events`.
struct RaftLog {
  size_t epoch_index = 0;
  /// Record indexes.
  std::vector<size_t> events;
  CatalogSummary summary;
  bool is_admitted = false;
  /// A cache before this revision still has kRecoveryKey.
  int64_t restored_revision = 0;
  /// Of its maintenance leader. It stands for etcd's revision.
  int64_t term = 0;

  // For the invariants only.
  Mask acknowledged_changes = 0;
  /// The machines that did not answer the listing which admitted or restored it.
  Mask unlisted_machines = 0;
  /// The changes whose records any of its listings has reached.
  Mask listed_changes = 0;
  /// The voters that were absent at its start or an earlier one, or had ever lost their log.
  Mask faulty_voters = 0;
};

struct Disk {
  size_t epoch_index = 0;
  std::optional<size_t> log_index;
  int64_t revision = 0;
  /// The etcd database shows this earlier revision, and applies nothing.
  std::optional<int64_t> damaged_revision;
  EpochFence fence;
  Mask records = 0;
  CatalogPosition watermark;
  size_t set_index = 0;
  MachineListVersion reserved_version;
};

struct Process {
  bool runs_member = false;
  bool is_verified = false;
  /// The latest voter check found that no content can be verified.
  bool is_disputed = false;
  ContentVersion required_version;
  FenceProbe probe;
  const RecordSet* lease_set = nullptr;
  /// For the invariants only: the nodes that `probe` reached.
  Mask probed_machines = 0;
  size_t probed_epoch_count = 0;
};

struct Machine {
  Disk disk;
  Disk backup;
  Process process;
};

/// A client's change between its commit and its acknowledgment.
struct PendingWrite {
  size_t machine_index = 0;
  size_t log_index = 0;
  size_t change_index = 0;
  int64_t revision = 0;
  /// Zero before the listing.
  Mask remaining_machines = 0;
  Mask holders = 0;
  const RecordSet* set = nullptr;
};

/// Recording the successor, copying the events, and writing the new set.
inline constexpr size_t kChangeStepCount = 3;

/// A maintenance leader's write of the record set.
struct PendingChange {
  size_t machine_index = 0;
  size_t log_index = 0;
  int64_t term = 0;
  RecordSet set;
  /// Of the lists that it writes.
  int64_t revision = 0;
  bool is_reserved = false;
  /// A write quorum holds `set`.
  bool is_recorded = false;
};

class SimulatedCluster {
 public:
  SimulatedCluster(uint64_t seed, const Rules& rules, bool is_traced);
  Outcome run_schedule();

 private:
  // schedule.cc: faults and invariants.
  size_t draw_index(size_t count);
  size_t draw_machine(Mask machines);
  Mask draw_machines(Mask machines, size_t max_count);
  void trace_step(const char* name, Mask machines) const;
  void inject_fault();
  void inject_outage();
  void run_request();
  void run_background_tasks();
  void crash_machines(Mask machines);
  void check_read(size_t machine_index, int64_t revision);
  void check_adoption(size_t machine_index, size_t epoch_index);
  void check_final_recovery();
  void report_violation(Violation violation);

  // simulated_voters.cc: supervisors, etcd and votes.
  Mask get_active_machines() const { return all_machines_ & ~stopped_ & ~paused_; }
  Mask get_reachable_machines(size_t machine_index) const;
  /// The reachable machines whose members run with the same log.
  Mask get_running_peers(size_t machine_index) const;
  size_t get_quorum_count(size_t machine_index) const;
  bool has_leader(size_t machine_index) const;
  RaftLog& get_log(size_t machine_index);
  ContentVersion get_version(size_t machine_index) const;
  DigestLookup make_digest_lookup(size_t machine_index) const;
  void adopt_epoch(size_t machine_index, size_t epoch_index);
  /// Returns false when too few members have a log for a quorum.
  bool run_supervisor(size_t machine_index);
  bool start_without_quorum(size_t epoch_index, Mask voters);
  void join_log(size_t machine_index, size_t log_index);
  bool verify_member(size_t machine_index);
  /// Returns the highest revision that a majority requires after a request for `version`.
  std::optional<int64_t> collect_votes(size_t machine_index, ContentVersion version);

  // simulated_requests.cc: the guard, and the clients' requests.
  RecordSummary list_replicas(Mask machines, RaftLog* log);
  void append_event(RaftLog& log, const proto::CatalogEvent& event);
  bool put_records(size_t node_index, const RaftLog& log, int64_t revision);
  bool is_serving(size_t machine_index);
  void run_guard(size_t machine_index);
  /// Returns the changes that the reader sees.
  std::optional<Mask> read_catalog(size_t machine_index);
  void begin_write(size_t machine_index);
  /// Returns whether the write has further steps.
  bool advance_write(PendingWrite& write);
  void recover_catalog(size_t machine_index, bool allows_incomplete);
  void start_epoch(size_t machine_index, uint32_t epoch_number);
  void restore_catalog(size_t machine_index, CatalogPosition watermark);
  Mask collect_changes(const RaftLog& log, int64_t revision) const;

  // simulated_record_set.cc: the record set and its invariants.
  const RecordSet& read_record_set(Mask machines, const RecordSet* known = nullptr) const;
  /// Returns the nodes that store it, or none if one refuses.
  Mask write_record_set(RecordSet set, const RaftLog& log, int64_t term, Mask machines);
  int64_t read_change_revision(const RaftLog& log, Mask machines) const;
  /// Elects the machine as the maintenance leader.
  void begin_change(size_t machine_index);
  /// Returns false if a node refuses it.
  bool reserve_version(PendingChange& change);
  /// Returns whether the change has further steps.
  bool advance_change(PendingChange& change);
  void advance_changes(size_t step_count);
  void reset_record_set(size_t machine_index);
  /// Call when a step relies on `machines` as a quorum of `set`.
  void record_quorum_faults(const RecordSet& set, Mask machines);
  Mask collect_recorded_changes(Mask machines) const;
  void check_possible_listings();
  void check_listing(Mask machines);
  void check_rack_losses(size_t machine_index);

  const Rules& rules_;
  const bool is_traced_;
  uint64_t random_state_;
  std::vector<Machine> machines_;
  Mask all_machines_ = 0;
  Mask stopped_ = 0;
  Mask paused_ = 0;
  /// One side of a partition.
  Mask isolated_ = 0;
  Mask drained_ = 0;
  FaultPolicy policy_;
  /// The schedule has drains and large outages in place of most disk faults and forced recoveries.
  bool moves_record_set_ = false;
  /// No further fault occurs.
  bool is_healed_ = false;
  TimePoint time_;
  /// In order of creation.
  std::deque<Epoch> epochs_;
  std::deque<RaftLog> logs_;
  std::deque<Record> records_;
  /// The first is the list of an earlier release, with every machine.
  std::deque<RecordSet> sets_;
  std::vector<PendingWrite> writes_;
  std::vector<PendingChange> changes_;
  /// Each start without a quorum resets it, as 4 old voters can reset a revision.
  int64_t last_term_ = 0;
  /// A recovery was forced, or a step succeeded with more than 3 members absent, old or empty.
  bool has_excess_faults_ = false;
  /// By change: the nodes that held its record at its acknowledgment; none before it.
  std::vector<Mask> change_holders_;
  /// The machines whose node has ever lost its disk or got an old one.
  Mask reverted_nodes_ = 0;
  Mask faulty_voters_ = 0;
  Outcome outcome_;
};

}  // namespace fidelis::simulation
