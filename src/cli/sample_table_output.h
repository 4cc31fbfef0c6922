#pragma once

#include <functional>
#include <string>

#include "cli/table_arguments.h"
#include "formats/text_output.h"
#include "query/output/samples/sample_sum_scan.h"

namespace fidelis {

using SampleRowFormatter = std::function<void(size_t sample_index, std::string& text)>;

/// Writes and finishes the output of `count --per-sample` or `score`, and prints its warnings.
Status write_sample_table(const TableArguments& arguments, const SampleSumTable& table,
                          std::string_view header, const SampleRowFormatter& append_row,
                          TextOutput& output);

}  // namespace fidelis
