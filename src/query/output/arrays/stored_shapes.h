#pragma once

#include <map>
#include <string>
#include <vector>

#include "query/output/arrays/measured_block.h"
#include "query/output/view/view.h"

/// The extents of a dataset's FORMAT arrays, as far as the site columns tell them.
namespace fidelis {

/// ArrayExtents by array name, so that they apply to views with any subset of the keys.
struct NamedExtents {
  struct Key {
    FieldShape shape;
    bool needs_mask = false;
  };
  uint32_t allele_count = 1;
  std::map<std::string, Key> keys;

  /// Returns extents without rows.
  ArrayExtents select_keys(const ArraySchema& schema) const;
};

/// The largest stored shape of each field, by batch and FieldId. The site columns have them.
/// For a batch with a withdrawn sample, a field whose cells were read has their shape instead.
using StoredShapes = std::vector<std::vector<FieldShape>>;

void add_stored_shapes(const ScanSnapshot& snapshot, const RowBlock& block, StoredShapes& shapes);

/// As add_stored_shapes(), for only the biallelic records, whose cells a split row has unchanged.
void add_biallelic_shapes(const ScanSnapshot& snapshot, const RowBlock& block,
                          StoredShapes& shapes);

/// Whether GT may come from an LGT of Type String with over two alleles, which only its cells tell.
bool may_have_polyploid_text(const View& view, const StoredShapes& shapes);

bool has_string_vectors(const ArrayKey& key);

/// Sets the extents of the FORMAT keys whose cells were not read. `unchanged_shapes` covers the
/// records whose cells a row may have without remapping.
void infer_format_extents(const View& view, const ArraySchema& schema, const StoredShapes& shapes,
                          const StoredShapes& unchanged_shapes, uint32_t assumed_ploidy,
                          NamedExtents& extents);

/// Returns the fields whose stored shape may widen an array for the cell of a withdrawn sample.
std::vector<std::string> list_revealing_fields(const View& view, const StoredShapes& shapes,
                                               uint32_t allele_count);

}  // namespace fidelis
