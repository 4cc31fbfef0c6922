#include "query/output/calls/call_format.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <utility>

#include "formats/vcf/genotype_phase.h"
#include "query/output/count/count_format.h"

namespace fidelis {
namespace {

/// As copy_bytes(), which calls memcpy for a name as long as a hexadecimal SHA-256.
uint8_t* copy_name(std::string_view name, uint8_t* output) {
  constexpr size_t kHalfBytes = 32;
  if (name.size() <= kHalfBytes || name.size() > 2 * kHalfBytes)
    return copy_bytes(view_as_bytes(name), output);
  std::memcpy(output, name.data(), kHalfBytes);
  std::memcpy(output + name.size() - kHalfBytes, name.end() - kHalfBytes, kHalfBytes);
  return output + name.size();
}

/// Returns, by the two bytes of a diploid GT, a tab and its text; or 0, for other calls.
const TextWord* get_genotype_words() {
  // Only the pages that are written take memory.
  static std::array<TextWord, 1 << 16> words;
  static const TextWord* const filled_words = [] {
    for (uint8_t first = 0; first <= kMaxOneDigitCode; first += 2) {
      for (uint8_t second = 0; second <= kMaxOneDigitCode; ++second)
        words[first | (second << 8)] = make_text_word(get_diploid_text(first, second), 4);
    }
    return words.data();
  }();
  return filled_words;
}

/// Writes the usual cells of a record with one table lookup per value, and no branch on their
/// shapes or contents.
class CellTextProgram {
 public:
  /// Returns false if a column has no table.
  bool compile_columns(std::span<const CallColumn> columns, std::span<const FieldCells> cells) {
    static constexpr TextWord kAbsentWord = make_text_word('\t' | ('.' << 8), 2);
    static constexpr std::array<uint8_t, 2> kAbsentValue{};
    steps_.clear();
    for (size_t column = 0; column < columns.size(); ++column) {
      const auto [shape, data] = cells[column];
      const size_t cell_size = shape.get_cell_size();
      if (cell_size == 0) {
        steps_.push_back({kAbsentValue.data(), 0, &kAbsentWord});
      } else if (columns[column].is_genotype) {
        if (shape != kDiploidShape) return false;
        steps_.push_back({data, cell_size, genotype_words_, UINT16_MAX});
      } else if (has_integer_words(shape)) {
        const bool is_int8 = shape.type == ValueType::kInt8;
        for (size_t offset = 0; offset < cell_size; offset += is_int8 ? 1 : 2) {
          steps_.push_back({data + offset, cell_size, is_int8 ? int8_words_ : int16_words_,
                            is_int8 ? uint32_t{UINT8_MAX} : UINT16_MAX,
                            offset == 0 ? uint32_t{',' ^ '\t'} : 0});
        }
      } else {
        return false;
      }
    }
    return true;
  }

  /// Returns the end of the text, or nullptr if a value has no word, as the end of a vector.
  uint8_t* write_cells(size_t call_index, uint8_t* output) const {
    TextWord min_word = UINT64_MAX;
#pragma clang loop unroll(disable) vectorize(disable)
    for (const Step& step : std::span(steps_)) {
      const TextWord word =
          step.words[load_unaligned<uint16_t>(step.values + (call_index * step.stride)) &
                     step.value_mask];
      min_word = std::min(min_word, word);
      store_unaligned(output, word ^ step.separator_mask);
      output += get_text_size(word);
    }
    return min_word == 0 ? nullptr : output;
  }

 private:
  struct Step {
    const uint8_t* values;
    size_t stride;
    const TextWord* words;
    uint32_t value_mask = 0;
    /// Turns the comma of a word into a tab.
    uint32_t separator_mask = 0;
  };

