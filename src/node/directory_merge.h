#pragma once

#include "node/node_config.h"

namespace fidelis {

/// Moves the chunks of `hidden_directory`, in which the node ran last, to `config.data_directory`,
/// and adds its records, fence, tombstones and revocations there. The node must be stopped.
/// Durable, and repeatable after an error. Errors: kFailedPrecondition, before any move, when the
/// target is not this node's directory, is an outdated copy, or is any copy
/// of intact chunks; kCorruption when neither of a chunk's two files can replace the other; those
/// of DataDirectory::open_directory() for either.
Status merge_hidden_directory(const std::filesystem::path& hidden_directory,
                              const NodeConfig& config);

}  // namespace fidelis
