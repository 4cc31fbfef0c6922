#pragma once

#include <cstdint>

#include "base/time.h"

/// The tuning constants of the read path. journal/cost-model.md has what each of them gains.
namespace fidelis::tuning {

// The cost model's rates.

/// For a node that has not measured its disk yet.
inline constexpr double kDefaultDiskBytesPerSecond = 500e6;
/// A scan's usual share of its client's link.
inline constexpr double kLinkBytesPerSecond = 250e6;
/// Stored bytes that one core sends, and that it decodes.
inline constexpr double kSendBytesPerSecond = 700e6;
inline constexpr double kDecodeBytesPerSecond = 400e6;

// The choice between a task and its pages, in network bytes.

/// What a separate range costs a disk, in bytes of sequential reading.
inline constexpr double kRangeCostBytes = 16 << 10;
/// What rounding to records and pages adds to a range.
inline constexpr double kRangeRoundingBytes = 8 << 10;
/// The client caches an index, so one read is charged only this share of it.
inline constexpr double kIndexShare = 0.25;
/// A Cells result over the stored bytes of its cells.
inline constexpr double kResultExpansion = 1.7;
/// The CPU time of the Cells operator: per byte of its result, and per row.
inline constexpr double kResultByteCost = 0.25;
inline constexpr double kResultRowCostBytes = 2;
/// A typical read of a site chunk.
inline constexpr double kSiteReadBytes = 64 << 10;

// The switch to another source.

/// Another source starts when the remaining time exceeds its own by this factor.
inline constexpr double kMinSwitchGain = 2;
/// With this factor, a hedge needs no tokens.
inline constexpr double kUnbudgetedGain = 10;
/// The machines that one scan may avoid without tokens: the tolerated faults, and one false alarm.
/// More slow machines mean saturated disks, which costlier sources would load further.
inline constexpr size_t kMaxExemptMachineCount = 4;
/// Bounds the latency that every source is taken to have, and replaces it at first.
inline constexpr Duration kMinBaseLatency = 30ms;
inline constexpr Duration kInitialLatency = 100ms;
/// Each byte read earns this many bytes of speculative reads, up to the maximum.
inline constexpr double kTokenFraction = 0.02;
inline constexpr double kMaxTokenBytes = 16 << 20;

/// A node with more active users gets no read that costs more bytes than the one it replaces.
inline constexpr double kMaxIdleUserCount = 1;

// Slow disks (journal/slow-disks.md).

/// A slow disk's service time exceeds the usual one by this factor, and 1 MiB takes it this long.
inline constexpr double kSlowDiskFactor = 4;
inline constexpr Duration kMinSlowMebibyteTime = 15ms;
/// Shorter seeks do not change the ranking of the layouts, so that it does not follow their noise.
inline constexpr Duration kMinRankedSeekTime = 2ms;

// Failure detection.

/// Longer than TCP's shortest retransmission timeout, so that one lost packet is not a failure.
inline constexpr Duration kMinInactivityTimeout = 250ms;
inline constexpr Duration kMaxInactivityTimeout = 3s;
inline constexpr Duration kProbeInterval = 500ms;
/// A saturated disk may queue a request for any time, and a retry would lose its position. A dead
/// peer is detected by its inactivity, and a node whose disk hangs fails its calls itself.
inline constexpr Duration kRequestTimeout = 24h;
/// Pending reads are checked this often per p90 latency, within the two bounds.
inline constexpr int kChecksPerLatency = 4;
inline constexpr Duration kMinCheckInterval = 10ms;
inline constexpr Duration kMaxCheckInterval = 60ms;
/// While no request is late, the checks only serve retries, and take 1% of the control thread.
inline constexpr Duration kIdleCheckIntervalPerRead = 50us;

// The client's link (journal/client-link.md).

/// The bytes that a process has in flight. The maximum keeps a hundred disks busy with large reads.
inline constexpr uint64_t kMinLinkLimitBytes = 2 << 20;
inline constexpr uint64_t kInitialLinkLimitBytes = 64 << 20;
inline constexpr uint64_t kMaxLinkLimitBytes = 128 << 20;
/// However large the requests are, this many overlap their disks with the link.
inline constexpr uint64_t kMinRequestCount = 4;
/// The limit settles where half of the bytes queue for longer than this.
inline constexpr Duration kTargetQueueDelay = 80ms;
/// Or for longer than this fraction of their time on the node. Saturated disks share more reads
/// when more of them are queued (journal/hdd-capacity.md).
inline constexpr int kNodeTimeDivisor = 2;
/// The queue delay is a mean over about this many bytes.
inline constexpr double kDelayWindowBytes = 4 << 20;
/// A scan may have this much in flight whatever the others have, so a lookup never waits.
inline constexpr uint64_t kReservedScanBytes = 256 << 10;
/// A scan's own limit doubles with each round trip from the first value to the second. After that
/// it is a fraction of the received bytes, but never holds the scan under the rate.
inline constexpr uint64_t kInitialScanLimitBytes = 4 << 20;
inline constexpr uint64_t kRampedScanLimitBytes = 16 << 20;
inline constexpr uint64_t kReceivedBytesDivisor = 4;
inline constexpr double kMinScanBytesPerSecond = 1e9;
/// A larger scan requests only a part of its bytes ahead, so its remaining bytes are unknown.
inline constexpr uint64_t kLongScanBytes = 512 << 20;
inline constexpr uint64_t kLongScanShareDivisor = 8;
/// A scan yields only to one that ranks lower by more, so that two do not alternate per request.
inline constexpr uint64_t kRankToleranceBytes = 1 << 20;

// The client's CPU.

/// A scan's work is overtaken for this fraction of its remaining CPU time. The maximum keeps a
/// stream of short scans from starving a long one.
inline constexpr double kDeferralFraction = 0.5;
inline constexpr Duration kMaxDeferral = 500ms;

// Requests.

/// The estimated results of the tasks that share a request, and so wait for each other.
inline constexpr uint64_t kMaxTaskResponseBytes = 512 << 10;

// The choice of a source and of a decoder.

/// Nominal units of the codec; the real ones are in the indexes, which are read after the choice.
inline constexpr uint32_t kMinUnitSiteCount = 32;
inline constexpr uint32_t kPositionMajorUnitCellCount = 16 << 10;
inline constexpr uint32_t kSampleMajorUnitSiteCount = 4096;
/// Of one tile. A larger read outlasts the node's cache, so no other scan shares its decode, and it
/// would keep that node's link and cores from the lookups.
inline constexpr double kMaxNodeDecodedBytes = 8 << 20;
/// Each delegate connects to the whole stripe, so more would save little. A prime, so that the
/// stride between a tile's samples does not select one delegate.
inline constexpr size_t kMaxDelegateCount = 7;
inline constexpr uint64_t kDelegatedBlockPageCount = 32;
/// Each block costs every disk of the stripe a seek.
inline constexpr uint64_t kRotatingDelegatedBlockPageCount = 256;

// Calls to coordinators.

/// A live coordinator sends a keepalive every 40 ms.
inline constexpr Duration kPlanHedgeDelay = 60ms;
inline constexpr Duration kCoordinatorHedgeDelay = 150ms;
/// The keepalives of a queued call are at least this far apart.
inline constexpr Duration kQueuedPollInterval = 500ms;
/// The reads retry, and may have other sources.
inline constexpr Duration kCoordinatorTimeout = 5s;
/// A record takes a few kilobytes.
inline constexpr size_t kMaxRequestedStripeCount = 1024;
inline constexpr size_t kMaxRequestedPartCount = 1024;
/// A client that selects samples finds their batches one by one. It takes small descriptions with
/// each plan, although it may have them, until this many plans in a row have needed none.
inline constexpr uint64_t kWarmHitCount = 16;
inline constexpr uint32_t kSpeculativeDescriptionBytes = 32 << 10;
/// About half a millisecond of parsing; less is not worth waking a thread for.
inline constexpr size_t kParseTaskBytes = 128 << 10;
inline constexpr size_t kNamePageBytes = 1 << 20;

}  // namespace fidelis::tuning
