#include "operators/site_request.h"

#include <algorithm>

#include "model/record_span.h"
#include "proto/sites_operator.pb.h"

namespace fidelis {
namespace {

void append_missing_value(Bytes& output, ValueType type) {
  constexpr uint32_t kMissingFloatBits = 0x7f800001;
  constexpr uint8_t kMissingInt8Bits = 0x80;
  if (type == ValueType::kFloat) {
    append_type_descriptor(output, {type, 1});
    append_fixed(output, kMissingFloatBits);
  } else if (type == ValueType::kChar) {
    append_type_descriptor(output, {type, 1});
    output.push_back('.');
  } else {
    append_type_descriptor(output, {ValueType::kInt8, 1});
    output.push_back(kMissingInt8Bits);
  }
}

void mask_values(std::span<const int32_t> key_indexes, InfoColumn& info) {
  interleave_info(info);
  ByteColumn pairs;
  for (size_t site_index = 0; site_index < info.pair_counts.size(); ++site_index) {
    ByteReader reader(info.pairs.get_value(site_index));
    while (const std::optional<InfoPair> pair = read_info_pair(reader)) {
      if (pair->value.data.empty() || !std::ranges::binary_search(key_indexes, pair->key_index)) {
        append_bytes(pairs.bytes, pair->bytes);
      } else {
        append_typed_integer(pairs.bytes, pair->key_index);
        append_missing_value(pairs.bytes, pair->value.shape.type);
      }
    }
    pairs.finish_value();
  }
  info.pairs = std::move(pairs);
}

}  // namespace

Result<SiteRequest> SiteRequest::parse_request(const proto::SitesOperator& message) {
  if ((message.extends_spans() || message.has_span_keys()) &&
      (message.columns() & kSpanColumns) != kSpanColumns) {
    return make_error(ErrorCode::kInvalidArgument,
                      "extends_spans needs the alleles and SVLEN: columns={}", message.columns());
  }
  const auto& keys = message.key_indexes();
  const auto& valueless_keys = message.valueless_key_indexes();
  if (!std::ranges::is_sorted(keys) || !std::ranges::is_sorted(valueless_keys)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "key_indexes and valueless_key_indexes must be ascending");
  }
  InfoKeyFilter filter{{keys.begin(), keys.end()},
                       message.lists_kept_keys(),
                       {valueless_keys.begin(), valueless_keys.end()}};
  SiteRequest request{{message.columns(), std::move(filter)}, message.extends_spans()};
  request.masked_key_indexes.assign(message.masked_key_indexes().begin(),
                                    message.masked_key_indexes().end());
  std::ranges::sort(request.masked_key_indexes);
  request.masks_spans = message.masks_spans();
  request.masked_span = message.masked_span();
  if (!message.has_span_keys()) return request;
  const proto::SpanKeys& encoded = message.span_keys();
  const auto type = static_cast<ValueType>(encoded.sv_length_type());
  if (type != ValueType::kInt32 && type != ValueType::kFloat && type != ValueType::kChar) {
    return make_error(ErrorCode::kInvalidArgument, "invalid sv_length_type={}",
                      encoded.sv_length_type());
  }
  SpanKeys& span_keys = request.span_keys.emplace(SpanKeys{encoded.end_key_index(), type});
  if (encoded.has_block_length_field_id()) span_keys.block_length = encoded.block_length_field_id();
  return request;
}

void SiteRequest::set_request(proto::SitesOperator& message) const {
  const auto& [keys, lists_kept_keys, valueless_keys] = projection.info_keys;
  message.set_columns(projection.columns);
  message.set_extends_spans(extends_spans);
  message.set_masked_span(masked_span);
  message.mutable_key_indexes()->Assign(keys.begin(), keys.end());
  message.set_lists_kept_keys(lists_kept_keys);
  message.mutable_valueless_key_indexes()->Assign(valueless_keys.begin(), valueless_keys.end());
  if (!span_keys) return;
  proto::SpanKeys& encoded = *message.mutable_span_keys();
  encoded.set_end_key_index(span_keys->end_key_index);
  encoded.set_sv_length_type(static_cast<uint32_t>(span_keys->sv_length_type));
  if (span_keys->block_length) encoded.set_block_length_field_id(*span_keys->block_length);
}

Result<SiteBlock> SiteRequest::decode_page(const SiteChunkReader& reader, uint32_t page_index,
                                           const ChunkFragments& fragments, PageRows rows) const {
  SiteBlock sites = FIDELIS_TRY(reader.decode_page(page_index, projection, fragments, rows));
  if (span_keys) correct_spans(sites, *span_keys);
  if (masks_spans && !replaces_all_spans()) std::ranges::fill(sites.reference_lengths, masked_span);
  if (!masked_key_indexes.empty() && projection.has_column(kSiteInfo)) {
    mask_values(masked_key_indexes, sites.info);
  }
  return sites;
}

Status SiteRequest::append_rows(Bytes& output, const SiteChunkReader& reader, uint32_t page_index,
                                const ChunkFragments& fragments, PageRows rows) const {
  if (span_keys || masks_spans || !masked_key_indexes.empty()) {
    return append_site_rows(output, FIDELIS_TRY(decode_page(reader, page_index, fragments, rows)),
                            projection.columns);
  }
  return FIDELIS_TRY(reader.open_page(page_index, projection, fragments))
      .append_rows(output, projection, rows);
}

void set_page_rows(uint32_t page_index, std::span<const SiteRange> ranges,
                   proto::SitePageRows& message) {
  message.set_page_index(page_index);
  auto& run_lengths = *message.mutable_run_lengths();
  run_lengths.Reserve(static_cast<int>(2 * ranges.size()));
  uint32_t end = 0;
  for (const SiteRange range : ranges) {
    run_lengths.AddAlreadyReserved(range.first - end);
    run_lengths.AddAlreadyReserved(range.count);
    end = range.get_end();
  }
}

Result<std::vector<SiteRange>> parse_page_rows(const proto::SitePageRows& message,
                                               uint32_t site_count) {
  const std::span run_lengths(message.run_lengths().data(), message.run_lengths().size());
  std::vector<SiteRange> ranges(run_lengths.size() / 2);
  uint64_t end = 0;
  bool has_empty_range = ranges.empty();
  for (size_t index = 0; index < ranges.size(); ++index) {
    end += run_lengths[2 * index];
    ranges[index] = {static_cast<uint32_t>(end), run_lengths[(2 * index) + 1]};
    end += ranges[index].count;
    has_empty_range |= ranges[index].count == 0;
  }
  if (has_empty_range || run_lengths.size() % 2 != 0 || end > site_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid run_lengths for page_index={} of site_count={}",
                      message.page_index(), site_count);
  }
  return ranges;
}

}  // namespace fidelis
