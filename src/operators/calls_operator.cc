#include "operators/calls_operator.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "base/compression.h"
#include "matrix/cell_selection.h"
#include "matrix/local_alleles.h"
#include "operators/count_request.h"
#include "operators/genotype_counts.h"

namespace fidelis {
namespace {

/// The alleles that a request asks for at each of its sites.
class RequestedAlleles {
 public:
  explicit RequestedAlleles(const proto::CallsOperator& request) : request_(request) {}

  /// `allele_index` is an element of a result of take_site_alleles().
  uint32_t get_frame_index(const uint32_t& allele_index) const {
    if (request_.frame_indexes().empty()) return 0;
    return request_.frame_indexes(
        static_cast<int>(&allele_index - request_.allele_indexes().data()));
  }

  std::span<const uint32_t> take_site_alleles() {
    const uint32_t* const first = request_.allele_indexes().data() + next_allele_index_;
    const uint32_t count = request_.allele_counts(next_site_index_++);
    next_allele_index_ += count;
    return {first, count};
  }

 private:
  const proto::CallsOperator& request_;
  int next_site_index_ = 0;
  size_t next_allele_index_ = 0;
};

/// A GT from LGT has the ploidy of the tile's selected samples. Pads it to the greatest ploidy that
/// the record's LGT has room for, which is the same in all tiles.
FieldCells pad_local_genotypes(const FieldCells& genotypes, FieldShape local_shape,
                               size_t sample_count, ScratchArena& arena) {
  const FieldShape shape{ValueType::kInt32, (local_shape.value_count + 1) / 2};
  if (local_shape.type != ValueType::kChar || genotypes.shape.value_count >= shape.value_count)
    return genotypes;
  uint8_t* const cells = arena.allocate_bytes(sample_count * shape.get_cell_size());
  uint8_t* output = cells;
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const TypedValue cell = genotypes.get_cell(sample);
    for (size_t index = 0; index < shape.value_count; ++index, output += sizeof(int32_t))
      store_unaligned(output,
                      index < cell.shape.value_count ? cell.get_integer(index) : kEndOfVectorInt32);
  }
  return {shape, cells};
}

uint64_t count_frames(const proto::CallsOperator& request) {
  return request.frame_indexes().empty() ? 1
                                         : uint64_t{std::ranges::max(request.frame_indexes())} + 1;
}

class CallsWriter {
 public:
  CallsWriter(const proto::CallsOperator& request, std::span<const uint32_t> site_indexes)
      : request_(request),
        call_fields_(decode_call_fields(request.call_fields())),
        frame_stream_count_(kFirstCallFieldStream + 1 + request.returned_field_ids_size()),
        streams_(count_frames(request) * frame_stream_count_),
        remaining_sites_(site_indexes),
        alleles_(request) {}

  /// Takes the sites in order; those that are left out have no carrier. `row` is that of `cells`.
  Status add_site(uint32_t site_index, const CellBlock& cells, uint32_t row) {
    skip_sites(site_index);
    remaining_sites_ = remaining_sites_.subspan(1);
    const std::span<const uint32_t> alleles = alleles_.take_site_alleles();
    if (alleles.empty()) return {};
    arena_.release_bytes();
    fields_.assign(1, FIDELIS_TRY(read_genotypes(cells, row, call_fields_, arena_)));
    if (call_fields_.local_genotype &&
        !find_field_cells(cells, row, call_fields_.genotype).has_integers()) {
      const FieldShape local_shape =
          find_field_cells(cells, row, call_fields_.local_genotype).shape;
      fields_[0] = pad_local_genotypes(fields_[0], local_shape, cells.sample_count, arena_);
    }
    for (const uint32_t field_id : request_.returned_field_ids()) {
      fields_.push_back(find_field_cells(cells, row, field_id));
    }
    const uint32_t allele_count = cells.allele_counts[row];
    const PackedRow genotypes = packer_.pack_row(fields_[0].get_cells(cells.sample_count),
                                                 cells.sample_count, allele_count);
    uint32_t previous_index = 0;
    for (const uint32_t& allele_index : alleles) {
      if (allele_index <= std::exchange(previous_index, allele_index) ||
          allele_index >= allele_count) {
        return make_error(ErrorCode::kInvalidArgument,
                          "allele_indexes must ascend from 1 to {}: allele_index={}",
                          allele_count - 1, allele_index);
      }
      carriers_.clear();
      append_carriers(genotypes, allele_index, 0, carriers_);
      add_carriers(alleles_.get_frame_index(allele_index), carriers_);
    }
    return {};
  }

  /// Gives the remaining sites before `end_site_index` no carriers.
  void skip_sites(uint32_t end_site_index) {
    for (; !remaining_sites_.empty() && remaining_sites_[0] < end_site_index;
         remaining_sites_ = remaining_sites_.subspan(1)) {
      for (const uint32_t& allele_index : alleles_.take_site_alleles())
        add_carriers(alleles_.get_frame_index(allele_index), {});
    }
  }

