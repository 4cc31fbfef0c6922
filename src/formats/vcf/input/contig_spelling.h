#pragma once

#include <string>

namespace fidelis {

/// Some callers declare "1" and write their records on "chr1", or the reverse. If `meta_lines`
/// declares the chromosome `record_contig` only in the other spelling, gives each of its
/// chromosomes the records' spelling, so that the batch keeps the lengths and has one name for
/// each.
void respell_contig_lines(const std::string& record_contig, std::string& meta_lines);

}  // namespace fidelis
