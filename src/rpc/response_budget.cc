#include "rpc/response_budget.h"

namespace fidelis {
namespace {

constexpr uint64_t kCapacityBytes = 512 << 20;
constexpr uint64_t kUserShareBytes = 4 << 20;
/// The limit on a connection's open calls bounds smaller responses.
constexpr uint64_t kMinChargedBytes = 16 << 10;
constexpr Duration kReclaimInterval = 1s;

}  // namespace

class ResponseBudget::Reservation {
 public:
  Reservation(std::string user_name, uint64_t size_bytes, Buffer buffer)
      : user_name_(std::move(user_name)), size_bytes_(size_bytes), buffer_(std::move(buffer)) {}

  ~Reservation() {
    if (!budget_) return;
    ResponseBudget& budget = *budget_;
    const MutexLock lock(budget.mutex_);
    budget.used_bytes_ -= size_bytes_;
    const auto user = budget.user_bytes_.find(user_name_);
    user->second -= size_bytes_;
    if (user->second == 0) budget.user_bytes_.erase(user);
  }

  bool try_reserve_bytes(ResponseBudget& budget) FIDELIS_REQUIRES(budget.mutex_) {
    uint64_t& user_bytes = budget.user_bytes_[user_name_];
    if (budget.used_bytes_ + size_bytes_ > kCapacityBytes && user_bytes >= kUserShareBytes)
      return false;
    user_bytes += size_bytes_;
    budget.used_bytes_ += size_bytes_;
    budget_ = budget.shared_from_this();
    return true;
  }

 private:
  const std::string user_name_;
  const uint64_t size_bytes_;
  const Buffer buffer_;
  std::shared_ptr<ResponseBudget> budget_;
};

Status ResponseBudget::reserve_frame(const std::string& user_name, EncodedFrame& frame) {
  uint64_t size_bytes = 0;
  for (const Buffer& part : frame) size_bytes += part.size();
  if (size_bytes < kMinChargedBytes) return {};
  while (frame.back().empty()) frame.pop_back();
  Buffer& last_part = frame.back();
  const auto reservation = std::make_shared<Reservation>(user_name, size_bytes, last_part);

  const MutexLock lock(mutex_);
  if (reservation->try_reserve_bytes(*this)) {
    last_part = Buffer(std::shared_ptr<uint8_t>(reservation, last_part.data()), last_part.size());
    return {};
  }
  return make_error(ErrorCode::kBusy, "unsent responses hold the memory for size_bytes={}",
                    size_bytes);
}

void ResponseBudget::request_memory() {
  MutexLock lock(mutex_);
  if (Clock::now() < next_reclaim_time_) return;
  next_reclaim_time_ = Clock::now() + kReclaimInterval;
  lock.unlock();
  reclaim_memory_();
}

}  // namespace fidelis
