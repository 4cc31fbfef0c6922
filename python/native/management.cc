#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/vector.h>

#include "blocking_call.h"
#include "client/data_management.h"
#include "connection.h"
#include "conversion.h"
#include "executor/catalog_queries.h"
#include "formats/output_format.h"
#include "ingest/batch_commit.h"
#include "ingest/ingester.h"
#include "model/declaration_lines.h"
#include "query/selection/gene_import.h"
#include "query/selection/output_path_check.h"
#include "string_caster.h"

/// Each function returns the members of a class of fidelis.results as a tuple.
namespace fidelis::python {
namespace {

namespace nb = nanobind;
using Names = std::vector<std::string>;

nb::tuple convert_ingest_stats(const IngestStats& stats) {
  return nb::make_tuple(stats.sample_count, stats.site_count, stats.was_already_stored);
}

nb::tuple run_ingest(const Connection& connection, const std::string& batch_name,
                     const Names& paths, const std::optional<Names>& position_fields,
                     bool allows_reused_names, const std::optional<std::string>& unlisted,
                     const std::optional<std::string>& callable_path,
                     const std::optional<std::pair<int64_t, int64_t>>& part_numbers,
                     bool commits_at_eof) {
  std::optional<IngestPart> part;
  if (part_numbers) part = {part_numbers->first, part_numbers->second};
  const auto ingester = std::make_shared<Ingester>(
      connection.session, IngestOptions{.batch_name = batch_name,
                                        .paths = paths,
                                        .part = part,
                                        .commits_at_eof = commits_at_eof,
                                        .position_fields = position_fields,
                                        .allows_reused_names = allows_reused_names,
                                        .unlisted = take_value(parse_unlisted(unlisted)),
                                        .callable_path = callable_path,
                                        .thread_count = connection.pool->get_max_thread_count()});
  return convert_ingest_stats(call_cancellable(
      [=](const std::stop_token& stop_token) { return ingester->ingest_batch(stop_token); }));
}

nb::tuple commit_ingest(const Connection& connection, const std::string& batch_name) {
  const IngestOptions options{.batch_name = batch_name,
                              .thread_count = connection.pool->get_max_thread_count()};
  return convert_ingest_stats(
      call_blocking([=] { return commit_parts(connection.session, options); }));
}

bool abort_ingest(const Connection& connection, const std::string& batch_name) {
  return call_blocking([=] { return abort_parts(*connection.session, batch_name); });
}

ScanRequest resolve_batches(const Connection& connection, const Selection& selection) {
  return call_blocking([=] { return resolve_selection(*connection.session, selection); });
}

nb::list fetch_samples(const Connection& connection, const Selection& selection) {
  const ScanRequest request = resolve_batches(connection, selection);
  return convert_texts(call_blocking(
      [=] { return list_samples(*connection.session, request.batch_names, request.freeze_name); }));
}

bool has_sample(const Connection& connection, const std::string& name) {
  return call_blocking([=] { return find_unknown_samples(*connection.session, {&name, 1}); })
      .empty();
}

nb::list fetch_batches(const Connection& connection, const Selection& selection) {
  const std::string freeze_name = resolve_batches(connection, selection).freeze_name;
  nb::list list;
  for (const proto::BatchSummary& batch :
       call_blocking([=] { return list_batches(*connection.session, freeze_name); })) {
    const std::string policy_name(get_policy_name(batch.unlisted_policy()));
    list.append(nb::make_tuple(batch.name(), batch.sample_count(), batch.withdrawn_sample_count(),
                               batch.site_count(), convert_texts(batch.format_keys()),
                               policy_name.empty() ? std::nullopt : std::optional(policy_name),
                               batch.callable_range_count()));
  }
  return list;
}

nb::tuple convert_freeze(const proto::FreezeSummary& freeze) {
  return nb::make_tuple(freeze.name(), convert_texts(freeze.batch_names()), freeze.sample_count());
}

nb::tuple request_freeze(const Connection& connection, const std::string& name) {
  return convert_freeze(call_blocking([=] { return create_freeze(*connection.session, name); }));
}

nb::list fetch_freezes(const Connection& connection) {
  nb::list list;
  for (const auto& freeze : call_blocking([=] { return list_freezes(*connection.session); })) {
    list.append(convert_freeze(freeze));
  }
  return list;
}

nb::tuple request_withdrawal(const Connection& connection, const std::optional<Names>& sample_names,
                             const std::optional<std::string>& batch_name, bool is_dry_run,
                             const std::optional<Names>& kept_info_keys, bool keeps_no_info_keys,
                             bool allows_reused_names) {
  const Withdrawal withdrawal{sample_names,   batch_name,         is_dry_run,
                              kept_info_keys, keeps_no_info_keys, allows_reused_names};
  const proto::WithdrawResponse response =
      call_blocking([=] { return withdraw_data(connection.session, withdrawal); });
  return nb::make_tuple(response.sample_count(), convert_texts(response.batch_names()),
                        convert_texts(response.erased_info_keys()),
                        convert_texts(response.undecided_info_keys()));
}

void check_export_path(const std::string& path, const std::string& output_type,
                       const Selection& selection) {
  for (const auto& output_path :
       list_output_paths(take_value(choose_output_format(output_type, path)), path)) {
    if (const Status status = check_output_path(output_path, "", selection); !status)
      raise_error(status.get_error());
  }
}

size_t run_gene_import(const Connection& connection, const std::string& path) {
  return call_blocking([=] { return import_genes(*connection.session, path); });
}

}  // namespace

void bind_management(nb::module_& module) {
  module.def("ingest_batch", run_ingest, nb::arg(), nb::arg(), nb::arg(), nb::arg().none(),
             nb::arg(), nb::arg().none(), nb::arg().none(), nb::arg().none(), nb::arg());
  module.def("commit_ingest", commit_ingest);
  module.def("abort_ingest", abort_ingest);
  module.def("list_samples", fetch_samples);
  module.def("has_sample", has_sample);
  module.def("list_batches", fetch_batches);
  module.def("create_freeze", request_freeze);
  module.def("list_freezes", fetch_freezes);
  module.def("withdraw_data", request_withdrawal, nb::arg(), nb::arg().none(), nb::arg().none(),
             nb::arg(), nb::arg().none(), nb::arg(), nb::arg());
  module.def("check_export_path", check_export_path);
  module.def("import_genes", run_gene_import);
}

}  // namespace fidelis::python
