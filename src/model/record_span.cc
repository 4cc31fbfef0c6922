#include "model/record_span.h"

#include <algorithm>
#include <cstdlib>

#include "codec/typed_value.h"
#include "model/vcf_version.h"
#include "proto/manifest.pb.h"

namespace fidelis {
namespace {

bool spans_reference(std::string_view allele) {
  const std::string_view type = allele.substr(0, allele.find_first_of(":>"));
  return type == "<DEL" || type == "<DUP" || type == "<INV" || type == "<CNV";
}

bool has_integer_key(const google::protobuf::RepeatedPtrField<proto::KeyDefinition>& keys,
                     std::string_view name) {
  return std::ranges::any_of(keys, [&](const proto::KeyDefinition& key) {
    return key.name() == name && key.type() == "Integer";
  });
}

}  // namespace

void extend_symbolic_spans(SiteBlock& sites) {
  for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
    ByteReader lengths(sites.sv_lengths.get_value(site));
    if (lengths.get_remaining().empty()) continue;
    ByteReader alleles(sites.alleles.get_value(site));
    const auto read_allele = [&] {
      return view_as_text(read_typed_value(alleles).value_or(TypedValue()).data);
    };
    uint32_t& span = sites.reference_lengths[site];
    if (span != read_allele().size()) continue;
    while (lengths.get_remaining().size() >= sizeof(int32_t)) {
      const auto length = lengths.read_fixed<int32_t>();
      if (!spans_reference(read_allele()) || length <= kEndOfVectorInt32) continue;
      // SVLEN does not count the padding base.
      span = std::max<uint32_t>(span, std::min(std::abs(length), INT32_MAX - 1) + 1);
    }
  }
}

bool lacks_symbolic_spans(const proto::Manifest& manifest) {
  return !manifest.has_complete_spans() && has_integer_key(manifest.info_keys(), "SVLEN") &&
         (has_vcf_version(manifest.header_text(), "4.4") ||
          !has_integer_key(manifest.info_keys(), "END"));
}

bool lacks_block_spans(const proto::Manifest& manifest) {
  return !manifest.has_complete_spans() && has_integer_key(manifest.format_keys(), "LEN");
}

}  // namespace fidelis
