#pragma once

#include <cstddef>
#include <cstdint>

/// The tuning constants of a scan's pipeline. executor/tuning.h has those of its reads.
namespace fidelis::tuning {

// Groups and windows.

inline constexpr uint64_t kMinSeparateWindowBytes = 256 << 10;
/// Windows of a few bytes would otherwise let the indexes of a whole genome pile up.
inline constexpr size_t kMaxPrefetchedGroupFactor = 4;
/// Planning a few tiles is enough to size the windows.
inline constexpr size_t kMeasuredTileCount = 4;
/// A unit of this many times the target size of a slab has left the L2 cache anyway. Its slab then
/// takes a whole unit of GT, which is so decoded once, if there are enough such slabs to repay
/// their fresh memory (journal/dense-gene.md).
inline constexpr uint64_t kUncachedSlabFactor = 4;
inline constexpr uint32_t kMinLongSlabCount = 64;
/// The usual size of one field of a cell, in BCF's layout.
inline constexpr double kDecodedFieldBytes = 2.5;

// Locating sites.

/// Up to this many edge pages are read with all their columns and kept, which saves reading them
/// again. More would hold too much memory until the scan reaches them.
inline constexpr size_t kMaxKeptPageCount = 4;
/// Of the pages of short regions, only the selected sites are kept.
inline constexpr size_t kMaxKeptShortPageCount = 32;
/// An eighth of a page.
inline constexpr uint64_t kMaxShortRegionSiteCount = 512;
/// Bounds the size of a request.
inline constexpr uint32_t kMaxSearchedRegionCount = 1 << 16;
/// Regions that start within about this many positions are likely to need the same page.
inline constexpr int64_t kRepetitionWindowSize = 1 << 16;
inline constexpr uint64_t kEstimatedSiteBytes = 32;
/// Decoding a result of this size takes less than the trip through a busy pool.
inline constexpr size_t kMaxInlineResultBytes = 2 << 10;

// Site pages.

/// Scans of at least this many sites of a batch, which is more than any gene has, all read the same
/// copy of a site chunk.
inline constexpr uint64_t kMinFixedCopySiteCount = 128 << 10;
/// Copying this many sites of a cached page, or keeping all of it, takes less than the trip through
/// a busy pool.
inline constexpr uint32_t kMaxInlineSiteCount = 1024;
/// A task takes pages until it decodes about this many sites, since each costs two thread switches.
inline constexpr uint32_t kPageTaskSiteCount = 4096;
/// In those sites: the fixed cost of a page, and how many sites of only kSiteCore count as one.
inline constexpr uint32_t kPageCostSiteCount = 256;
inline constexpr uint32_t kCoreSitesPerSite = 16;
/// The sites of a page with larger cells differ too much in size to be cut by their mean.
inline constexpr uint64_t kMaxDeferredCellBytes = 256;
/// A decoded site with about 10 INFO keys.
inline constexpr uint64_t kDecodedSiteBytes = 160;
/// A page of this decoded size is not decoded in parts, unless that size times the batch count
/// exceeds a twelfth of the memory limit. No part is limited to less than the second size.
inline constexpr uint64_t kMinPagePartBytes = 1 << 20;
inline constexpr uint64_t kSmallestPagePartBytes = 64 << 10;
/// Compressed pages of a batch that total this size are never requested separately.
inline constexpr uint64_t kMinSiteReadBytes = 512 << 10;
/// The leading pages of a batch that may have a part decoded.
inline constexpr size_t kMaxLargePageCount = 8;
/// A node selects the sites if at most 1 in this many is selected.
inline constexpr uint64_t kMinFilterFactor = 2;
/// A few milliseconds of a node's time.
inline constexpr size_t kMaxTaskPageCount = 32;

// The search for carriers.

/// More samples have a carrier at too many sites.
inline constexpr size_t kMaxCarrierSampleCount = 8;
/// Fewer sites take less time than another round trip.
inline constexpr uint32_t kMinCarrierSearchSiteCount = 16 << 10;
/// About a millisecond of a node's time per sample.
inline constexpr uint32_t kCarrierTaskSiteCount = 512 << 10;
inline constexpr uint32_t kEstimatedSitesPerCarrier = 16;

// Blocks and memory.

/// Decoded bytes that stay in a core's L2 cache until they are processed.
inline constexpr uint64_t kTargetBlockBytes = 1 << 20;
/// A block has a fixed cost per batch.
inline constexpr uint64_t kMinBatchBlockBytes = 64 << 10;
/// Prefetch per disk, and per tile when there are more tiles than disks.
inline constexpr uint64_t kPrefetchBytesPerSource = 4 << 20;
/// About what a thread decodes in 100 ms.
inline constexpr uint64_t kPrefetchBytesPerThread = 24 << 20;
/// With a larger stage, less of the limit is needed for what the allocators retain, and the
/// prefetch gets the excess twice.
inline constexpr uint64_t kFullStageBytes = 256 << 20;
/// Sample-major units of a batch that take less than this are never read in parts.
inline constexpr uint64_t kMinLimitedUnitBytes = 1 << 20;
inline constexpr size_t kMaxOpenGroupCount = 32;
/// A multiple of every codec unit.
inline constexpr uint32_t kPartSiteCount = 4096;

}  // namespace fidelis::tuning
