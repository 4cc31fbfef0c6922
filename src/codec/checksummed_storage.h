#pragma once

#include "codec/byte_source.h"

namespace fidelis {

/// Returns a storage whose sources fail with kCorruption where `storage` returns other bytes than
/// it was given. It keeps 4 bytes in memory for each 4 KiB.
ByteStorage make_checksummed_storage(ByteStorage storage);

}  // namespace fidelis