  Bytes finish_result() const {
    Bytes result;
    for (size_t index = 0; index < streams_.size(); ++index) {
      // The other streams have few repeats, and the search would take a tenth of the task's time.
      const size_t kind = index % frame_stream_count_;
      const bool has_repeats = kind == kCallAlleleStream || kind == kFirstCallFieldStream;
      const Bytes frame =
          has_repeats ? compress_zstd(streams_[index], 1) : compress_zstd_literals(streams_[index]);
      append_varint(result, frame.size());
      append_bytes(result, frame);
    }
    return result;
  }

 private:
  void add_carriers(uint32_t frame_index, std::span<const uint32_t> carriers) {
    const std::span streams = std::span(streams_).subspan(frame_index * frame_stream_count_);
    append_varint(streams[kCallAlleleStream], carriers.size());
    if (carriers.empty()) return;
    uint32_t previous = 0;
    for (const uint32_t carrier : carriers) {
      append_varint(streams[kCallSampleStream], carrier - std::exchange(previous, carrier));
    }
    for (size_t index = 0; index < fields_.size(); ++index) {
      append_type_descriptor(streams[kCallAlleleStream], fields_[index].shape);
      append_bytes(streams[kFirstCallFieldStream + index],
                   select_cells(fields_[index], carriers, arena_).get_cells(carriers.size()).data);
    }
  }

  const proto::CallsOperator& request_;
  const CallFields call_fields_;
  const size_t frame_stream_count_;
  /// By frame.
  std::vector<Bytes> streams_;
  std::vector<FieldCells> fields_;
  ScratchArena arena_;
  GenotypePacker packer_;
  std::vector<uint32_t> carriers_;
  std::span<const uint32_t> remaining_sites_;
  RequestedAlleles alleles_;
};

/// Returns the sites at which the stored GT may have a carrier of a requested allele; a mask only
/// removes carriers. GT decodes 30 times faster than the other fields, which only these sites need.
Result<std::vector<uint32_t>> list_carrier_sites(const proto::CallsOperator& request,
                                                 const SelectedTile& tile, FieldId genotype_id) {
  constexpr std::array<uint32_t, 1> kFirstAlternate = {1};
  std::vector<uint32_t> carrier_sites;
  RequestedAlleles requested(request);
  FIDELIS_TRY(tile.decode_packed_slices(
      genotype_id, [&](auto site_indexes, auto /*allele_counts*/, std::span<const PackedRow> rows) {
        for (size_t site = 0; site < rows.size(); ++site) {
          const std::span<const uint32_t> alleles = requested.take_site_alleles();
          bool may_have_carrier =
              !std::ranges::equal(alleles, kFirstAlternate) || !rows[site].listed_codes.empty();
          for (const GenotypeWord& word : rows[site].words)
            may_have_carrier |= (word.first_alternates | word.last_alternates) != 0;
          if (may_have_carrier && !alleles.empty()) carrier_sites.push_back(site_indexes[site]);
        }
        return Status();
      }));
  return carrier_sites;
}

}  // namespace

Result<Bytes> run_calls_operator(const proto::CallsOperator& request, const SelectedTile& tile) {
  const auto& allele_counts = request.allele_counts();
  if (allele_counts.size() != std::ssize(tile.selection.site_indexes) ||
      std::accumulate(allele_counts.begin(), allele_counts.end(), int64_t{0}) !=
          request.allele_indexes_size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "allele_counts does not fit site_count={} and allele_indexes_size={}",
                      tile.selection.site_indexes.size(), request.allele_indexes_size());
  }
  if (count_frames(request) > kMaxCallFrameCount ||
      (!request.frame_indexes().empty() &&
       request.frame_indexes_size() != request.allele_indexes_size())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "frame_indexes needs allele_indexes_size={} elements below {}",
                      request.allele_indexes_size(), kMaxCallFrameCount);
  }
  const std::span field_ids = tile.selection.field_ids;
  if (!std::ranges::is_sorted(request.returned_field_ids()) ||
      !std::ranges::includes(field_ids, request.returned_field_ids()) ||
      !std::ranges::includes(field_ids,
                             decode_call_fields(request.call_fields()).list_field_ids())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "field_ids lacks one of call_fields or of the ascending returned_field_ids");
  }
  SelectedTile carrier_tile = tile;
  std::vector<uint32_t> carrier_sites;
  const CallFields fields = decode_call_fields(request.call_fields());
  if (fields.genotype && !fields.local_genotype && field_ids.size() > 1 &&
      tile.hidden_sample_indexes.empty()) {
    carrier_sites = FIDELIS_TRY(list_carrier_sites(request, tile, *fields.genotype));
    carrier_tile.selection.site_indexes = carrier_sites;
  }
  CallsWriter writer(request, tile.selection.site_indexes);
  FIDELIS_TRY(carrier_tile.decode_slices(
      [&](std::span<const uint32_t> site_indexes, const CellBlock& cells) -> Status {
        for (uint32_t row = 0; row < cells.site_count; ++row)
          FIDELIS_TRY(writer.add_site(site_indexes[row], cells, row));
        return {};
      }));
  writer.skip_sites(UINT32_MAX);
  return writer.finish_result();
}

}  // namespace fidelis
