#pragma once

#include <span>

#include "codec/field/field_planes.h"
#include "codec/site_cells.h"
#include "codec/tile_reader.h"

namespace fidelis::codec {

/// The decoded fields of one unit of one sample.
struct SampleUnit {
  /// One per selected field; null where the tile lacks the field.
  std::span<const FieldPlanes* const> fields;
  /// The order of every field but GT, whose rows are the sites. That of GT if there is no other.
  const SiteOrder& order;
  /// The selected sites, as rows of `order`.
  std::span<const uint32_t> rows;
};

/// Writes the selected sites of `unit` as BCF to all sites of `output`. Returns false if a shape
/// differs.
bool store_sample(const SampleUnit& unit, const SiteCells& output);

/// Writes the state of each of `sites` of one sample's GT, unless the field has no coded rows.
void store_carrier_states(const FieldPlanes& field, const SiteOrder& order,
                          std::span<const uint32_t> sites, CarrierState* states);

}  // namespace fidelis::codec
