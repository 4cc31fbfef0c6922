#pragma once

#include "catalog/catalog_snapshot.h"

/// The bounds of the spans of a batch with FORMAT/LEN after a withdrawal
/// (docs/internals/format/manifest.md); no I/O.
namespace fidelis {

/// Gives the stored `manifest` of `record` the bounds that plans and clients use. Returns whether
/// the stored ones do not apply: they are then those that are measured, or else unlimited.
bool apply_block_ends(const CatalogSnapshot& snapshot, const proto::BatchRecord& record,
                      proto::Manifest& manifest);

/// Whether etcd holds bounds of `batch` that may depend on a withdrawn sample.
bool has_outdated_block_ends(const CatalogSnapshot& snapshot, const Batch& batch);

/// Whether the site chunks of `batch` are erased, and its bounds are still unlimited.
bool needs_block_ends(const CatalogSnapshot& snapshot, const Batch& batch);

/// `groups` are those of the manifest of `record`, with the exact ends.
proto::BlockEnds make_block_ends(const proto::BatchRecord& record,
                                 google::protobuf::RepeatedPtrField<proto::SiteGroup> groups);

}  // namespace fidelis
