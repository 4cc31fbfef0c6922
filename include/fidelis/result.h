#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>

#include "fidelis/check.h"

namespace fidelis {

/// The values are part of the wire format.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kNotFound = 2,
  kAlreadyExists = 3,
  /// The state refuses the request, and a retry of the same request will be refused too.
  kFailedPrecondition = 4,
  /// A compare-and-swap lost; read the state again and retry.
  kConflict = 5,
  kPermissionDenied = 6,
  kCorruption = 7,
  kIoError = 8,
  kResourceExhausted = 9,
  kUnavailable = 10,
  kTimeout = 11,
  kCancelled = 12,
  kUnsupported = 13,
  kInternal = 14,
  /// The server is live, but its queue is too long. It has not started the request.
  kBusy = 15,
  /// An allocation failed, or a result would not fit in memory.
  kOutOfMemory = 16,
};

struct Error {
  ErrorCode code;
  std::string message;

  /// Whether the same request may succeed later or on another server.
  bool is_retryable() const {
    return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout ||
           code == ErrorCode::kBusy;
  }
  /// Returns a copy whose message is "`context`: message".
  Error add_context(std::string_view context) const {
    return {code, std::string(context) + ": " + message};
  }
};

/// A value or an error. Accessing the absent alternative aborts.
template <typename T>
class [[nodiscard]] Result {
 public:
  template <typename U = T>
    requires(std::is_convertible_v<U &&, T> && !std::is_same_v<std::decay_t<U>, Error> &&
             !std::is_same_v<std::decay_t<U>, Result>)
  Result(U&& value) : state_(std::in_place_index<0>, std::forward<U>(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  bool is_ok() const { return state_.index() == 0; }
  explicit operator bool() const { return is_ok(); }
  bool has_code(ErrorCode code) const { return !is_ok() && get_error().code == code; }

  const Error& get_error() const {
    FIDELIS_CHECK(!is_ok());
    return *std::get_if<1>(&state_);
  }
  T* operator->() {
    FIDELIS_CHECK(is_ok());
    return std::get_if<0>(&state_);
  }
  const T* operator->() const {
    FIDELIS_CHECK(is_ok());
    return std::get_if<0>(&state_);
  }
  T& operator*() & { return *operator->(); }
  const T& operator*() const& { return *operator->(); }
  T take_value() { return std::move(*operator->()); }

 private:
  std::variant<T, Error> state_;
};

template <>
class [[nodiscard]] Result<void> {
 public:
  Result() = default;
  Result(Error error) : error_(std::move(error)) {}

  bool is_ok() const { return !error_; }
  explicit operator bool() const { return is_ok(); }
  bool has_code(ErrorCode code) const { return error_ && error_->code == code; }

  const Error& get_error() const {
    FIDELIS_CHECK(!is_ok());
    return *error_;
  }
  void take_value() const { FIDELIS_CHECK(is_ok()); }

 private:
  std::optional<Error> error_;
};

/// Success is `return {};`.
using Status = Result<void>;

}  // namespace fidelis

/// Evaluates to the value of a Result, moved out of it, or returns its error from the enclosing
/// function: `auto text = FIDELIS_TRY(read_file(path));`.
#define FIDELIS_TRY(...)                                   \
  ({                                                       \
    auto&& fidelis_result = (__VA_ARGS__);                 \
    if (!fidelis_result.is_ok()) [[unlikely]]              \
      return ::fidelis::Error(fidelis_result.get_error()); \
    fidelis_result.take_value();                           \
  })
