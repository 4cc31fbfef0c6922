#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/result.h"
#include "matrix/field_cells.h"
#include "matrix/scratch_arena.h"

namespace fidelis {

struct RequestedAllele {
  uint32_t site_index = 0;
  /// REF is 0.
  uint32_t allele_index = 0;
  /// Its first element in FetchedCalls::calls.
  uint32_t call_offset = 0;
  /// These two repeat the row and its record, which are far apart for the alleles of one frame.
  uint16_t allele_count = 0;
  bool has_same_bases = true;

  auto operator<=>(const RequestedAllele&) const = default;
};

/// The ascending alleles that one fetch decodes from one CallRequest.
using CallFrame = std::vector<RequestedAllele>;

/// Owns the calls of one frame from one source.
struct CallStorage {
  Buffer joined_cells;
  ScratchArena arena;
  std::vector<FieldCells> columns;
};

/// Takes the carriers of an allele that has some, as ascending indexes into
/// ScanBatch::sample_names, and their cells of the FetchedFields. A CallStorage owns both.
using CarrierSink =
    std::function<Status(const RequestedAllele&, std::span<const uint32_t> sample_indexes,
                         std::span<const FieldCells> fields)>;

}  // namespace fidelis