  const TextWord* genotype_words_ = get_genotype_words();
  const TextWord* int8_words_ = get_integer_words<uint8_t>();
  const TextWord* int16_words_ = get_integer_words<uint16_t>();
  std::vector<Step> steps_;
};

/// Consecutive runs are of different batches, whose cells are far apart.
void prefetch_cells(std::span<const CallRun> runs) {
  constexpr size_t kRunDistance = 3;
  constexpr size_t kMaxSizeBytes = 256;
  if (runs.size() <= 2 * kRunDistance) return;
  const std::span<const FieldCells> later_columns = runs[2 * kRunDistance].calls->columns;
  __builtin_prefetch(later_columns.data());
  __builtin_prefetch(later_columns.data() + later_columns.size());
  const auto& [calls, first_index, end_index] = runs[kRunDistance];
  for (const FieldCells& cells : calls->columns) {
    const size_t size_bytes = std::min(kMaxSizeBytes, cells.get_cells(end_index).data.size());
    for (size_t offset = 0; offset < size_bytes; offset += 64)
      __builtin_prefetch(cells.data + offset);
  }
}

uint8_t* write_call_cells(std::span<const CallColumn> columns, const BatchCalls& calls,
                          size_t call_index, uint8_t* output) {
  static const ValueTextWriter writer;
  for (size_t column = 0; column < columns.size(); ++column) {
    [[clang::always_inline]] output =
        write_call_cell(writer, columns[column], calls.columns[column].get_cell(call_index),
                        calls.has_phase_prefixes, output);
  }
  return output;
}

}  // namespace

uint8_t* write_call_cell(const ValueTextWriter& writer, const CallColumn& column,
                         const TypedValue& cell, bool has_phase_prefixes, uint8_t* output) {
  if (cell.data.empty() || (cell.shape.type == ValueType::kChar && cell.data[0] == 0)) {
    return copy_bytes(view_as_bytes("\t."), output);
  }
  if (!column.is_genotype) return writer.write_vector(output, '\t', cell.shape, cell.data.data());
  if (!has_phase_prefixes || (cell.data[0] & 1) == 0) {
    return write_genotype(output, '\t', cell.shape, cell.data.data());
  }
  *output = '\t';
  return write_genotype(output + 1, get_implicit_phase(cell) ? '/' : '|', cell.shape,
                        cell.data.data());
}

std::string format_calls_header(std::span<const CallColumn> columns) {
  std::string text = "#CHROM\tPOS\tREF\tALT\tSAMPLE";
  for (const CallColumn& column : columns) text += '\t' + column.name;
  return text + '\n';
}

OutputBuffer format_calls(std::span<const CallColumn> columns, std::span<const CallRun> runs,
                          CarrierNames& carrier_names) {
  OutputBuffer output;
  // Saves the copies of a growing buffer.
  output.reserve_bytes(2 * kCallBlockBytes);
  CellTextProgram program;
  const AlleleCount* prefix_row = nullptr;
  fmt::memory_buffer prefix;
  const std::vector<std::string_view> names = carrier_names.list_names(runs);
  auto next_name = names.begin();
  for (size_t run_index = 0; run_index < runs.size(); ++run_index) {
    prefetch_cells(runs.subspan(run_index));
    const auto& [calls, first_index, end_index] = runs[run_index];
    if (std::exchange(prefix_row, calls->row) != calls->row) {
      const NormalizedAllele& allele = calls->row->allele;
      prefix.clear();
      fmt::format_to(fmt::appender(prefix), FMT_COMPILE("{}\t{}\t{}\t{}\t"), calls->row->contig,
                     allele.position + 1, allele.reference, allele.alternate);
    }
    const ByteSpan prefix_bytes = view_as_bytes(std::string_view(prefix.data(), prefix.size()));
    size_t max_size_bytes = prefix.size() + kMaxNumberTextBytes + 1;
    for (const FieldCells& cells : calls->columns) max_size_bytes += get_max_text_size(cells.shape);
    const bool has_program = program.compile_columns(columns, calls->columns);
    for (size_t index = first_index, end = end_index; index < end; ++index) {
      const std::string_view later_name = next_name[CarrierNames::kPaddingCount];
      __builtin_prefetch(later_name.begin());
      __builtin_prefetch(later_name.end() - (later_name.empty() ? 0 : 1));
      const std::string_view name = *next_name++;
      uint8_t* const start = output.reserve_bytes(max_size_bytes + name.size());
      uint8_t* const cells = copy_name(name, copy_bytes(prefix_bytes, start));
      uint8_t* line_end = has_program ? program.write_cells(index, cells) : nullptr;
      if (line_end == nullptr) line_end = write_call_cells(columns, *calls, index, cells);
      *line_end = '\n';
      output.commit_bytes(line_end + 1);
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
  const uint64_t call_bytes = reads.task_result_bytes + reads.bytes_read.sparse;
  add_value("total_bytes", reads.bytes_read.get_total());
  add_value("fallback_bytes", reads.bytes_read.get_total() - call_bytes);
  add_value("tile_request_count", reads.node_task_count);
  add_value("fallback_tile_count", stats.tasks.fallback_task_count);
  add_value("call_count", stats.call_count);
  add_value("call_bytes", call_bytes);
  return object.dump(2) + "\n";
}

}  // namespace fidelis
