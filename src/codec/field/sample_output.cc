// The value planes of all fields are transposed into a vector per row and 8 planes. A site is then
// one shuffle of such a vector for each step of its format. Sites with floats, 32-bit integers,
// opaque cells or long vectors are written field by field instead (journal/sample-slots.md).

#include "codec/field/sample_output.h"

#include <hwy/highway.h>

#include <numeric>

#include "codec/field/genotype_output.h"
#include "codec/field/row_output.h"

namespace fidelis::codec {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kVectorBytes = SiteCells::kSlotStepBytes;
constexpr size_t kGroupPlaneCount = kVectorBytes / sizeof(int16_t);
constexpr hn::FixedTag<uint8_t, kVectorBytes> kByteTag;
constexpr hn::FixedTag<uint16_t, kGroupPlaneCount> kWordTag;
using Words = hn::Vec<decltype(kWordTag)>;
using VectorBytes = std::array<uint8_t, kVectorBytes>;

/// A cell that shuffles can write has a **descriptor**: its type descriptor of BCF, or 0 if absent.
constexpr uint32_t kMaxValueCount = 15;
/// The descriptors of other stored cells, and of other shapes of a format. They never match.
constexpr uint8_t kOtherCell = 0xff;
constexpr uint8_t kOtherShape = 0xfe;
/// The descriptors of a row fit one vector.
constexpr size_t kMaxFieldCount = kVectorBytes;

[[gnu::always_inline]] inline uint32_t describe_shape(uint32_t type, uint32_t value_count,
                                                      bool is_integer_form, uint32_t other) {
  const bool fits = is_integer_form & (type - 1 < 2) & (value_count - 1 < kMaxValueCount);
  return (type | value_count) == 0 ? 0 : fits ? (value_count << 4) | type : other;
}

struct LanePlane {
  const uint16_t* lanes;
  uint32_t row_count;
};

template <typename Lane>
[[gnu::always_inline]] inline void interleave_pair(Words& first, Words& second) {
  const hn::Repartition<Lane, decltype(kWordTag)> tag;
  const auto lower = hn::InterleaveLower(tag, hn::BitCast(tag, first), hn::BitCast(tag, second));
  const auto upper = hn::InterleaveUpper(tag, hn::BitCast(tag, first), hn::BitCast(tag, second));
  first = hn::BitCast(kWordTag, lower);
  second = hn::BitCast(kWordTag, upper);
}

/// Writes the vectors of the rows from `row` to `end_row`, in steps of 8. Returns the next row.
size_t transpose_rows(std::array<const uint16_t*, kGroupPlaneCount> planes, size_t row,
                      size_t end_row, uint16_t* output) {
  for (; row < end_row; row += kGroupPlaneCount) {
    std::array<Words, kGroupPlaneCount> words;
#pragma unroll
    for (size_t index = 0; index < kGroupPlaneCount; ++index)
      words[index] = hn::Load(kWordTag, planes[index] + row);
#pragma unroll
    for (const size_t index : {0, 2, 4, 6})
      interleave_pair<uint16_t>(words[index], words[index + 1]);
#pragma unroll
    for (const size_t index : {0, 1, 4, 5})
      interleave_pair<uint32_t>(words[index], words[index + 2]);
#pragma unroll
    for (const size_t index : {0, 1, 2, 3})
      interleave_pair<uint64_t>(words[index], words[index + 4]);
    // The three rounds have reversed the bits of the row numbers.
    constexpr std::array<size_t, kGroupPlaneCount> kRows = {0, 4, 2, 6, 1, 5, 3, 7};
#pragma unroll
    for (size_t index = 0; index < kGroupPlaneCount; ++index)
      hn::Store(words[index], kWordTag, output + ((row + kRows[index]) * kGroupPlaneCount));
  }
  return row;
}

/// Returns a vector per row of 1 to 8 `planes`, whose row counts descend. Lanes without a value are
/// arbitrary.
Plane<uint16_t> transpose_planes(std::span<const LanePlane> planes) {
  Plane<uint16_t> vectors(size_t{planes[0].row_count} * kGroupPlaneCount);
  std::array<const uint16_t*, kGroupPlaneCount> sources;
  sources.fill(planes[0].lanes);
  std::ranges::transform(planes, sources.begin(), &LanePlane::lanes);
  size_t row = 0;
  for (size_t index = planes.size(); index-- > 0;) {
    row = transpose_rows(sources, row, planes[index].row_count, vectors.data());
    sources[index] = planes[0].lanes;
  }
  return vectors;
}

/// Contributes the bytes that one group of planes has for one vector of a slot.
struct Step {
  [[gnu::always_inline]] auto shuffle_row(size_t row) const {
    const Words words = hn::Load(kWordTag, vectors + (row * kGroupPlaneCount));
    const Words signs = hn::BitCast(kWordTag, hn::Load(kByteTag, sign_bits.data()));
    // As Int8Converter::store_value().
    const Words values = hn::Or(words, hn::And(hn::ShiftRight<8>(words), signs));
    return hn::TableLookupBytesOr0(hn::BitCast(kByteTag, values),
                                   hn::Load(kByteTag, byte_indexes.data()));
  }

