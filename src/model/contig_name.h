#pragma once

#include <locale>
#include <string>

namespace fidelis {

/// Gives the UCSC and the Ensembl name of a contig one form: chr17 and 17, chrM and MT.
inline std::string normalize_contig_name(std::string name) {
  for (char& character : name) character = std::tolower(character, std::locale::classic());
  if (name.starts_with("chr")) name.erase(0, 3);
  return name == "mt" ? "m" : name;
}

}  // namespace fidelis
