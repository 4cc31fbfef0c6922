#pragma once

#include "codec/typed_value.h"
#include "formats/vcf/input/batch_header.h"

/// Checks that a BCF record can be written as VCF and read back with the same values. Each error is
/// kInvalidArgument, and names the column or key.
namespace fidelis {

Status check_identifier(std::string_view text);
/// Allele 0 is REF.
Status check_allele(std::string_view text, size_t allele_index);
/// `kind` is kInfo or kFormat. For a FORMAT key other than GT, `values` has the data of all
/// samples.
Status check_key_values(NameKind kind, const HeaderKey& key, const TypedValue& values);
Status check_genotypes(FieldShape shape, ByteSpan calls, uint32_t allele_count);

}  // namespace fidelis
