// Scan planning against a synthetic catalog in a real etcd member, through the coordinator's
// RPC method. Every plan's slots are checked. It needs about 2.5 GB in $TMPDIR at full size.

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>

#include "base/large_allocator.h"
#include "base/running_clock.h"
#include "base/text.h"
#include "coordinator/operations/grant_keys.h"
#include "coordinator/planning/query_service.h"
#include "coordinator/planning/scan_planner.h"
#include "etcd/etcd_config.h"
#include "executor/catalog_queries.h"
#include "maintenance/cluster_placer.h"
#include "node/grant_verifier.h"
#include "tests/support/local_etcd.h"
#include "tests/support/synthetic_batch.h"

namespace fidelis {
namespace {

struct Options {
  uint32_t batch_count = 125;
  uint32_t node_count = 1000;
  uint32_t plan_count = 1000;
  uint32_t client_count = 4;
};

SyntheticBatch make_batch(const Options& options, uint32_t batch_index) {
  // 3,366 contigs, as in the GRCh38 analysis set.
  return {.batch_index = batch_index,
          .sample_count = 20'000,
          .samples_per_group = 256,
          .site_group_count = 570,
          .contig_count = 3366,
          .data_slot_count = kMaxDataSlotCount,
          .node_count = options.node_count,
          .has_genotypes = true};
}

double get_resident_megabytes(pid_t process_id) {
  double page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> page_count >> page_count;
  return page_count * getpagesize() / 1e6;
}

Status put_values(EtcdClient& etcd, std::vector<Transaction::Put> writes) {
  constexpr size_t kPutsPerTransaction = 100;
  Transaction transaction;
  for (Transaction::Put& write : writes) {
    const bool is_last = &write == &writes.back();
    transaction.puts.push_back(std::move(write));
    if (transaction.puts.size() < kPutsPerTransaction && !is_last) continue;
    FIDELIS_TRY(etcd.commit_transaction(std::exchange(transaction, {}), 60s));
  }
  return {};
}

Status fill_catalog(EtcdClient& etcd, const Options& options) {
  const TimePoint start = Clock::now();
  FIDELIS_TRY(put_values(etcd, make_batch(options, 0).make_node_writes()));
  FIDELIS_TRY(ThreadPool(4).run_parallel(options.batch_count, [&](size_t index) {
    const SyntheticBatch batch = make_batch(options, index);
    return put_values(etcd, batch.make_writes(batch.make_manifest()));
  }));
  fmt::print("wrote the catalog in {:.1f} s\n", get_elapsed_seconds(start));
  return {};
}

struct QueryClass {
  std::string name;
  bool has_region = false;
  /// Zero for all.
  uint32_t sample_count = 0;
};

struct Query {
  proto::PlanScanRequest request;
  std::set<uint32_t> site_groups;
  /// By attempt ID; empty for all samples.
  std::map<uint64_t, std::set<uint32_t>> sample_groups;
};

Query make_query(const Options& options, const QueryClass& query_class, uint64_t seed,
                 const std::string& contigs_digest) {
  std::mt19937_64 random(seed);
  const SyntheticBatch shape = make_batch(options, 0);
  Query query;
  query.request.set_cached_contigs_digest(contigs_digest);
  const uint32_t first_group = query_class.has_region ? random() % shape.site_group_count : 0;
  for (uint32_t group = first_group; group < shape.site_group_count; ++group) {
    query.site_groups.insert(group);
    if (query_class.has_region) break;
  }
  if (query_class.has_region) {
    constexpr uint64_t kGeneBases = 200'000;
    proto::Interval& region = *query.request.add_regions();
    region.set_contig(SyntheticBatch::get_contig(first_group));
    const uint64_t offset = random() % SyntheticBatch::kSiteGroupBases;
    region.set_start(SyntheticBatch::get_start(first_group) + offset);
    region.set_end(region.start() + kGeneBases);
    if (offset + kGeneBases > SyntheticBatch::kSiteGroupBases &&
        first_group + 1 < shape.site_group_count &&
        SyntheticBatch::get_contig(first_group + 1) == region.contig()) {
      query.site_groups.insert(first_group + 1);
    }
  }
  for (uint32_t index = 0; index < query_class.sample_count; ++index) {
    const SyntheticBatch batch = make_batch(options, random() % options.batch_count);
    const uint32_t sample_index = random() % batch.sample_count;
    query.request.add_sample_names(batch.get_sample_name(sample_index));
    query.sample_groups[batch.get_attempt_id()].insert(sample_index / batch.samples_per_group);
  }
  return query;
}

void check_plan(const Options& options, const Query& query, const proto::PlanScanResponse& plan) {
  const bool has_all_samples = query.sample_groups.empty();
  FIDELIS_CHECK(std::cmp_equal(plan.batches_size(),
                               has_all_samples ? options.batch_count : query.sample_groups.size()));
  for (const proto::BatchPlan& batch : plan.batches()) {
    std::set<std::tuple<uint32_t, uint32_t, int>> slots;
    for (const proto::LocatedSlot& located : batch.slots()) {
      const proto::Slot& slot = located.slot();
      FIDELIS_CHECK(query.site_groups.contains(slot.site_group_index()));
      FIDELIS_CHECK(has_all_samples || slot.kind() == proto::SLOT_KIND_SITE ||
                    query.sample_groups.at(batch.attempt_id()).contains(slot.sample_group_index()));
      slots.emplace(slot.site_group_index(), slot.sample_group_index(), slot.kind());
    }
    const size_t group_count = has_all_samples ? make_batch(options, 0).get_sample_group_count()
                                               : query.sample_groups.at(batch.attempt_id()).size();
    // 79 tiles have 5 sparse chunks and a counts chunk.
    FIDELIS_CHECK(!has_all_samples ||
                  std::cmp_equal(batch.sparse_slots_size(), 6 * query.site_groups.size()));
    FIDELIS_CHECK(slots.size() == query.site_groups.size() * (group_count + 1));
  }
}

void print_percentiles(const std::string& label, std::vector<double> seconds) {
  std::ranges::sort(seconds);
  fmt::print("  {:34} p50 {:6.3f} ms  p99 {:6.2f} ms  max {:6.2f} ms\n", label,
             1e3 * seconds[seconds.size() / 2], 1e3 * seconds[seconds.size() * 99 / 100],
             1e3 * seconds.back());
}

/// A user's process: a connection and parser threads of its own.
struct PlanClient {
  std::shared_ptr<Session> session;
  std::unique_ptr<ThreadPool> parser_pool = std::make_unique<ThreadPool>(get_cpu_count());
};

struct PlanTiming {
  double received_seconds = 0;
  double parsed_seconds = 0;
  size_t size_bytes = 0;
};

Result<PlanTiming> time_plan(const PlanClient& client, const Options& options, const Query& query) {
  const TimePoint start = Clock::now();
  const auto serialized_plan =
      FIDELIS_TRY(client.session->call_coordinator<proto::SerializedPlan>(query.request));
  const double received_seconds = get_elapsed_seconds(start);
  const auto plan = FIDELIS_TRY(parse_scan_plan(serialized_plan, client.parser_pool.get()));
  const PlanTiming timing{received_seconds, get_elapsed_seconds(start),
                          serialized_plan.ByteSizeLong()};
  check_plan(options, query, plan);
  return timing;
}

Status measure_plans(std::span<const PlanClient> clients, const Options& options,
                     const QueryClass& query_class, const std::string& contigs_digest) {
  std::vector<double> received_seconds(options.plan_count);
  std::vector<double> parsed_seconds(options.plan_count);
  std::atomic<uint64_t> size_bytes = 0;
  const auto run_client = [&](size_t client_index) -> Status {
    for (size_t index = client_index; index < options.plan_count; index += clients.size()) {
      const Query query = make_query(options, query_class, index, contigs_digest);
      const PlanTiming timing = FIDELIS_TRY(time_plan(clients[client_index], options, query));
      received_seconds[index] = timing.received_seconds;
      parsed_seconds[index] = timing.parsed_seconds;
      size_bytes += timing.size_bytes;
    }
    return {};
  };
  FIDELIS_TRY(ThreadPool(clients.size() - 1).run_parallel(clients.size(), run_client));
  fmt::print("{}, {} contigs, {} a plan\n", query_class.name,
             contigs_digest.empty() ? "with" : "cached",
             format_byte_count(static_cast<double>(size_bytes) / options.plan_count));
  print_percentiles("received", received_seconds);
  print_percentiles("received and parsed", parsed_seconds);
  return {};
}

double get_thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

/// Unlike the latencies, this depends little on the machine's other load.
Status measure_planner_cpu(const Catalog& catalog, const Options& options,
                           const QueryClass& query_class, const std::string& contigs_digest) {
  const SnapshotPointer snapshot = catalog.get_snapshot();
  const auto index = FIDELIS_TRY(MatrixIndex::build_index(*snapshot, nullptr));
  // A server gets no grants.
  for (const Role role : {Role::kServer, Role::kReader}) {
    const PeerIdentity peer{.role = role, .key_fingerprint = std::string(64, 'a')};
    std::vector<double> seconds;
    size_t size_bytes = 0;
    for (uint32_t seed = 0; seed < options.plan_count; ++seed) {
      const Query query = make_query(options, query_class, seed, contigs_digest);
      const double start = get_thread_seconds();
      const GrantIssuer issuer = FIDELIS_TRY(GrantIssuer::create_issuer(*snapshot, peer));
      size_bytes +=
          FIDELIS_TRY(plan_scan(*snapshot, *index, query.request, SIZE_MAX, nullptr, issuer))
              .SerializeAsString()
              .size();
      seconds.push_back(get_thread_seconds() - start);
    }
    print_percentiles(
        fmt::format("planner CPU, {}, {}", get_role_name(role),
                    format_byte_count(static_cast<double>(size_bytes) / options.plan_count)),
        seconds);
  }
  return {};
}

/// Times what a node does for each read, with the grant of a lookup's first batch.
Status measure_verification(const Catalog& catalog, const Options& options) {
  constexpr int kRepetitionCount = 100'000;
  const SnapshotPointer snapshot = catalog.get_snapshot();
  const auto index = FIDELIS_TRY(MatrixIndex::build_index(*snapshot, nullptr));
  const PeerIdentity peer{.key_fingerprint = std::string(64, 'a')};
  const proto::PlanScanResponse plan = FIDELIS_TRY(parse_scan_plan(FIDELIS_TRY(
      plan_scan(*snapshot, *index, make_query(options, {.has_region = true}, 0, {}).request,
                SIZE_MAX, nullptr, FIDELIS_TRY(GrantIssuer::create_issuer(*snapshot, peer))))));
  const proto::BatchPlan& batch = plan.batches(0);
  const proto::LocatedSlot& slot =
      *std::ranges::min_element(batch.slots(), {}, &proto::LocatedSlot::stripe_index);
  proto::ChunkAccess access;
  access.set_grant(batch.grants(0));
  proto::GetAccessListResponse list;
  *list.mutable_grant_keys() = snapshot->parse_value<proto::GrantKeys>(kGrantKeysKey);
  GrantVerifier verifier([] {}, [] { return Status(); });
  verifier.update_keys(list);
  const double start = get_thread_seconds();
  for (int count = 0; count < kRepetitionCount; ++count) {
    FIDELIS_TRY(verifier.authorize_pages(
        peer, {batch.attempt_id(), slot.stripe_index(), slot.slot_index()}, access));
  }
  fmt::print("a node verifies a grant of {} bytes in {:.2f} us\n", access.grant().size(),
             1e6 * (get_thread_seconds() - start) / kRepetitionCount);
  return {};
}

Status measure_query_classes(Session& session, Catalog& catalog, const Options& options) {
  TimePoint start = Clock::now();
  const Query query = make_query(options, {.has_region = true}, 0, {});
  const proto::PlanScanResponse first_plan = FIDELIS_TRY(request_scan_plan(session, query.request));
  const std::string& contigs_digest = first_plan.contigs_digest();
  fmt::print("first plan: {:.0f} ms, resident {:.0f} MB\n", 1e3 * get_elapsed_seconds(start),
             get_resident_megabytes(getpid()));

  std::vector<PlanClient> clients(options.client_count);
  for (PlanClient& client : clients) {
    client.session = FIDELIS_TRY(Session::create_session(session.get_config()));
    FIDELIS_TRY(time_plan(client, options, query));
  }

  FIDELIS_TRY(measure_verification(catalog, options));

  // Repair rewrites stripe records all the while.
  std::atomic<uint64_t> update_count = 0;
  const PeriodicTask updates(5ms, [&] {
    const SnapshotPointer snapshot = catalog.get_snapshot();
    const uint64_t random = mix_bits(++update_count);
    const Batch& batch = *snapshot->find_batch(random % options.batch_count + 1);
    const StoredStripe& stripe = *batch.stripes[mix_bits(random) % batch.stripes.size()];
    catalog.replace_stripe(stripe.parse_stripe(), stripe.mod_revision).take_value();
  });
  start = Clock::now();
  for (const QueryClass& query_class :
       {QueryClass{"gene region, all samples", true, 0}, QueryClass{"one genome", false, 1},
        QueryClass{"gene region, 1,000 samples", true, 1000}}) {
    FIDELIS_TRY(measure_plans(clients, options, query_class, contigs_digest));
    FIDELIS_TRY(measure_planner_cpu(catalog, options, query_class, contigs_digest));
    FIDELIS_TRY(measure_plans(clients, options, query_class, {}));
  }
  fmt::print("concurrent stripe updates: {:.0f} a second\n",
             static_cast<double>(update_count) / get_elapsed_seconds(start));
  return {};
}

/// The first placement on a coordinator also accounts for all stored stripes.
Status measure_placement(Catalog& catalog, const Options& options) {
  const RunningClock clock;
  NodeRegistry registry(catalog, "", 1h, clock);
  const SnapshotPointer snapshot = catalog.get_snapshot();
  for (const auto& [node_id, node] : snapshot->get_nodes()) {
    proto::HeartbeatRequest heartbeat;
    heartbeat.set_node_id(node_id);
    heartbeat.set_machine(node.record.machine());
    heartbeat.set_address(node.record.address());
    heartbeat.set_available_bytes(uint64_t{10} << 40);
    heartbeat.set_is_writable(true);
    FIDELIS_TRY(registry.record_heartbeat(heartbeat));
  }
  ClusterPlacer placer(catalog, registry);
  std::vector<double> seconds;
  for (proto::Stripe& stripe : make_batch(options, options.batch_count).make_stripes()) {
    for (proto::Slot& slot : *stripe.mutable_slots()) {
      slot.mutable_primary()->clear_node_id();
      if (slot.has_secondary()) slot.mutable_secondary()->clear_node_id();
    }
    const TimePoint start = Clock::now();
    FIDELIS_TRY(placer.place_primaries(stripe, {}));
    seconds.push_back(get_elapsed_seconds(start));
  }
  fmt::print("placement of the next batch, resident {:.0f} MB\n", get_resident_megabytes(getpid()));
  print_percentiles("one stripe", seconds);
  return {};
}

Status load_catalog(Catalog& catalog, const LocalEtcd& member) {
  const double initial_megabytes = get_resident_megabytes(getpid());
  const TimePoint start = Clock::now();
  catalog.set_active(true);
  FIDELIS_CHECK(wait_until([&] { return catalog.get_load_id().is_ok(); }, 30min));
  catalog.admit_load(*catalog.get_load_id());
  const double seconds = get_elapsed_seconds(start);
  const SnapshotPointer snapshot = FIDELIS_TRY(catalog.synchronize_snapshot());
  uint64_t stripe_count = 0;
  uint64_t data_slot_count = 0;
  visit_stripe_changes({}, *snapshot, [&](const StoredStripe*, const StoredStripe* stripe) {
    ++stripe_count;
    data_slot_count += stripe->data_slots.size();
  });
  fmt::print("{} batches, {} stripes, {} chunks, {} in one layout\n",
             snapshot->get_batches().size(), stripe_count,
             2 * data_slot_count + kParitySlotCount * stripe_count,
             format_byte_count(static_cast<double>(data_slot_count * SyntheticBatch::kChunkBytes)));
  fmt::print("loaded in {:.1f} s; cache {:.0f} MB; etcd resident {:.0f} MB, database {:.0f} MB\n",
             seconds, get_resident_megabytes(getpid()) - initial_megabytes,
             get_resident_megabytes(member.get_process_id()),
             file_size(member.get_data_directory() / "member/snap/db") / 1e6);
  return {};
}

Status run_benchmark(const Options& options) {
  const LocalEtcd member;
  EtcdClient etcd(member.get_address(), member.get_tls());
  FIDELIS_TRY(fill_catalog(etcd, options));
  Catalog catalog(etcd);
  FIDELIS_TRY(load_catalog(catalog, member));
  FIDELIS_TRY(commit_key_rotation(catalog, *catalog.get_snapshot()));

  // The voters share one cache, but each has a server and a client of its own.
  std::vector<std::unique_ptr<RpcServer>> servers;
  VoterSet voters;
  for (int index = 0; index < kVoterCount; ++index) {
    servers.push_back(FIDELIS_TRY(RpcServer::create_server({"127.0.0.1:0", member.get_tls(), 4})));
    voters.coordinator_addresses.push_back(fmt::format("127.0.0.1:{}", servers.back()->get_port()));
  }
  std::vector<std::unique_ptr<RpcClient>> clients;
  std::deque<VoterCheck> voter_checks;
  std::deque<RevisionQuorum> quorums;
  for (const auto& server : servers) {
    clients.push_back(FIDELIS_TRY(RpcClient::create_client({.tls = member.get_tls()})));
    voter_checks.emplace_back(
        catalog, *server, *clients.back(), [&] { return voters; }, [](MemberFault) {});
    quorums.emplace_back(
        catalog, voter_checks.back(), *server, *clients.back(), [](uint32_t) { return Status(); },
        1s);
  }
  const CoordinatorConfig config{
      .session = {.coordinator_addresses = {voters.coordinator_addresses[0]},
                  .tls = member.get_tls()}};
  const auto session = FIDELIS_TRY(Session::create_session(config.session));
  const RunningClock clock;
  NodeRegistry registry(catalog, "", config.node_timeout, clock);
  EventLog event_log(catalog, quorums[0], registry, session->get_rpc_client());
  auto pool = std::make_unique<ThreadPool>(options.client_count);
  const CoordinatorContext context{config,
                                   *session,
                                   *servers[0],
                                   *pool,
                                   catalog,
                                   quorums[0],
                                   registry,
                                   event_log,
                                   [](const auto&, const auto&) { return Status(); },
                                   [](const auto&, const auto&) { return Status(); },
                                   [](const auto&) { return Status(); }};
  MatrixIndexCache indexes;
  QueryService queries(context, indexes);
  for (const auto& server : servers) server->start_serving();
  const Status status = measure_query_classes(*session, catalog, options);
  for (const auto& server : servers) server->stop_serving();
  pool.reset();
  FIDELIS_TRY(status);
  return measure_placement(catalog, options);
}

}  // namespace
}  // namespace fidelis

int main(int argument_count, char** arguments) {
  fidelis::Options options;
  CLI::App application("Measures scan planning against a synthetic catalog in etcd");
  application.option_defaults()->always_capture_default();
  application.add_option("--batches", options.batch_count)->check(CLI::PositiveNumber);
  application.add_option("--nodes", options.node_count)->check(CLI::Range(40, 60000));
  application.add_option("--plans", options.plan_count, "Per query class")
      ->check(CLI::PositiveNumber);
  application.add_option("--clients", options.client_count, "Concurrent requests")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  // As `fidelis coordinator` and `fidelis view` do.
  fidelis::retain_freed_memory();
  const fidelis::Status status = fidelis::run_benchmark(options);
  if (!status) fmt::print(stderr, "{}\n", status.get_error().message);
  return status ? 0 : 1;
}
