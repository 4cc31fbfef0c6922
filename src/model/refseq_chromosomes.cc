#include "model/refseq_chromosomes.h"

#include <fmt/format.h>

namespace fidelis {
namespace {

struct ChromosomeVersions {
  std::string_view name;
  /// That of GRCh38 is the next.
  int grch37_version;
  uint64_t grch37_length;
  uint64_t grch38_length;
};

/// From NC_000001 on.
constexpr ChromosomeVersions kChromosomes[] = {
    {"1", 10, 249250621, 248956422},  {"2", 11, 243199373, 242193529},
    {"3", 11, 198022430, 198295559},  {"4", 11, 191154276, 190214555},
    {"5", 9, 180915260, 181538259},   {"6", 11, 171115067, 170805979},
    {"7", 13, 159138663, 159345973},  {"8", 10, 146364022, 145138636},
    {"9", 11, 141213431, 138394717},  {"10", 10, 135534747, 133797422},
    {"11", 9, 135006516, 135086622},  {"12", 11, 133851895, 133275309},
    {"13", 10, 115169878, 114364328}, {"14", 8, 107349540, 107043718},
    {"15", 9, 102531392, 101991189},  {"16", 9, 90354753, 90338345},
    {"17", 10, 81195210, 83257441},   {"18", 9, 78077248, 80373285},
    {"19", 9, 59128983, 58617616},    {"20", 10, 63025520, 64444167},
    {"21", 8, 48129895, 46709983},    {"22", 10, 51304566, 50818468},
    {"X", 10, 155270560, 156040895},  {"Y", 9, 59373566, 57227415},
};

}  // namespace

std::optional<Chromosome> find_refseq_chromosome(std::string_view accession) {
  if (accession == "NC_012920.1") return Chromosome{"MT", 16569};
  if (!accession.starts_with("NC_")) return std::nullopt;
  for (size_t index = 0; index < std::size(kChromosomes); ++index) {
    const ChromosomeVersions& versions = kChromosomes[index];
    const auto has_version = [&](int version) {
      return accession == fmt::format("NC_{:06}.{}", index + 1, version);
    };
    if (has_version(versions.grch37_version))
      return Chromosome{versions.name, versions.grch37_length};
    if (has_version(versions.grch37_version + 1))
      return Chromosome{versions.name, versions.grch38_length};
  }
  return std::nullopt;
}

std::vector<Chromosome> list_chromosomes(std::string_view assembly_name) {
  std::vector<Chromosome> chromosomes;
  for (const ChromosomeVersions& versions : kChromosomes) {
    if (assembly_name == "GRCh37") chromosomes.push_back({versions.name, versions.grch37_length});
    if (assembly_name == "GRCh38") chromosomes.push_back({versions.name, versions.grch38_length});
  }
  return chromosomes;
}

}  // namespace fidelis
