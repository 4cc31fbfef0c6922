// Regression tests for L69, W128, W129, W130, W132 and D80. After an ordinary change, a generated
// table gives the result of the clean one, or an error.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "base/random.h"
#include "formats/tables/gene_table.h"
#include "formats/tables/region_table.h"
#include "formats/tables/sample_table.h"
#include "formats/tables/variant_table.h"

namespace fidelis {
namespace {

using Random = std::mt19937;
/// What a table states, in any order.
using Values = std::multiset<std::string>;

constexpr int kTableCount = 60;

size_t draw_index(Random& random, size_t count) { return random() % count; }

struct Column {
  std::string name;
  /// "{}" is a number that differs between the rows.
  std::string cell_format;
  bool is_used = true;
};

const Column kContig{"chrom", "chr1"};
const Column kPosition{"pos", "{}000"};
const Column kStart{"start", "{}000"};
const Column kEnd{"end", "{}900"};
const Column kSample{"sample_id", "P{}"};
/// Their cells would be valid in a used column.
const Column kUnusedColumns[] = {{"eaf", "0.{}", false},     {"depth", "{}500", false},
                                 {"proxy", "AX-9{}", false}, {"twin", "P9{}", false},
                                 {"Label", "B{}", false},    {"ancestral", "T", false}};

Result<Values> read_regions(const std::filesystem::path& path) {
  Values values;
  FIDELIS_TRY(visit_regions_file(path, RegionsFormat::kDetected, [&](const proto::Interval& range) {
    values.insert(range.SerializeAsString());
  }));
  return values;
}

Result<Values> read_genes(const std::filesystem::path& path) {
  Values values;
  const GeneTable table = FIDELIS_TRY(read_gene_file(path));
  for (const proto::Gene& gene : table.request.genes()) values.insert(gene.SerializeAsString());
  return values;
}

/// The store has the samples P10 to P49.
template <SampleColumns kColumns>
Result<Values> read_samples(const std::filesystem::path& path) {
  const auto is_stored = [](const std::string& name) {
    return name.size() == 3 && name >= "P10" && name < "P50";
  };
  const SampleList table = FIDELIS_TRY(read_sample_table(path, kColumns));
  if (std::ranges::any_of(table.ignored_names, is_stored))
    return make_error(ErrorCode::kInvalidArgument, "a stored name is ignored");
  Values values;
  for (size_t index = 0; index < table.names.size(); ++index) {
    values.insert(table.names[index] + (table.groups.empty() ? "" : " " + table.groups[index]) +
                  (table.pedigrees.empty() ? "" : " " + table.pedigrees[index].sex));
  }
  if (!std::ranges::all_of(table.names, is_stored))
    return make_error(ErrorCode::kNotFound, "a sample is unknown");
  return values;
}

template <bool kHasWeights>
Result<Values> read_variants(const std::filesystem::path& path) {
  VariantList list;
  std::vector<double> weights;
  FIDELIS_TRY(read_variant_file(path, kHasWeights ? &weights : nullptr, list));
  Values values;
  for (uint32_t index = 0; index < list.get_entry_count(); ++index)
    values.insert(
        fmt::format("{} {}", list.describe_entry(index), kHasWeights ? weights[index] : 0));
  return values;
}

struct TableKind {
  std::string name;
  std::vector<Column> columns;
  Result<Values> (*read_values)(const std::filesystem::path&);
};

const TableKind kKinds[] = {
    {"ranges", {kContig, kStart, kEnd}, read_regions},
    {"positions", {kContig, kPosition}, read_regions},
    {"genes", {kContig, kStart, kEnd, {"gene", "G{}"}}, read_genes},
    {"samples", {kSample}, read_samples<SampleColumns::kName>},
    {"withdrawals", {kSample}, read_samples<SampleColumns::kCertainName>},
    {"pedigrees", {kSample, {"sex", "2"}}, read_samples<SampleColumns::kNameAndPedigree>},
    {"groups", {kSample, {"group", "case"}}, read_samples<SampleColumns::kNameAndGroup>},
    {"ids", {{"rsid", "AX-{}"}}, read_variants<false>},
    {"alleles", {kContig, kPosition, {"ref", "A"}, {"alt", "G"}}, read_variants<false>},
    {"weights", {{"rsid", "AX-{}"}, {"A1", "G"}, {"beta", "0.{}5"}}, read_variants<true>},
    {"placed_weights", {kContig, kPosition, {"A1", "G"}, {"beta", "0.{}5"}}, read_variants<true>}};

struct Table {
  std::string format_text() const {
    std::string text = prefix;
    for (const TableCells& cells : lines)
      text += fmt::format("{}{}", fmt::join(cells, std::string(1, separator)), line_end);
    return text;
  }
  TableCells& draw_row(Random& random) { return lines[1 + draw_index(random, lines.size() - 1)]; }

