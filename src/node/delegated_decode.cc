#include "node/delegated_decode.h"

#include "executor/tuning.h"

namespace fidelis {

std::shared_ptr<DelegatedDecode> DelegatedDecode::start_decode(
    FetchContext& context, std::shared_ptr<const LocatedStripe> record, uint32_t slot_index,
    uint32_t node_id, std::vector<ByteRange> ranges, FragmentsCallback callback) {
  const proto::Stripe& stripe = record->stripe;
  const ChunkLocation location{make_chunk_key(stripe, slot_index, false),
                               get_chunk_kind(stripe.slots(static_cast<int>(slot_index)), false),
                               node_id,
                               {proto::RECONSTRUCTION_LOCAL_PARITY}};
  auto decode = std::make_shared<DelegatedDecode>(context, std::move(record), slot_index,
                                                  std::move(ranges), std::move(callback));
  if (!context.fetcher.is_node_healthy(node_id)) {
    decode->start_local_decode();
    return decode;
  }
  decode->delegated_read_ = context.fetcher.start_read(
      location, decode->ranges_, bind_weakly(*decode, &DelegatedDecode::finish_delegated_read));
  context.watch_read(decode);
  return decode;
}

DelegatedDecode::DelegatedDecode(FetchContext& context, std::shared_ptr<const LocatedStripe> record,
                                 uint32_t slot_index, std::vector<ByteRange> ranges,
                                 FragmentsCallback callback)
    : context_(context),
      record_(std::move(record)),
      slot_index_(slot_index),
      ranges_(std::move(ranges)),
      callback_(std::move(callback)) {}

bool DelegatedDecode::check_progress(TimePoint now) {
  if (!delegated_read_ || local_read_) return false;
  const RankedSource parity{
      .source = Source::kParity,
      .page_bytes = static_cast<double>(sum_range_sizes(ranges_)),
      .range_count = static_cast<double>(ranges_.size()),
      .chunk_count = count_parity_sources(get_data_slot_count(record_->stripe))};
  const ReadCost cost = estimate_read_cost(parity, 1, context_.fetcher.get_source_load(0));
  if (delegated_read_->is_stalled() ||
      context_.estimate_hedge_gain(delegated_read_->get_age(now), cost) > tuning::kMinSwitchGain) {
    start_local_decode();
  }
  return true;
}

void DelegatedDecode::start_local_decode() {
  if (local_read_) return;
  local_read_ = ParityRead::start_read(context_, record_, slot_index_, ranges_,
                                       bind_weakly(*this, &DelegatedDecode::finish_decode));
}

void DelegatedDecode::finish_delegated_read(Result<ChunkFragments> fragments) {
  delegated_read_.reset();
  fragments ? finish_decode(std::move(fragments)) : start_local_decode();
}

void DelegatedDecode::finish_decode(Result<ChunkFragments> fragments) {
  delegated_read_.reset();
  local_read_.reset();
  callback_(std::move(fragments));
}

}  // namespace fidelis
