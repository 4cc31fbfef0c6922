#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace fidelis {

struct Chromosome {
  std::string_view name;
  uint64_t length = 0;
};

/// Returns the chromosome of GRCh37 or GRCh38 with an accession such as "NC_000017.11". RefSeq's
/// GTF files, unlike its GFF3 files, give neither its name nor its length.
std::optional<Chromosome> find_refseq_chromosome(std::string_view accession);

/// Returns chromosomes 1 to 22, X and Y of "GRCh37" or "GRCh38", and none for another assembly.
std::vector<Chromosome> list_chromosomes(std::string_view assembly_name);

}  // namespace fidelis
