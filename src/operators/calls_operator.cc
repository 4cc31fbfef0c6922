#include "operators/calls_operator.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/compression.h"
#include "matrix/cell_selection.h"
#include "matrix/local_alleles.h"
#include "operators/count_request.h"
#include "operators/genotype_counts.h"

namespace fidelis {
namespace {

constexpr size_t kAlleleStream = 0;
constexpr size_t kSampleStream = 1;
constexpr size_t kFirstFieldStream = 2;
constexpr size_t kMaxStreamBytes = size_t{1} << 31;

class CallsWriter {
 public:
  explicit CallsWriter(const proto::CallsOperator& request)
      : request_(request),
        call_fields_(decode_call_fields(request.call_fields())),
        streams_(kFirstFieldStream + 1 + request.returned_field_ids_size()) {}

  /// Takes the selected sites in order.
  Status add_site(const CellBlock& cells, uint32_t site_index) {
    arena_.release_bytes();
    fields_.assign(1, read_genotypes(cells, site_index, call_fields_, arena_));
    for (const uint32_t field_id : request_.returned_field_ids()) {
      fields_.push_back(find_field_cells(cells, site_index, field_id));
    }
    GenotypeCounts counts({&cells.allele_counts[site_index], 1}, /*lists_carriers=*/true);
    counts.add_genotypes(0, fields_[0], cells.sample_count, 0);
    uint32_t previous_index = 0;
    for (uint32_t remaining = request_.allele_counts(next_site_index_++); remaining > 0;
         --remaining) {
      const uint32_t allele_index = request_.allele_indexes(next_allele_index_++);
      if (allele_index <= std::exchange(previous_index, allele_index) ||
          allele_index > counts.carriers.size()) {
        return make_error(ErrorCode::kInvalidArgument,
                          "allele_indexes must ascend from 1 to {}: allele_index={}",
                          counts.carriers.size(), allele_index);
      }
      add_carriers(counts.carriers[allele_index - 1]);
    }
    return {};
  }

  Bytes finish_result() const {
    Bytes result;
    for (const Bytes& stream : streams_) {
      const Bytes frame = compress_zstd(stream, 1);
      append_varint(result, frame.size());
      append_bytes(result, frame);
    }
    return result;
  }

 private:
  void add_carriers(std::span<const uint32_t> carriers) {
    append_varint(streams_[kAlleleStream], carriers.size());
    if (carriers.empty()) return;
    uint32_t previous = 0;
    for (const uint32_t carrier : carriers) {
      append_varint(streams_[kSampleStream], carrier - std::exchange(previous, carrier));
    }
    for (size_t index = 0; index < fields_.size(); ++index) {
      append_type_descriptor(streams_[kAlleleStream], fields_[index].shape);
      append_bytes(streams_[kFirstFieldStream + index],
                   select_cells(fields_[index], carriers, arena_).get_cells(carriers.size()).data);
    }
  }

  const proto::CallsOperator& request_;
  const CallFields call_fields_;
  std::vector<Bytes> streams_;
  std::vector<FieldCells> fields_;
  ScratchArena arena_;
  int next_site_index_ = 0;
  int next_allele_index_ = 0;
};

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
  const std::span field_ids = tile.selection.field_ids;
  if (!std::ranges::is_sorted(request.returned_field_ids()) ||
      !std::ranges::includes(field_ids, request.returned_field_ids()) ||
      !std::ranges::includes(field_ids,
                             decode_call_fields(request.call_fields()).list_field_ids())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "field_ids lacks one of call_fields or of the ascending returned_field_ids");
  }
  CallsWriter writer(request);
  FIDELIS_TRY(tile.decode_slices([&](std::span<const uint32_t>, const CellBlock& cells) -> Status {
    for (uint32_t site = 0; site < cells.site_count; ++site)
      FIDELIS_TRY(writer.add_site(cells, site));
    return {};
  }));
  return writer.finish_result();
}

Result<CallsReader> CallsReader::open_result(ByteSpan result, size_t field_count,
                                             uint32_t sample_count) {
  CallsReader reader;
  reader.sample_count_ = sample_count;
  reader.fields_.resize(field_count);
  ByteReader frames(result);
  for (size_t index = 0; index < kFirstFieldStream + field_count; ++index) {
    const ByteSpan frame = frames.read_bytes(frames.read_varint());
    reader.buffers_.push_back(FIDELIS_TRY(decompress_zstd(frame, kMaxStreamBytes)));
    reader.streams_.emplace_back(reader.buffers_.back().get_span());
  }
  return reader;
}

Status CallsReader::read_allele(uint32_t first_sample_index,
                                std::vector<uint32_t>& sample_indexes) {
  const uint64_t carrier_count = streams_[kAlleleStream].read_varint();
  const auto make_mismatch_error = [&] {
    return make_error(ErrorCode::kCorruption,
                      "a tile's calls do not fit the request: carrier_count={} sample_count={}",
                      carrier_count, sample_count_);
  };
  if (streams_[kAlleleStream].has_failed() || carrier_count > sample_count_) {
    return make_mismatch_error();
  }
  carrier_count_ = static_cast<uint32_t>(carrier_count);
  if (carrier_count == 0) return {};
  uint32_t carrier = 0;
  for (uint32_t index = 0; index < carrier_count; ++index) {
    const uint64_t gap = streams_[kSampleStream].read_varint();
    if (gap >= sample_count_ - carrier) return make_mismatch_error();
    carrier += gap;
    sample_indexes.push_back(first_sample_index + carrier);
  }
  for (size_t index = 0; index < fields_.size(); ++index) {
    const std::optional<FieldShape> shape = read_type_descriptor(streams_[kAlleleStream]);
    if (!shape) return make_mismatch_error();
    fields_[index] = {*shape, streams_[kFirstFieldStream + index].read_bytes(
                                  carrier_count * shape->get_cell_size())};
  }
  if (std::ranges::any_of(streams_, &ByteReader::has_failed)) return make_mismatch_error();
  return {};
}

}  // namespace fidelis
