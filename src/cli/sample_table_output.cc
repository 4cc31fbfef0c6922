#include "cli/sample_table_output.h"

#include "cli/standard_streams.h"
#include "query/output/samples/sample_counts.h"
#include "query/selection/shard_selection.h"

namespace fidelis {

Status write_sample_table(const TableArguments& arguments, const SampleSumTable& table,
                          std::string_view header, const SampleRowFormatter& append_row,
                          TextOutput& output) {
  constexpr size_t kWriteSizeBytes = 1 << 20;
  std::string text = arguments.omits_header ? "" : format_shard_header(table.shard).append(header);
  for (size_t index = 0; index < table.get_sample_count(); ++index) {
    append_row(index, text);
    if (text.size() < kWriteSizeBytes) continue;
    FIDELIS_TRY(output.write_text(text));
    text.clear();
  }
  FIDELIS_TRY(output.write_text(text));
  FIDELIS_TRY(output.finish_output());
  if (table.stats.has_undeclared_cells)
    print_diagnostic("fidelis: warning: {}\n", kUndeclaredSampleWarning);
  return {};
}

}  // namespace fidelis
