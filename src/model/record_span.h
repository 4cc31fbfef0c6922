#pragma once

#include "codec/site_block.h"

namespace fidelis {

namespace proto {
class Manifest;
}  // namespace proto

/// Gives each site whose length is still that of REF the span that SVLEN defines for its <DEL>,
/// <DUP>, <INV> and <CNV> alleles. `sites` has its alleles, and an SVLEN of Type Integer or none.
void extend_symbolic_spans(SiteBlock& sites);

/// Whether the batch was stored without extend_symbolic_spans(), and its header allows records that
/// need it. Its stored ends then bound nothing, and readers apply that function to each page.
bool lacks_symbolic_spans(const proto::Manifest& manifest);

/// Whether the batch was stored without the spans of its FORMAT/LEN, which only its tiles hold.
bool lacks_block_spans(const proto::Manifest& manifest);

}  // namespace fidelis
