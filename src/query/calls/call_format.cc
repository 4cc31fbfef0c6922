#include "query/calls/call_format.h"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "formats/vcf/genotype_phase.h"
#include "query/count/count_format.h"

namespace fidelis {
namespace {

/// Returns the name of each call, in `text`. With 500,000 samples a name takes two cache misses,
/// which only loops as short as these overlap.
std::vector<std::string_view> copy_carrier_names(std::span<const CallRun> runs, Bytes& text) {
  std::vector<std::string_view> names;
  size_t size_bytes = 0;
  for (const auto& [calls, first_index, end_index] : runs) {
    for (uint32_t index = first_index; index < end_index; ++index)
      size_bytes +=
          names.emplace_back(calls->batch->sample_names[calls->sample_indexes[index]]).size();
  }
  text.resize(size_bytes);
  uint8_t* end = text.data();
  for (std::string_view& name : names) {
    uint8_t* const start = std::exchange(end, copy_bytes(view_as_bytes(name), end));
    name = view_as_text(ByteSpan(start, end));
  }
  return names;
}

}  // namespace

uint8_t* write_call_cell(const ValueTextWriter& writer, const CallColumn& column,
                         const TypedValue& cell, uint8_t* output) {
  if (cell.data.empty() || (cell.shape.type == ValueType::kChar && cell.data[0] == 0)) {
    return copy_bytes(view_as_bytes("\t."), output);
  }
  if (!column.is_genotype) return writer.write_vector(output, '\t', cell.shape, cell.data.data());
  if ((cell.data[0] & 1) == 0) return write_genotype(output, '\t', cell.shape, cell.data.data());
  *output = '\t';
  return write_genotype(output + 1, get_implicit_phase(cell) ? '/' : '|', cell.shape,
                        cell.data.data());
}

std::string format_calls_header(std::span<const CallColumn> columns) {
  std::string text = "#CHROM\tPOS\tREF\tALT\tSAMPLE";
  for (const CallColumn& column : columns) text += '\t' + column.name;
  return text + '\n';
}

OutputBuffer format_calls(std::span<const CallColumn> columns, std::span<const CallRun> runs) {
  OutputBuffer output;
  // Saves the copies of a growing buffer.
  output.reserve_bytes(2 * kCallBlockBytes);
  const ValueTextWriter writer;
  fmt::memory_buffer prefix;
  Bytes name_text;
  const std::vector<std::string_view> names = copy_carrier_names(runs, name_text);
  auto next_name = names.begin();
  for (const auto& [calls, first_index, end_index] : runs) {
    const NormalizedAllele& allele = calls->row->allele;
    prefix.clear();
    fmt::format_to(fmt::appender(prefix), FMT_COMPILE("{}\t{}\t{}\t{}\t"), calls->row->contig,
                   allele.position + 1, allele.reference, allele.alternate);
    size_t max_size_bytes = prefix.size() + kMaxNumberTextBytes + 1;
    for (const FieldCells& cells : calls->columns) max_size_bytes += get_max_text_size(cells.shape);
    for (uint32_t index = first_index; index < end_index; ++index) {
      const std::string_view name = *next_name++;
      uint8_t* end = output.reserve_bytes(max_size_bytes + name.size());
      end = copy_bytes(view_as_bytes(std::string_view(prefix.data(), prefix.size())), end);
      end = copy_bytes(view_as_bytes(name), end);
      for (size_t column = 0; column < columns.size(); ++column) {
        [[clang::always_inline]] end =
            write_call_cell(writer, columns[column], calls->columns[column].get_cell(index), end);
      }
      *end = '\n';
      output.commit_bytes(end + 1);
    }
  }
  return output;
}

std::string format_calls_stats_json(const CallScanStats& stats) {
  auto object = nlohmann::ordered_json::parse(format_count_stats_json(stats.counts));
  const auto add_value = [&](const char* key, uint64_t value) {
    object[key] = object.value(key, uint64_t{0}) + value;
  };
  const ScanStats& reads = stats.tasks.reads;
  add_value("total_bytes", reads.bytes_read.get_total());
  add_value("fallback_bytes", reads.bytes_read.get_total() - reads.task_result_bytes);
  add_value("tile_request_count", reads.node_task_count);
  add_value("fallback_tile_count", stats.tasks.fallback_task_count);
  add_value("call_count", stats.call_count);
  add_value("call_bytes", reads.task_result_bytes);
  return object.dump(2) + "\n";
}

}  // namespace fidelis
