#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/set.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include "blocking_call.h"
#include "connection.h"
#include "conversion.h"
#include "executor/catalog_queries.h"
#include "matrix/variant_matches.h"
#include "query.h"
#include "query/output/arrays/array_scan.h"
#include "query/output/arrays/row_index.h"
#include "query/plan/variant_search.h"
#include "string_caster.h"

/// The reads of fidelis.dataset. What its tasks hold consists of built-in types, so it pickles.
namespace fidelis::python {
namespace {

namespace nb = nanobind;
using PlainRanges = std::map<std::string, std::vector<std::pair<int64_t, int64_t>>>;
using PlainExtents =
    std::pair<uint32_t, std::map<std::string, std::tuple<uint8_t, uint32_t, bool>>>;
using PlainPlan = std::tuple<nb::bytes, std::vector<std::string>, std::vector<std::string>,
                             KeyVersions, std::vector<double>, bool, std::optional<nb::bytes>,
                             std::set<uint64_t>, std::vector<std::string>,
                             std::map<std::string, nb::bytes>, std::vector<std::string>>;

struct DatasetIndex : RowIndex {
  /// The listed samples that `batch_names` have, after reading their file.
  std::vector<std::string> sample_names;
};

/// Leaves out the excluded samples of other batches, whose withdrawal would make the names unknown.
Result<std::vector<std::string>> list_pinned_samples(Session& session, const ScanRequest& request,
                                                     const RowIndex& index) {
  if (!request.excludes_samples) return request.sample_names;
  const std::vector<size_t> unknown_indexes =
      FIDELIS_TRY(find_unknown_samples(session, request.sample_names, index.batch_names));
  std::vector<std::string> names;
  for (size_t name_index = 0; name_index < request.sample_names.size(); ++name_index) {
    if (std::ranges::binary_search(unknown_indexes, name_index)) continue;
    names.push_back(request.sample_names[name_index]);
  }
  return names;
}

DatasetIndex run_index(const Connection& connection, const Query& query, uint64_t chunk_row_count) {
  return call_cancellable([=](const std::stop_token& stop_token) {
    return query.start_query(*connection.session, [&](ScanRequest request) -> Result<DatasetIndex> {
      FIDELIS_TRY(resolve_variants(*connection.scan_client, request));
      RowIndex index = FIDELIS_TRY(
          index_rows(*connection.scan_client, request, query.options, chunk_row_count, stop_token));
      auto sample_names = FIDELIS_TRY(list_pinned_samples(*connection.session, request, index));
      return DatasetIndex{std::move(index), std::move(sample_names)};
    });
  });
}

nb::list convert_chunks(const DatasetIndex& index) {
  nb::list list;
  for (const RowChunk& chunk : index.chunks) {
    PlainRanges regions;
    for (const auto& [contig, ranges] : chunk.regions) {
      for (const auto [start, end] : ranges) regions[contig].emplace_back(start, end);
    }
    list.append(nb::make_tuple(regions, chunk.contig_index, chunk.position, chunk.skipped_row_count,
                               chunk.row_count));
  }
  return list;
}

PlainExtents convert_extents(const DatasetIndex& index) {
  PlainExtents extents{index.extents.allele_count, {}};
  for (const auto& [name, key] : index.extents.keys) {
    extents.second[name] = {static_cast<uint8_t>(key.shape.type), key.shape.value_count,
                            key.needs_mask};
  }
  return extents;
}

NamedExtents restore_extents(const PlainExtents& plain) {
  NamedExtents extents{.allele_count = plain.first};
  for (const auto& [name, key] : plain.second) {
    const auto [type, value_count, needs_mask] = key;
    extents.keys[name] = {{static_cast<ValueType>(type), value_count}, needs_mask};
  }
  return extents;
}

PlainPlan convert_plan(const DatasetIndex& index) {
  const DatasetPlan& plan = index.plan;
  const std::string token = plan.dependencies.SerializeAsString();
  std::optional<nb::bytes> variants;
  if (plan.variants) {
    const std::string bytes = plan.variants->serialize_bytes();
    variants.emplace(bytes.data(), bytes.size());
  }
  std::map<std::string, nb::bytes> private_site_keys;
  for (const auto& [name, keys] : plan.private_site_keys)
    private_site_keys.emplace(name, nb::bytes(keys->data(), std::span(*keys).size_bytes()));
  return {nb::bytes(token.data(), token.size()),
          plan.contig_order,
          plan.stored_ploidy_batch_names,
          plan.key_versions,
          plan.stored_site_sizes,
          plan.has_implicit_info_keys,
          variants,
          plan.optional_attempt_ids,
          plan.filter_names,
          private_site_keys,
          plan.renamed_key_names};
}

DatasetPlan restore_plan(const PlainPlan& plain) {
  const auto& [token, contig_order, batch_names, key_versions, site_sizes, has_implicit_info_keys,
               variants, optional_attempt_ids, filter_names, private_site_keys, renamed_key_names] =
      plain;
  DatasetPlan plan{{}, contig_order, batch_names, key_versions, site_sizes, has_implicit_info_keys};
  plan.optional_attempt_ids = optional_attempt_ids;
  plan.filter_names = filter_names;
  plan.renamed_key_names = renamed_key_names;
  for (const auto& [name, bytes] : private_site_keys) {
    std::vector<uint64_t> keys(bytes.size() / sizeof(uint64_t));
    std::copy_n(bytes.c_str(), std::span(keys).size_bytes(), reinterpret_cast<char*>(keys.data()));
    plan.private_site_keys[name] = std::make_shared<const std::vector<uint64_t>>(std::move(keys));
  }
  if (!plan.dependencies.ParseFromArray(token.c_str(), static_cast<int>(token.size())))
    throw nb::value_error("invalid snapshot token");
  if (variants) {
    plan.variants = std::make_shared<VariantMatches>(
        take_value(VariantMatches::parse_bytes({variants->c_str(), variants->size()})));
  }
  return plan;
}

RegionSet restore_regions(const PlainRanges& plain) {
  RegionSet::RangesByContig regions;
  for (const auto& [contig, ranges] : plain) {
    for (const auto& [start, end] : ranges) regions[contig].push_back({start, end});
  }
  return RegionSet(std::move(regions));
}

/// Returns the arrays among `array_names`, and whether a row left AF undefined.
nb::tuple read_row_chunk(const Connection& connection, const Query& query,
                         const PlainRanges& regions, const PlainExtents& extents,
                         const PlainPlan& plain_plan, const std::set<std::string>& array_names) {
  const DatasetPlan plan = restore_plan(plain_plan);
  auto [arrays, has_undeclared_cells] =
      call_cancellable([=](const std::stop_token& stop_token) -> Result<std::pair<ArraySet, bool>> {
        const View view =
            FIDELIS_TRY(query.start_query(*connection.session, [&](ScanRequest request) {
              request.regions = restore_regions(regions);
              request.loads_sample_names = false;
              return open_dataset_view(*connection.scan_client, std::move(request), query.options,
                                       plan);
            }));
        view.scan->set_stop_token(stop_token);
        ArraySet rows = FIDELIS_TRY(read_arrays(view, *connection.pool, restore_extents(extents)));
        return std::pair(std::move(rows), view.plan.matrix->has_undeclared_cells.load());
      });
  std::erase_if(arrays, [&](const Array& array) { return !array_names.contains(array.name); });
  return nb::make_tuple(convert_arrays(arrays), has_undeclared_cells);
}

}  // namespace

void bind_dataset(nb::module_& module) {
  nb::class_<DatasetIndex>(module, "RowIndex")
      .def_prop_ro("chunks", convert_chunks)
      .def_prop_ro("extents", convert_extents)
      .def_prop_ro("header_arrays",
                   [](const DatasetIndex& index) { return convert_arrays(index.header_arrays); })
      .def_prop_ro("empty_arrays",
                   [](const DatasetIndex& index) { return convert_arrays(index.empty_arrays); })
      .def_ro("key_names", &DatasetIndex::key_names)
      .def_ro("computed_array_names", &DatasetIndex::computed_array_names)
      .def_ro("warnings", &DatasetIndex::warnings)
      .def_ro("batch_names", &DatasetIndex::batch_names)
      .def_prop_ro("plan", convert_plan)
      .def_ro("sample_names", &DatasetIndex::sample_names);
  module.def("index_rows", run_index);
  module.def("read_row_chunk", read_row_chunk);
}

}  // namespace fidelis::python