  std::vector<Column> columns;
  /// From the header on.
  std::vector<TableCells> lines;
  char separator = '\t';
  std::string line_end = "\n";
  std::string prefix;
};

Table generate_table(const TableKind& kind, Random& random) {
  Table table{.columns = kind.columns, .separator = "\t,;"[draw_index(random, 3)]};
  std::ranges::sample(kUnusedColumns, std::back_inserter(table.columns),
                      static_cast<int>(1 + draw_index(random, 3)), random);
  if (draw_index(random, 3) != 0) std::ranges::shuffle(table.columns, random);
  table.lines.resize(2 + draw_index(random, 5));
  for (const Column& column : table.columns) {
    table.lines[0].push_back(column.name);
    for (size_t index = 1; index < table.lines.size(); ++index) {
      const bool is_empty = !column.is_used && draw_index(random, 3) == 0;
      table.lines[index].push_back(
          is_empty ? "" : fmt::format(fmt::runtime(column.cell_format), 10 + index));
    }
  }
  return table;
}

using Change = void (*)(Table&, Random&);

const std::map<std::string, Change> kUnambiguousChanges = {
    {"CRLF", [](Table& table, Random&) { table.line_end = "\r\n"; }},
    {"byte order mark", [](Table& table, Random&) { table.prefix = "\xef\xbb\xbf"; }},
    {"# before the header", [](Table& table, Random&) { table.prefix = "#"; }},
    {"title",
     [](Table& table, Random& random) {
       const char* titles[] = {"Table 2\n", "Hits of March 2026\n", "Regions of interest\n",
                               "Variant list\nSecond draft\n", "Sample groups\n\n"};
       table.prefix = titles[draw_index(random, std::size(titles))];
     }},
    {"quotes",
     [](Table& table, Random&) {
       for (TableCells& cells : table.lines) {
         for (std::string& cell : cells) cell = fmt::format("\"{}\"", cell);
       }
     }},
    {"empty last column",
     [](Table& table, Random&) {
       for (TableCells& cells : table.lines) cells.emplace_back();
     }},
    {"repeated header", [](Table& table, Random&) { table.lines.push_back(table.lines[0]); }},
    {"failed lookup in an unused first column", [](Table& table, Random& random) {
       const char* errors[] = {"#N/A", "#NV", "#N/D", "#SPILL!", "#¡VALOR!"};
       if (!table.columns[0].is_used)
         table.draw_row(random)[0] = errors[draw_index(random, std::size(errors))];
     }}};

const std::map<std::string, Change> kAmbiguousChanges = {
    {"header below some rows",
     [](Table& table, Random& random) { std::swap(table.lines[0], table.draw_row(random)); }},
    {"header with # below some rows",
     [](Table& table, Random& random) {
       table.lines[0][0].insert(0, "#");
       std::swap(table.lines[0], table.draw_row(random));
     }},
    {"empty cells removed",
     [](Table& table, Random&) {
       for (TableCells& cells : table.lines) std::erase(cells, "");
     }},
    {"trailing empty cells removed",
     [](Table& table, Random&) {
       for (TableCells& cells : table.lines) {
         while (cells.back().empty()) cells.pop_back();
       }
     }},
    {"separator after each row",
     [](Table& table, Random&) {
       for (TableCells& cells : std::span(table.lines).subspan(1)) cells.emplace_back();
     }},
    {"unquoted separator in an unused cell",
     [](Table& table, Random& random) {
       // A cell has a tab only by accident, so not in the only row.
       if (table.separator == '\t' && table.lines.size() == 2) return;
       const auto column = std::ranges::find(table.columns, false, &Column::is_used);
       std::string& cell = table.draw_row(random)[column - table.columns.begin()];
       cell = fmt::format("{0}{1}{0}", cell, table.separator);
     }},
    {"decimal commas and thousands separators",
     [](Table& table, Random&) {
       for (TableCells& cells : table.lines) {
         for (std::string& cell : cells) {
           std::ranges::replace(cell, '.', ',');
           if (cell.size() == 5 && cell.starts_with('1')) cell.insert(2, ",");
         }
       }
     }},
    {"# in an unused first column",
     [](Table& table, Random& random) {
       if (!table.columns[0].is_used) table.draw_row(random)[0] = "#2";
     }},
    {"spaces as separators", [](Table& table, Random&) { table.separator = ' '; }},
    {"NumPy's header", [](Table& table, Random&) {
       table.prefix = "# ";
       for (TableCells& cells : table.lines) std::ranges::replace(cells, "", "NA");
       table.separator = ' ';
     }}};

class GeneratedTables : public testing::TestWithParam<TableKind> {
 protected:
  ~GeneratedTables() override { std::filesystem::remove(path_); }

  Result<Values> read_table_values(const Table& table) const {
    std::ofstream(path_) << table.format_text();
    return GetParam().read_values(path_);
  }

  void check_changes(const std::map<std::string, Change>& changes, bool allows_error) const {
    for (const auto& [name, change_table] : changes) {
      for (int seed = 0; seed < kTableCount; ++seed) {
        Random random(seed);
        Table table = generate_table(GetParam(), random);
        const Result<Values> expected = read_table_values(table);
        ASSERT_TRUE(expected) << expected.get_error().message << '\n' << table.format_text();
        ASSERT_EQ(expected->size(), table.lines.size() - 1) << table.format_text();
        change_table(table, random);
        const Result<Values> actual = read_table_values(table);
        if (actual ? *actual == *expected : allows_error) continue;
        ADD_FAILURE() << name << ": " << (actual ? "another result" : actual.get_error().message)
                      << '\n'
                      << table.format_text();
        break;
      }
    }
  }

 private:
  const std::filesystem::path path_ =
      fmt::format("{}generated-{}.csv", testing::TempDir(), generate_random_id());
};

TEST_P(GeneratedTables, UnambiguousChangeKeepsTheResult) {
  check_changes(kUnambiguousChanges, /*allows_error=*/false);
}

TEST_P(GeneratedTables, OtherChangeKeepsTheResultOrIsRefused) {
  check_changes(kAmbiguousChanges, /*allows_error=*/true);
}

INSTANTIATE_TEST_SUITE_P(Kinds, GeneratedTables, testing::ValuesIn(kKinds),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace fidelis
