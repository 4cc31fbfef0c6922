#pragma once

#include <string>

#include "query/output/count/allele_count.h"

/// The output of `fidelis count` (docs/reference/count.md).
namespace fidelis {

std::string format_count_header(bool lists_carriers, bool has_groups);
void append_count_row(const AlleleCount& count, bool lists_carriers, std::string& text);
std::string format_count_stats_json(const CountStats& stats);

}  // namespace fidelis
