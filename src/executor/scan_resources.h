#pragma once

#include <atomic>
#include <tuple>

#include "base/byte_budget.h"
#include "base/large_allocator.h"
#include "base/lru_cache.h"
#include "executor/hedge_policy.h"
#include "executor/link_share.h"
#include "executor/manifest_cache.h"
#include "executor/node_health.h"
#include "executor/read_sizer.h"
#include "executor/scan_client_options.h"
#include "executor/scan_request.h"
#include "executor/scan_snapshot.h"
#include "executor/session.h"
#include "executor/transport.h"
#include "fidelis/scan_stats.h"
#include "operators/opened_index.h"

namespace fidelis {

/// The chunk's digest, the page index, what is decoded of the page, and
/// SiteRequest::replaces_all_spans().
using SitePageKey = std::tuple<Digest, uint32_t, SiteProjection, bool>;

/// What the scans of one client share. Every member is thread-safe.
struct ScanResources {
  ScanResources(std::shared_ptr<Session> client_session, ScanClientOptions client_options)
      : session(std::move(client_session)),
        transport(make_session_transport(session)),
        options(std::move(client_options)) {}
  /// For a simulation, which has no session.
  ScanResources(std::shared_ptr<Transport> simulated_transport, TimeSource time_source,
                ClientLink& simulated_link, ScanClientOptions client_options)
      : transport(std::move(simulated_transport)),
        get_time(std::move(time_source)),
        link(simulated_link),
        options(std::move(client_options)) {}

  const std::shared_ptr<Session> session;
  const std::shared_ptr<Transport> transport;
  const TimeSource get_time = [] { return Clock::now(); };
  ClientLink& link = ClientLink::get_process_link();
  /// `thread_pool` is set.
  const ScanClientOptions options;
  ManifestCache manifests{options.manifest_cache_bytes};
  LruCache<Digest, OpenedIndex> indexes{options.index_cache_bytes};
  LruCache<Digest, Buffer> sparse_indexes{options.index_cache_bytes / 4};
  LruCache<SitePageKey, std::shared_ptr<const SiteBlock>> site_pages{options.site_cache_bytes};
  /// The recent searches that a node has run, with a hash of their positions as the page index.
  /// Each counts as 1 byte.
  LruCache<SitePageKey, bool> site_searches{options.site_cache_bytes >> 18};
  /// A client without a site cache runs one scan.
  const std::shared_ptr<void> buffer_cache = options.site_cache_bytes > 0 ? start_buffer_cache()
                                                                          : nullptr;
  NodeHealthTable node_health;
  HedgePolicy hedge_policy;
  ReadSizer read_sizer;
  std::atomic<uint32_t> next_scan_id = 0;
  /// Counts the threads of the scans that have a pool of their own.
  ByteBudget private_thread_budget{options.thread_pool->get_max_thread_count()};
  /// One thread per running scan. They are kept, because a new thread's heap starts cold.
  ThreadPool control_pool{std::numeric_limits<unsigned>::max()};
  /// For blocking calls, which must not occupy a decode thread or a scan's control thread.
  ThreadPool coordinator_pool{16};
  /// Each thread may hold 3 whole chunks.
  ThreadPool recovery_pool{2};
};

}  // namespace fidelis
