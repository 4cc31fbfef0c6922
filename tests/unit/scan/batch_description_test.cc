#include "executor/batch_description.h"

#include <gtest/gtest.h>

#include <optional>

namespace fidelis {
namespace {

proto::Manifest make_manifest(const std::string& header_text, uint64_t contig_length = 9) {
  proto::Manifest manifest;
  manifest.set_header_text(header_text);
  proto::Contig& contig = *manifest.add_contigs();
  contig.set_name("chr1");
  contig.set_length(contig_length);
  return manifest;
}

TEST(BatchDescription, RestoresTheStoredHeader) {
  ContigInterner interner;
  for (const char* text : {"", "##a\n", "##contig=<ID=1>", "##a\n##contig=<ID=1>\n",
                           "##contig=<ID=1>\n##a\n##contig=<ID=2>\n##contig=<ID=3>\n##b"}) {
    const BatchDescription description(make_manifest(text), interner);
    EXPECT_EQ(description.get_header_text(), text);
  }
  EXPECT_EQ(BatchDescription({}, interner).get_manifest().contigs_size(), 0);
}

TEST(BatchDescription, SharesOnlyEqualContigs) {
  ContigInterner interner;
  std::optional<BatchDescription> first(std::in_place, make_manifest("##contig=<ID=chr1>\n"),
                                        interner);
  const BatchDescription equal(make_manifest("##a\n##contig=<ID=chr1>\n##b\n"), interner);
  const BatchDescription other_line(make_manifest("##contig=<ID=chr1,md5=0>\n"), interner);
  const BatchDescription other_length(make_manifest("##contig=<ID=chr1>\n", 8), interner);
  EXPECT_EQ(&equal.get_manifest().contigs(0), &first->get_manifest().contigs(0));
  EXPECT_NE(&other_line.get_contigs(), &first->get_contigs());
  EXPECT_EQ(other_length.get_manifest().contigs(0).length(), 8);
  first.reset();
  EXPECT_EQ(equal.get_manifest().contigs(0).name(), "chr1");
  EXPECT_EQ(equal.get_manifest().header_text(), "##a\n##b\n");
}

}  // namespace
}  // namespace fidelis
