#pragma once

#include "codec/entropy/bit_matrix.h"
#include "codec/entropy/bit_stream.h"

/// Codes for the set bits of sparse rows, which cost time in proportion to those bits. Lanes are
/// numbered by row, then sample, and there are fewer than 2^kMaxBitLaneShift. Writing needs padding
/// bits of 0; reading sets bits in rows of zeros.
namespace fidelis::codec {

constexpr unsigned kMaxBitLaneShift = 28;

/// One position list for all samples, which vector code decodes.
void write_bit_list(const BitRows& rows, BitWriter& writer);
void read_bit_list(BitReader& reader, const BitRows& rows);

/// Returns the `parameter` of write_bit_runs(), which is 0 if no bit is set.
uint32_t choose_run_parameter(const BitRows& rows);

/// One run-length code for each unit of `unit_sample_count` samples. It needs no count, which would
/// be a tenth of one sample's GT.
void write_bit_runs(const BitRows& rows, uint32_t parameter, uint32_t unit_sample_count,
                    std::span<BitWriter> writers);
/// `parameter` is untrusted.
void read_bit_runs(std::span<BitReader> readers, uint32_t parameter, uint32_t unit_sample_count,
                   const BitRows& rows);

}  // namespace fidelis::codec
