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
/// Bounds the latency that every source is taken to have, and replaces it at first.
inline constexpr Duration kMinBaseLatency = 30ms;
inline constexpr Duration kInitialLatency = 100ms;
/// Each byte read earns this many bytes of speculative reads, up to the maximum.
inline constexpr double kTokenFraction = 0.03;
inline constexpr double kMaxTokenBytes = 16 << 20;

// Failure detection.

/// Longer than TCP's shortest retransmission timeout, so that one lost packet is not a failure.
inline constexpr Duration kMinInactivityTimeout = 250ms;
inline constexpr Duration kMaxInactivityTimeout = 3s;
inline constexpr Duration kProbeInterval = 500ms;
/// A saturated disk may queue a request for long; a dead peer is detected by its inactivity.
inline constexpr Duration kRequestTimeout = 120s;
/// Pending reads are checked this often per p90 latency, within the two bounds.
inline constexpr int kChecksPerLatency = 16;
inline constexpr Duration kMinCheckInterval = 10ms;
inline constexpr Duration kMaxCheckInterval = 100ms;

// Requests.

/// The estimated results of the tasks that share a request, and so wait for each other.
inline constexpr uint64_t kMaxTaskResponseBytes = 512 << 10;

}  // namespace fidelis::tuning
