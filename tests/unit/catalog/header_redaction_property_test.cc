#include <gtest/gtest.h>
#include <htslib/hts_log.h>

#include <random>

#include "base/text.h"
#include "catalog/header_redaction.h"
#include "formats/vcf/input/batch_header.h"
#include "model/header_line.h"

namespace fidelis {
namespace {

constexpr std::string_view kName = "alice";

std::string redact_header(const std::string& header_text, const std::string& name) {
  auto manifest = std::make_shared<proto::Manifest>();
  manifest->set_header_text(header_text);
  manifest->add_sample_names(name);
  Batch batch{.manifest = manifest};
  batch.record.add_withdrawn_sample_indexes(0);
  RedactedNames names;
  names.add_entry(hash_sample_name(name), {.name = name});
  return redact_header_lines(header_text, find_naming_lines(batch, names, names, {}));
}

/// Returns the header that an ingest of `line` stores, or nothing if it is refused.
std::optional<BatchHeader> ingest_line(const std::string& line) {
  BatchHeader header;
  if (!header.merge_lines("##fileformat=VCFv4.2\n" + line + "\n").is_ok()) return std::nullopt;
  return header;
}

/// Returns each dictionary entry as htslib reads it from `header_text`.
std::vector<std::string> list_dictionary_entries(const std::string& header_text) {
  BatchHeader header;
  if (!header.merge_lines(header_text).is_ok()) return {};
  std::vector<std::string> entries = header.list_declarations();
  for (const HeaderContig& contig : header.get_contigs()) {
    entries.push_back(fmt::format("{} {}", contig.name, contig.length));
  }
  return entries;
}

class LineGenerator {
 public:
  explicit LineGenerator(uint32_t seed) : engine_(seed) {}

  std::string choose_text(std::initializer_list<std::string_view> texts) {
    return std::string(texts.begin()[engine_() % texts.size()]);
  }

  /// Any attribute but the ID may contain kName, between delimiters.
  std::string generate_line(const std::string& kind, const std::string& id) {
    std::vector<std::string> attributes(engine_() % 5);
    for (std::string& attribute : attributes) {
      const std::string name = choose_text({"Description", "Description", "Source", "Number",
                                            "Type", "length", "alice", "of_alice"});
      attribute = format_attribute(name, generate_value());
    }
    const size_t id_index = engine_() % 4 == 0 ? engine_() % (attributes.size() + 1) : 0;
    attributes.insert(attributes.begin() + std::ssize(std::span(attributes).first(id_index)),
                      format_attribute("ID", id));
    std::string line = "##" + kind + "=<";
    for (const std::string& attribute : attributes) line += attribute + ",";
    line.pop_back();
    return line + choose_text({">", ">", ">", ">", "> ", "> alice", ""});
  }

 private:
  std::string format_attribute(std::string_view name, std::string_view value) {
    std::string text;
    for (const std::string_view part : {name, std::string_view("="), value}) {
      text.append(choose_text({"", "", "", " "})).append(part);
    }
    return text;
  }

  std::string generate_value() {
    if (engine_() % 4 == 0) return choose_text({"1", "100", "R", "Integer", "alice"});
    std::string text;
    for (size_t count = engine_() % 5; count > 0; --count) {
      text += choose_text({" alice ", "/alice.", ",alice=", "<", ">", ">=", ",", "=", "\"", "=\"",
                           "\\\"", "[", "]", " ", "7", "x", ",Number=2", ",Description="});
    }
    const std::string brackets = choose_text({"", "\"\"", "\"\"", "<>", "[]"});
    return brackets.empty() ? text : brackets[0] + text + brackets[1];
  }

  std::mt19937 engine_;
};

class HeaderRedaction : public testing::Test {
 protected:
  void SetUp() override { hts_set_log_level(HTS_LOG_OFF); }
  void TearDown() override { hts_set_log_level(log_level_); }

