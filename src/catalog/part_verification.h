#pragma once

#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "base/result.h"
#include "catalog/history_merge.h"
#include "catalog/stripe_recovery.h"

namespace fidelis {

/// Returns the payload of a slot's primary, verified against its digest in `stripe`.
using PrimaryLoader =
    std::function<Result<Buffer>(const proto::Stripe& stripe, uint32_t slot_index)>;

/// Replaces each ambiguous stripe of a finished part of `record` by the content that is proven to
/// be the part's: the one that an erasure of the batch has rewritten, or the one with which the
/// decoded part has its `file_digests`. Any other stays ambiguous. It loads chunks only for a part
/// with an ambiguous stripe.
/// Errors: the retryable ones of `load_primary`.
Status resolve_ambiguous_stripes(const MergedHistory& history, const proto::BatchRecord& record,
                                 const PrimaryLoader& load_primary, StripeRecords& stripes);

}  // namespace fidelis
