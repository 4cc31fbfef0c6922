#include "query/selection/shard_selection.h"

#include <algorithm>
#include <charconv>

#include "base/byte_io.h"
#include "base/digest.h"
#include "query/selection/shard_regions.h"
#include "query/selection/variant_selection.h"

namespace fidelis {
namespace {

constexpr uint32_t kMaxShardCount = 1'000'000;

Result<Shard> parse_shard(std::string_view text) {
  const auto parse_count = [](std::string_view digits) {
    uint32_t value = 0;
    return std::from_chars(digits.begin(), digits.end(), value).ptr == digits.end() ? value : 0;
  };
  if (const size_t slash = text.find('/'); slash != std::string_view::npos) {
    Shard shard{parse_count(text.substr(0, slash)), parse_count(text.substr(slash + 1))};
    if (shard.number >= 1 && shard.number <= shard.count && shard.count <= kMaxShardCount)
      return shard;
  }
  return make_error(ErrorCode::kInvalidArgument, "shard \"{}\" is not I/N with 1 <= I <= N <= {}",
                    text, kMaxShardCount);
}

Result<proto::GetSiteDensityResponse> fetch_site_density(Session& session,
                                                         const ScanRequest& request) {
  proto::GetSiteDensityRequest message;
  message.set_freeze_name(request.freeze_name);
  return session.call_coordinator<proto::GetSiteDensityResponse>(message);
}

/// Puts the contigs of `first_names` first, as a scan does. Returns whether that changed the order.
bool reorder_contigs(std::span<const std::string> first_names, proto::SiteDensity& density) {
  // The rank and the index of each contig.
  std::vector<std::pair<ptrdiff_t, int>> order;
  order.reserve(density.contigs_size());
  for (int index = 0; index < density.contigs_size(); ++index) {
    const auto name = std::ranges::find(first_names, density.contigs(index).contig());
    order.emplace_back(name - first_names.begin(), index);
  }
  if (std::ranges::is_sorted(order)) return false;
  std::ranges::sort(order);
  auto contigs = std::exchange(*density.mutable_contigs(), {});
  for (const auto& [rank, index] : order) *density.add_contigs() = std::move(contigs[index]);
  return true;
}

RegionSet select_all_contigs(const proto::GetSiteDensityResponse& freeze) {
  RegionSet::RangesByContig ranges;
  for (const proto::ContigDensity& contig : freeze.density().contigs())
    ranges[contig.contig()].emplace_back();
  return RegionSet(std::move(ranges));
}

RegionSet remove_withdrawn_contigs(const proto::GetSiteDensityResponse& freeze,
                                   const RegionSet& regions) {
  RegionSet::RangesByContig ranges = regions.get_contigs();
  for (const std::string& contig : freeze.withdrawn_contigs()) ranges.erase(contig);
  return RegionSet(std::move(ranges));
}

/// Covers the regions too, since a freeze does not pin the gene annotation.
std::string compute_shard_digest(const Shard& shard, const RegionSet& regions) {
  Bytes bytes;
  append_bytes(bytes, view_as_bytes(shard.content_digest));
  append_fixed(bytes, shard.count);
  for (const auto& [contig, ranges] : regions.get_contigs()) {
    append_varint(bytes, contig.size());
    append_bytes(bytes, view_as_bytes(contig));
    append_varint(bytes, ranges.size());
    for (const auto [start, end] : ranges) {
      append_fixed(bytes, start);
      append_fixed(bytes, end);
    }
  }
  return compute_digest(bytes).format_hex();
}

std::vector<std::string> sort_distinct_names(std::vector<std::string> names) {
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return names;
}

/// Adds what `request` selects besides its regions. A default changes no digest.
void add_shard_selection(ScanRequest& request) {
  if (request.includes_all_sites) add_shard_option("all_sites", "1", request);
  if (request.variant_query) {
    add_shard_option("variants", request.variant_query->list.compute_digest().format_hex(),
                     request);
  }
  add_shard_list("batches", sort_distinct_names(request.batch_names), request);
  if (request.excludes_samples) {
    add_shard_list("excluded_samples", sort_distinct_names(request.sample_names), request);
  } else {
    add_shard_list("samples", request.sample_names, request);
  }
}

}  // namespace

Result<RegionSet> select_shard(Session& session, std::string_view text, ScanRequest& request) {
  Shard shard = FIDELIS_TRY(parse_shard(text));
  if (request.freeze_name.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--shard needs --freeze, so that all shards read the same batches");
  }
  auto freeze = FIDELIS_TRY(fetch_site_density(session, request));
  const bool is_reordered = reorder_contigs(request.contig_order, *freeze.mutable_density());
  const bool selects_all_contigs = !request.regions;
  if (selects_all_contigs) request.regions = select_all_contigs(freeze);
  shard.content_digest = freeze.content_digest();
  shard.digest = compute_shard_digest(shard, *request.regions);
  RegionSet other_ranges = list_other_shard_ranges(freeze.density(), *request.regions, shard);
  request.regions = cut_shard_regions(freeze.density(), *request.regions, shard);
  if (selects_all_contigs) request.regions = remove_withdrawn_contigs(freeze, *request.regions);
  request.shard = std::move(shard);
  // An earlier version has cut the same freeze at other boundaries.
  if (freeze.density().has_coarse_bounds()) add_shard_option("bounds", "coarse", request);
  add_shard_selection(request);
  if (is_reordered) add_shard_list("contig_order", request.contig_order, request);
  return other_ranges;
}

void add_shard_option(std::string_view name, std::string_view value, ScanRequest& request) {
  if (!request.shard) return;
  const std::string text = fmt::format("{} {}={}", request.shard->digest, name, value);
  request.shard->digest = compute_digest(view_as_bytes(text)).format_hex();
}

void add_shard_list(std::string_view name, std::span<const std::string> values,
                    ScanRequest& request) {
  if (!request.shard || values.empty()) return;
  DigestBuilder builder;
  for (const std::string& value : values)
    builder.add_bytes(view_as_bytes(fmt::format("{}:{}", value.size(), value)));
  add_shard_option(name, builder.get_digest().format_hex(), request);
}

std::string format_shard_header(const std::optional<Shard>& shard) {
  if (!shard) return "";
  return fmt::format("##fidelis_shard={}/{}\n##fidelis_snapshot_digest={}\n", shard->number,
                     shard->count, shard->digest);
}

}  // namespace fidelis
