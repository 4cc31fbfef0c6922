#include "query/output/calls/call_schema.h"

#include <algorithm>
#include <array>

#include "query/plan/renamed_keys.h"
#include "query/plan/scan_client.h"

namespace fidelis {
namespace {

constexpr std::array<std::string_view, 5> kFixedColumnNames = {"CHROM", "POS", "REF", "ALT",
                                                               "SAMPLE"};

constexpr std::string_view kEndColumnName = "END";

std::vector<std::string> list_field_names(const ScanSnapshot& snapshot) {
  std::vector<std::string> names = {std::string(kGenotypeFieldName)};
  for (const ScanBatch& batch : snapshot.batches) {
    for (const proto::KeyDefinition& key : batch.manifest->format_keys()) {
      if (key.name().empty()) continue;
      if (std::ranges::count(names, key.name()) == 0) names.push_back(key.name());
    }
  }
  return names;
}

CallColumn describe_column(const ScanSnapshot& snapshot, const std::string& name) {
  if (name == kGenotypeFieldName)
    return {.name = name, .type = ValueType::kChar, .is_genotype = true};
  CallColumn column{std::ranges::count(kFixedColumnNames, name) > 0 ? "FORMAT/" + name : name};
  for (const ScanBatch& batch : snapshot.batches) {
    const std::optional<FieldId> field_id = find_field_id(*batch.manifest, name);
    if (!field_id) continue;
    const proto::KeyDefinition& key = batch.manifest->format_keys(*field_id);
    column.is_vector |= key.number() != "1";
    if (key.type() == "Integer") continue;
    column.type = key.type() == "Float" ? ValueType::kFloat : ValueType::kChar;
  }
  return column;
}

FetchedFields choose_fetched_fields(const ScanSnapshot& snapshot, const proto::Manifest& manifest,
                                    const std::vector<std::string>& names) {
  FetchedFields fields{.dependences = {AlleleDependence::kGenotype}};
  for (const std::string& name : names) {
    fields.field_indexes.push_back(name == kGenotypeFieldName ? std::optional<size_t>(0)
                                                              : std::nullopt);
  }
  for (int field_id = 0; field_id < manifest.format_keys_size(); ++field_id) {
    const proto::KeyDefinition& key = manifest.format_keys(field_id);
    if (key.name() == kGenotypeFieldName) continue;
    const AlleleDependence dependence = get_format_dependence(key, manifest, snapshot);
    if (const auto name = std::ranges::find(names, key.name()); name != names.end()) {
      fields.field_indexes[name - names.begin()] = fields.dependences.size();
    } else if (!lists_local_alleles(dependence)) {
      continue;
    }
    fields.field_ids.push_back(static_cast<FieldId>(field_id));
    fields.dependences.push_back(dependence);
  }
  return fields;
}

}  // namespace

Result<CallSchema> make_call_schema(const ScanSnapshot& snapshot,
                                    const std::optional<std::vector<std::string>>& field_names) {
  const std::vector<std::string> names = field_names ? *field_names : list_field_names(snapshot);
  CallSchema schema;
  for (const std::string& name : names) {
    if (std::ranges::count(names, name) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "field \"{}\" is listed twice", name);
    }
    const auto defines_field = [&](const ScanBatch& batch) {
      return find_field_id(*batch.manifest, name).has_value();
    };
    if (name == kEndColumnName && std::ranges::none_of(snapshot.batches, defines_field)) {
      schema.columns.push_back({.name = name, .is_end = true});
      continue;
    }
    if (field_names && name != kGenotypeFieldName) {
      FIDELIS_TRY(check_field_names({.field_names = std::vector{name}}, snapshot.format_keys));
    }
    schema.columns.push_back(describe_column(snapshot, name));
  }
  if (field_names)
    FIDELIS_TRY(check_renamed_keys(snapshot, KeyKind::kFormat, *field_names, *field_names));
  for (const ScanBatch& batch : snapshot.batches) {
    schema.batches.push_back(choose_fetched_fields(snapshot, *batch.manifest, names));
  }
  return schema;
}

}  // namespace fidelis