  /// For each output byte, its input byte, or 0x80 for none.
  alignas(kVectorBytes) VectorBytes byte_indexes;
  /// 0x80 in the lanes that become int8.
  VectorBytes sign_bits{};
  const uint16_t* vectors = nullptr;
  uint32_t slot_offset = 0;
};

struct alignas(64) FormatPlan {
  VectorBytes descriptors{};
  /// It has group 0, which has a vector for every row, and offset 0.
  Step first_step;
  /// A range of SampleWriter's steps, by ascending offset.
  uint32_t next_step_index = 0;
  uint32_t next_step_count = 0;
};

class SampleWriter {
 public:
  SampleWriter(const SampleUnit& unit, const SiteCells& output) : unit_(unit), output_(output) {}

  bool store_sites() {
    const Plane<uint32_t> other_sites(unit_.rows.size());
    size_t other_count = unit_.rows.size();
    if (plan_formats()) {
      other_count = shuffle_sites(other_sites.data());
    } else {
      std::iota(other_sites.data(), other_sites.data() + other_count, 0);
    }
    return other_count == 0 || store_fields({other_sites.data(), other_count});
  }

 private:
  struct ValuePlane : LanePlane {
    size_t field_index;
    size_t value_index;
  };

  /// Returns false if no format can be shuffled.
  bool plan_formats() {
    if (unit_.fields.size() > kMaxFieldCount) return false;
    plans_.resize(output_.format_count);
    const auto is_possible = [](const FormatPlan& plan) {
      return std::ranges::count(plan.descriptors, kOtherShape) == 0;
    };
    for (size_t format = 0; format < plans_.size(); ++format) {
      for (size_t field = 0; field < unit_.fields.size(); ++field) {
        const auto [type, value_count] = output_.get_shape(field, format);
        plans_[format].descriptors[field] =
            describe_shape(static_cast<uint32_t>(type), value_count, true, kOtherShape);
      }
    }
    if (std::ranges::none_of(plans_, is_possible) || !transpose_values()) return false;
    transpose_descriptors();
    for (FormatPlan& plan : plans_) {
      if (is_possible(plan)) plan_steps(plan);
    }
    return true;
  }

  /// Returns false if no field has a numeric row.
  bool transpose_values() {
    std::vector<ValuePlane> planes;
    planes.reserve(4 * kGroupPlaneCount);
    Plane<uint16_t> genotype_words;
    for (size_t index = 0; index < unit_.fields.size(); ++index) {
      const FieldPlanes* field = unit_.fields[index];
      if (field == nullptr) continue;
      if (field->has_genotype_bits()) {
        genotype_words = order_rows(*field, build_sample_words(*field, unit_.order.row_count));
        planes.push_back({{genotype_words.data(), unit_.order.row_count}, index, 0});
      }
      for (size_t value = 0; value < std::min<size_t>(field->values.size(), kMaxValueCount);
           ++value) {
        const auto* lanes = reinterpret_cast<const uint16_t*>(field->values[value].data());
        planes.push_back({{lanes, field->row_counts[value]}, index, value});
      }
    }
    std::ranges::sort(planes, std::greater(), &ValuePlane::row_count);
    std::array<LanePlane, kGroupPlaneCount> group;
    for (size_t index = 0; index < planes.size(); ++index) {
      plane_indexes_[planes[index].field_index][planes[index].value_index] = index + 1;
      group[index % kGroupPlaneCount] = planes[index];
      if ((index + 1) % kGroupPlaneCount == 0 || index + 1 == planes.size())
        groups_.push_back(transpose_planes({group.data(), (index % kGroupPlaneCount) + 1}));
    }
    return !planes.empty();
  }

  /// Converts a plane of `field` to the order of the unit.
  Plane<uint16_t> order_rows(const FieldPlanes& field, Plane<uint16_t> lanes) const {
    if (field.role != FieldRole::kGenotype) return lanes;
    const size_t row_count = unit_.order.row_count;
    Plane<uint16_t> ordered(row_count);
    const uint32_t* const sites = unit_.order.site_of_row.data();
#pragma clang loop vectorize(disable) unroll_count(8)
    for (size_t row = 0; row < row_count; ++row) ordered[row] = lanes[sites[row]];
    return ordered;
  }

