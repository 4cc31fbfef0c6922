#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

/// The memory of a query's input and plan, which no limit reduces.
namespace fidelis {

class Scan;

/// One term of a least limit, as a refusal names it.
struct MemoryTerm {
  uint64_t size_bytes = 0;
  uint64_t count = 0;
  std::string_view count_name;
  std::string_view plural_name;
};

/// These two include the std::string objects and their allocations.
uint64_t measure_string(std::string_view text);
uint64_t measure_strings(std::span<const std::string> texts);

/// Returns the peak of each part that grows with the lists of the request or with the batches.
std::vector<MemoryTerm> measure_plan(const Scan& scan);

}  // namespace fidelis
