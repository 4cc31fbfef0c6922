#pragma once

#include <optional>
#include <vector>

#include "codec/site_block.h"
#include "matrix/record_schema.h"

/// A record is **private** if it had carriers, and all of them are withdrawn. It forms no row, but
/// serves the rows of other records (docs/reference/withdrawal.md#private-variants). No I/O.
namespace fidelis {

/// False for a fixed site list, and where a private record cannot be told from one that the input
/// had without a carrier, unless the batch is declared as Unlisted::kReference.
bool may_have_private_records(const proto::Manifest& manifest);

/// Whether a call of the site has an ALT allele, or may have one because its LGT is invalid.
bool has_carrier(const CellBlock& cells, uint32_t site_index, const CallFields& fields);

/// Whether the record has genotypes and a specified ALT allele. `sites` needs its alleles.
bool is_genotyped_variant(const SiteBlock& sites, uint32_t site_index, const CallFields& fields);

inline uint32_t get_carrier_mark(const SiteBlock& sites, uint32_t site_index) {
  const RecordFormat& format = sites.get_format(site_index);
  return format.empty() ? 0 : format[0].carrier_mark;
}

/// The record has a FORMAT key.
void set_carrier_mark(SiteBlock& sites, uint32_t site_index, uint32_t mark);

/// The FORMAT fields that decide whether a record is private.
struct CarrierFields {
  static CarrierFields find_fields(const proto::Manifest& manifest);

  /// Ascending.
  std::vector<FieldId> list_field_ids() const;
  /// Whether a sample of `cells` is a carrier, has a positive dosage, or starts a FORMAT/LEN block.
  bool needs_row(const CellBlock& cells, uint32_t site_index) const;

  CallFields calls;
  std::optional<FieldId> dosage;
};

/// The records of a batch that are private unless a remaining sample needs their row.
class PrivateCandidates {
 public:
  /// `manifest` is the one that clients receive.
  explicit PrivateCandidates(const proto::Manifest& manifest);

  const CarrierFields& get_fields() const { return fields_; }
  /// `sites` needs its alleles. `site_key` is make_site_key() of its site `site_index`.
  bool has_record(const SiteBlock& sites, uint32_t site_index, uint64_t site_key) const;

 private:
  bool may_have_records_;
  CarrierFields fields_;
  /// The start and the exclusive end of each run of Manifest.carrierless_sites.
  std::vector<uint64_t> carrierless_bounds_;
};

}  // namespace fidelis
