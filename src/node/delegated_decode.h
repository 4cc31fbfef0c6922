#pragma once

#include <memory>
#include <vector>

#include "executor/parity_read.h"

namespace fidelis {

/// Has another node decode ranges of a lost primary from parity, so that this node receives only
/// the result and not 18 times as much. If that node fails or is slow, it decodes them here too,
/// and takes the first result. Destroying it cancels it.
class DelegatedDecode : public TimedRead, public std::enable_shared_from_this<DelegatedDecode> {
 public:
  /// `callback` runs as a later event. Errors: those of ParityRead.
  static std::shared_ptr<DelegatedDecode> start_decode(FetchContext& context,
                                                       std::shared_ptr<const LocatedStripe> record,
                                                       uint32_t slot_index, uint32_t node_id,
                                                       std::vector<ByteRange> ranges,
                                                       FragmentsCallback callback);

  DelegatedDecode(FetchContext& context, std::shared_ptr<const LocatedStripe> record,
                  uint32_t slot_index, std::vector<ByteRange> ranges, FragmentsCallback callback);

  bool check_progress(TimePoint now) override;

 private:
  void start_local_decode();
  void finish_delegated_read(Result<ChunkFragments> fragments);
  void finish_decode(Result<ChunkFragments> fragments);

  FetchContext& context_;
  const std::shared_ptr<const LocatedStripe> record_;
  const uint32_t slot_index_;
  const std::vector<ByteRange> ranges_;
  const FragmentsCallback callback_;
  std::shared_ptr<RangeRead> delegated_read_;
  std::shared_ptr<ParityRead> local_read_;
};

}  // namespace fidelis
