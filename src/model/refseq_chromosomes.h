#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace fidelis {

struct Chromosome {
  std::string_view name;
  uint64_t length = 0;
};

/// Returns the chromosome of GRCh37 or GRCh38 with an accession such as "NC_000017.11". RefSeq's
/// GTF files, unlike its GFF3 files, give neither its name nor its length.
std::optional<Chromosome> find_refseq_chromosome(std::string_view accession);

}  // namespace fidelis
