#pragma once

#include <span>
#include <string>

#include "formats/vcf/output_buffer.h"
#include "formats/vcf/value_text.h"
#include "query/output/calls/carrier_names.h"

/// The output of `fidelis calls` (docs/reference/calls.md).
namespace fidelis {

std::string format_calls_header(std::span<const CallColumn> columns);
OutputBuffer format_calls(std::span<const CallColumn> columns, std::span<const CallRun> runs,
                          CarrierNames& carrier_names);
std::string format_calls_stats_json(const CallScanStats& stats);

/// Writes a tab and the VCF text of one cell, and returns the end. `output` has
/// get_max_text_size() bytes, and kMaxNumberTextBytes more.
uint8_t* write_call_cell(const ValueTextWriter& writer, const CallColumn& column,
                         const TypedValue& cell, bool has_phase_prefixes, uint8_t* output);

}  // namespace fidelis