  /// A lane has the descriptors of two fields.
  void transpose_descriptors() {
    const uint32_t row_count = unit_.order.row_count;
    std::array<Plane<uint16_t>, kGroupPlaneCount> pairs;
    std::array<LanePlane, kGroupPlaneCount> planes;
    const size_t pair_count = (unit_.fields.size() + 1) / 2;
    for (size_t index = 0; index < std::min(pair_count + 1, kGroupPlaneCount); ++index)
      pairs[index] = Plane<uint16_t>(row_count, 0);
    for (size_t index = 0; index < kGroupPlaneCount; ++index)
      planes[index] = {pairs[std::min(index, pair_count)].data(), row_count};
    for (size_t index = 0; index < unit_.fields.size(); ++index) {
      if (unit_.fields[index] != nullptr)
        add_descriptors(*unit_.fields[index], index % 2 * 8, pairs[index / 2].data());
    }
    descriptors_ = transpose_planes(planes);
  }

  void add_descriptors(const FieldPlanes& field, uint32_t shift, uint16_t* lanes) const {
    const uint32_t row_count = unit_.order.row_count;
    if (field.is_uniform()) {
      // Uniform GT has one shape, so the order of its rows does not matter.
      return for_each_lane(
          Grid(1), row_count,
          [=, type = static_cast<uint32_t>(field.uniform_type),
           counts = field.numeric_counts.data()](size_t row) {
            const uint32_t count = counts[row];
            lanes[row] |= (count <= kMaxValueCount ? (count << 4) | type : kOtherCell) << shift;
          });
    }
    Plane<uint16_t> descriptors(row_count);
    for_each_lane(Grid(1), row_count,
                  [output = descriptors.data(), types = field.types.data(),
                   counts = field.value_counts.data(), forms = field.forms.data()](size_t row) {
                    output[row] = describe_shape(types[row], counts[row],
                                                 forms[row] == kIntegerForm, kOtherCell);
                  });
    descriptors = order_rows(field, std::move(descriptors));
    for_each_lane(Grid(1), row_count, [=, descriptors = descriptors.data()](size_t row) {
      lanes[row] |= descriptors[row] << shift;
    });
  }

  void plan_steps(FormatPlan& plan) {
    Step empty_step{.vectors = groups_[0].data()};
    empty_step.byte_indexes.fill(0x80);
    plan.first_step = empty_step;
    plan.next_step_index = steps_.size();
    const auto find_step = [&](const uint16_t* vectors, uint32_t slot_offset) -> Step& {
      if (slot_offset == 0 && vectors == empty_step.vectors) return plan.first_step;
      for (Step& step : std::span(steps_).subspan(plan.next_step_index)) {
        if (step.vectors == vectors && step.slot_offset == slot_offset) return step;
      }
      return steps_.emplace_back(Step{empty_step.byte_indexes, {}, vectors, slot_offset});
    };
    uint32_t offset = 0;
    for (size_t field = 0; field < unit_.fields.size(); ++field) {
      const size_t value_size = plan.descriptors[field] & 15;
      const size_t cell_size = value_size * (plan.descriptors[field] >> 4);
      // The one plane of GT has both of its bytes.
      const bool is_genotype =
          unit_.fields[field] != nullptr && unit_.fields[field]->has_genotype_bits();
      const size_t lane_size = is_genotype ? 2 : value_size;
      for (size_t byte = 0; byte < cell_size; ++byte, ++offset) {
        // Without the plane, no row of the unit has this descriptor.
        const size_t number = plane_indexes_[field][byte >> (lane_size - 1)];
        if (number == 0) continue;
        const size_t lane_offset = (number - 1) % kGroupPlaneCount * sizeof(uint16_t);
        Step& step = find_step(groups_[(number - 1) / kGroupPlaneCount].data(),
                               offset / kVectorBytes * kVectorBytes);
        step.byte_indexes[offset % kVectorBytes] = lane_offset + (byte & (lane_size - 1));
        if (lane_size == 1) step.sign_bits[lane_offset] = 0x80;
      }
    }
    plan.next_step_count = steps_.size() - plan.next_step_index;
  }