 private:
  htsLogLevel log_level_ = hts_get_log_level();
};

TEST_F(HeaderRedaction, RemovesTheNameAndKeepsTheIdsOfRandomLines) {
  constexpr int kLineCount = 30'000;
  LineGenerator generator(/*seed=*/1);
  int redacted_count = 0;
  for (int line_index = 0; line_index < kLineCount; ++line_index) {
    const std::string kind =
        generator.choose_text({"FILTER", "FILTER", "INFO", "FORMAT", "contig", "ALT", "SAMPLE"});
    const std::string id = kind == "FILTER" || kind == "ALT" || kind == "SAMPLE"
                               ? generator.choose_text({"X", "X<10", "X>10", "X>1||Y<2", "<X,Y>"})
                               : generator.choose_text({"X", "<X>"});
    const std::string line = generator.generate_line(kind, id);
    const std::optional<BatchHeader> header = ingest_line(line);
    if (!header) continue;
    const std::string stored = header->format_text();
    const std::string redacted = redact_header(stored, std::string(kName));
    SCOPED_TRACE(fmt::format("input:\n{}\nstored:\n{}redacted:\n{}", line, stored, redacted));
    redacted_count += redacted != stored ? 1 : 0;

    const std::vector<HeaderLine> stored_lines = parse_header_lines(stored);
    const std::vector<HeaderLine> lines = parse_header_lines(redacted);
    const std::string_view stored_id = stored_lines.back().find_attribute("ID");
    // Brackets can extend an ID over unquoted attributes, in which records may refer to it.
    const bool is_extended_id = stored_id.size() > id.size() && stored_id.starts_with(id) &&
                                id.find('<') != std::string::npos;
    if (!is_extended_id || kind != "contig") {
      ASSERT_EQ(redacted.find(kName), std::string::npos);
    }
    if (kind == "SAMPLE" || (kind == "ALT" && stored_id.empty())) continue;
    ASSERT_EQ(stored_id.find(",Description="), std::string::npos);
    const bool is_renamed = kind != "contig" && stored_id.find(kName) != std::string::npos;
    // Records spell an ALT allele out, so its line is omitted and not renamed.
    const bool is_omitted = is_renamed && kind == "ALT";
    ASSERT_EQ(lines.size() + (is_omitted ? 1 : 0), stored_lines.size());
    if (is_omitted) continue;
    if (!is_renamed) ASSERT_EQ(lines.back().find_attribute("ID"), stored_id);
    ASSERT_EQ(lines.back().dictionary_index, stored_lines.back().dictionary_index);
    // The parser of records reads the dictionary from this text.
    ASSERT_EQ(list_dictionary_entries(header->format_dictionary()),
              list_dictionary_entries(stored));
    if (kind == "FILTER" && stored_lines.size() > 2) {
      ASSERT_TRUE(header->is_declared(NameKind::kFilter, std::string(stored_id)));
    }
    if (kind != "ALT" && stored_lines.size() > 2 && !is_extended_id) {
      ASSERT_TRUE(find_dictionary_index(redacted, kind, stored_id).has_value());
      if (header->is_declared(NameKind::kFilter, id) || kind != "FILTER") {
        ASSERT_EQ(list_dictionary_entries(redacted), list_dictionary_entries(stored));
      }
    }
  }
  EXPECT_GT(redacted_count, kLineCount / 10);
}

TEST_F(HeaderRedaction, DeclaresAFilterWithABracketHoweverItsLineIsSpaced) {
  for (const std::string line : {R"(##FILTER=<ID=X<10,Description= "alice lacks DP >= 10">)",
                                 R"(##FILTER=<ID=X<10,Description=alice lacks DP >= 10>)",
                                 R"(##FILTER=< ID = X<10 , Description = "alice">)",
                                 R"(##FILTER=<ID=X<10,Description="alice"> )"}) {
    const std::optional<BatchHeader> header = ingest_line(line);
    ASSERT_TRUE(header && header->is_declared(NameKind::kFilter, "X<10")) << line;
    EXPECT_TRUE(redact_header(header->format_text(), "alice")
                    .ends_with("=<ID=X<10,Description=\"Hidden after a withdrawal\",IDX=1>\n"));
  }
}

TEST_F(HeaderRedaction, SearchesLinesWithoutAttributes) {
  EXPECT_EQ(
      redact_header("##fileformat=VCFv4.2 alice\n##ALT=alice\n##ALT=<Source=alice>\n", "alice"),
      "##fileformat=VCFv4.2\n");
}

TEST_F(HeaderRedaction, IgnoresANameThatOccursOnlyInRetainedParts) {
  const std::string header_text =
      "##fileformat=VCFv4.2\n"
      "##contig=<ID=2,length=2,assembly=b37,IDX=2>\n"
      "##INFO=<ID=X,Number=A,Type=Float,Description=\"Depth\",IDX=2>\n"
      "##FORMAT=<ID=X,Number=2,Type=Float,Description=\"Depth\",IDX=2>\n";
  for (const std::string name : {"2", "A", "X", "ID", "IDX", "INFO", "Float", "Description"}) {
    EXPECT_EQ(redact_header(header_text, name), header_text) << name;
  }
}

}  // namespace
}  // namespace fidelis
