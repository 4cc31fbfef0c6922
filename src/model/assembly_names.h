#pragma once

#include <set>
#include <string>

namespace fidelis {

/// Returns the reference assemblies that `text` names, such as "GRCh37" for "targets_hg19.bed". Of
/// a conversion, as in "hg19 to hg38", it returns only the target.
std::set<std::string> find_assembly_names(std::string_view text);

/// Removes the assembly from the start or end of a normalized column name such as "starthg38",
/// and returns its name, or "".
std::string_view extract_assembly_name(std::string& column_name);

}  // namespace fidelis