  /// Lists the sites that it cannot write in `other_sites`, and returns their number.
  size_t shuffle_sites(uint32_t* other_sites) const {
    const size_t site_count = unit_.rows.size();
    const FormatPlan* const plans = plans_.data();
    const uint32_t* const rows = unit_.rows.data();
    const uint32_t* const format_indexes = output_.format_indexes.data();
    uint8_t* const* const slots = output_.slots.data();
    const auto* const descriptors = reinterpret_cast<const uint8_t*>(descriptors_.data());
    // Listed first, because whether a site has more steps is not predictable.
    const Plane<uint32_t> long_site_plane(site_count);
    uint32_t* const long_sites = long_site_plane.data();
    size_t long_count = 0;
    size_t other_count = 0;
    for (size_t site = 0; site < site_count; ++site) {
      const FormatPlan& plan = plans[format_indexes[site]];
      const size_t row = rows[site];
      if (!hn::AllTrue(kByteTag, hn::Eq(hn::Load(kByteTag, descriptors + (row * kVectorBytes)),
                                        hn::Load(kByteTag, plan.descriptors.data()))))
          [[unlikely]] {
        other_sites[other_count++] = site;
        continue;
      }
      long_sites[long_count] = site;
      long_count += plan.next_step_count != 0;
      hn::StoreU(plan.first_step.shuffle_row(row), kByteTag, slots[site]);
    }
    for (const uint32_t site : std::span(long_sites, long_count)) {
      const FormatPlan& plan = plans[format_indexes[site]];
      uint8_t* const slot = slots[site];
      const size_t row = rows[site];
      auto bytes = hn::LoadU(kByteTag, slot);
      uint32_t offset = 0;
      for (const Step& step : std::span(&steps_[plan.next_step_index], plan.next_step_count)) {
        if (std::exchange(offset, step.slot_offset) != step.slot_offset) bytes = hn::Zero(kByteTag);
        bytes = hn::Or(bytes, step.shuffle_row(row));
        hn::StoreU(bytes, kByteTag, slot + offset);
      }
    }
    return other_count;
  }

  bool store_fields(std::span<const uint32_t> sites) const {
    constexpr uint32_t kSample = 0;
    const Plane<uint32_t> rows(sites.size());
    const Plane<uint8_t*> cells(sites.size());
    const Plane<FieldShape> shapes(sites.size());
    for (size_t index = 0; index < sites.size(); ++index)
      cells[index] = output_.slots[sites[index]];
    for (size_t field_index = 0; field_index < unit_.fields.size(); ++field_index) {
      const FieldPlanes* field = unit_.fields[field_index];
      const bool has_site_order = field != nullptr && field->role == FieldRole::kGenotype;
      for (size_t index = 0; index < sites.size(); ++index) {
        const uint32_t row = unit_.rows[sites[index]];
        rows[index] = has_site_order ? unit_.order.site_of_row[row] : row;
        if (field_index > 0) cells[index] += shapes[index].get_cell_size();
        shapes[index] = output_.get_shape(field_index, output_.format_indexes[sites[index]]);
        if (field == nullptr && shapes[index].get_cell_size() != 0) return false;
      }
      if (field == nullptr) continue;
      const auto store = field->has_genotype_bits() ? store_genotypes : store_rows;
      if (!store(Grid(1), *field,
                 {{rows.data(), sites.size()}, cells.data(), shapes.data(), {&kSample, 1}, 0})) {
        return false;
      }
    }
    return true;
  }

  const SampleUnit& unit_;
  const SiteCells& output_;
  /// Each has a vector per row of 8 value planes. Those that more rows have come first.
  std::vector<Plane<uint16_t>> groups_;
  /// By field and value: 1 + the index of its plane among those of the groups, or 0.
  std::array<std::array<uint8_t, kMaxValueCount>, kMaxFieldCount> plane_indexes_{};
  /// A vector per row, with a byte per field.
  Plane<uint16_t> descriptors_;
  std::vector<FormatPlan> plans_;
  std::vector<Step> steps_;
};

}  // namespace

bool store_sample(const SampleUnit& unit, const SiteCells& output) {
  return SampleWriter(unit, output).store_sites();
}

void store_carrier_states(const FieldPlanes& field, const SiteOrder& order,
                          std::span<const uint32_t> sites, CarrierState* states) {
  if (!field.has_genotype_bits()) return;
  const Plane<CarrierState> site_states(order.row_count);
  for_each_lane(Grid(1), order.row_count,
                [output = site_states.data(), cells = field.genotypes.sample_cells.data(),
                 ploidies = field.numeric_counts.data(),
                 allele_counts = order.allele_counts.data()](size_t site) {
                  const uint32_t cell = cells[site];
                  const int32_t ploidy = ploidies[site];
                  const bool is_haploid = (ploidy == 1) | (get_cell_flag(cell, kHaploidFlag) != 0);
                  const bool is_carrier = ((cell & (is_haploid ? 0xff : 0xffff)) != 0) &
                                          (get_cell_flag(cell, kMissingFlag) == 0);
                  const bool is_plain = (ploidy != 0) & (get_cell_flag(cell, kIrregularFlag) == 0) &
                                        (allele_counts[site] > 1);
                  const CarrierState state =
                      is_carrier ? CarrierState::kCarrier : CarrierState::kOther;
                  output[site] = is_plain ? state : CarrierState::kUndecided;
                });
  if (is_range(sites)) {
    std::copy_n(&site_states[sites[0]], sites.size(), states);
  } else {
    std::ranges::transform(sites, states, [&](uint32_t site) { return site_states[site]; });
  }
}

}  // namespace fidelis::codec
