#pragma once

#include <optional>

#include "codec/field/call_planes.h"
#include "codec/field/plane_recorder.h"

namespace fidelis::codec {

/// Codes fields of one block of sites, for the samples of a grid. Fields are passed in the order of
/// their roles, each after GT and after its source field. The first field of a chunk has a codec of
/// its own, because GT has its own order of sites, and may span several blocks.
class BlockCodec {
 public:
  /// `roles` are those of all fields of the chunk, ascending. The block of the other fields begins
  /// at `site_offset` among the sites of `first_codec`. All arguments must outlive this.
  BlockCodec(const Grid& grid, const SiteOrder& order, std::span<const FieldRole> roles,
             const BlockCodec* first_codec = nullptr, uint32_t site_offset = 0)
      : grid_(grid),
        order_(order),
        roles_(roles),
        fields_(first_codec != nullptr ? roles.size() : 1),
        first_field_(first_codec != nullptr ? first_codec->fields_[0] : fields_[0]),
        site_offset_(site_offset) {}

  /// Takes the sites from `first_site` on of `column`, which is null if the field is absent. All
  /// fields of this codec are loaded before the first is encoded.
  void load_field(size_t field_index, const FieldColumn* column, uint32_t first_site,
                  bool has_minimal_site_columns, SiteVisitor visit_sites);
  void encode_field(size_t field_index, PlaneCoder& coder);
  /// Writes the same bits, and works on strips of rows if the block is a long sample-major one.
  void encode_field(size_t field_index, PlaneEncoder& encoder);

  /// Decodes only the shapes, which are the start of a field's site stream. Fails `coder` if a
  /// cell is larger than `max_cell_size`.
  const FieldPlanes& decode_shapes(size_t field_index, uint32_t max_cell_size, PlaneCoder& coder);

  /// Replaces decode_shapes() if `reader` starts with the shapes of a uniform field. Otherwise it
  /// returns null, and does not advance `reader`.
  const FieldPlanes* decode_uniform_shapes(size_t field_index, uint32_t max_cell_size,
                                           BitReader& reader);

  /// Continues after decode_shapes(). The result is usable unless `coder` has failed.
  const FieldPlanes& decode_cells(size_t field_index, PlaneCoder& coder);

  /// Frees the planes of a field unless a later one may predict from it.
  void release_field(size_t field_index);

 private:
  FieldPlanes& create_field(size_t field_index);
  void code_shapes(FieldPlanes& field, PlaneCoder& coder) const;
  void code_cells(size_t field_index, PlaneCoder& coder);
  void code_opaque_cells(FieldPlanes& field, PlaneCoder& coder) const;
  /// Returns the field that predicts one of `role` besides GT, or null.
  const FieldPlanes* find_source(FieldRole role) const;
  void code_numeric_cells(size_t field_index, PlaneCoder& coder);

  const Grid& grid_;
  const SiteOrder& order_;
  std::span<const FieldRole> roles_;
  std::vector<FieldPlanes> fields_;
  const FieldPlanes& first_field_;
  uint32_t site_offset_;
  std::optional<CallPlanes> calls_;
  /// Of the fields that were encoded in strips and are not written yet, the next one last.
  std::vector<PlaneRecorder> recorders_;
};

}  // namespace fidelis::codec
