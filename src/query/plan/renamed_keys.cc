#include "query/plan/renamed_keys.h"

#include <algorithm>

#include "model/renamed_id.h"

namespace fidelis {
namespace {

const auto& get_keys(const proto::Manifest& manifest, KeyKind kind) {
  return kind == KeyKind::kInfo ? manifest.info_keys() : manifest.format_keys();
}

void add_renamed_keys(const proto::Manifest& manifest, KeyKind kind,
                      std::vector<std::string>& names) {
  const std::string prefix = make_renamed_id_prefix(manifest.batch_name());
  for (const proto::KeyDefinition& key : get_keys(manifest, kind)) {
    if (key.name().starts_with(prefix)) names.push_back(key.name());
  }
}

}  // namespace

std::vector<std::string> list_renamed_keys(const ScanSnapshot& snapshot) {
  std::vector<std::string> names;
  for (const ScanBatch& batch : snapshot.batches) {
    for (const KeyKind kind : {KeyKind::kInfo, KeyKind::kFormat})
      add_renamed_keys(*batch.manifest, kind, names);
  }
  return names;
}

Status check_renamed_keys(const ScanSnapshot& snapshot, KeyKind kind,
                          std::optional<std::span<const std::string>> names,
                          std::span<const std::string> known_names) {
  for (const ScanBatch& batch : snapshot.batches) {
    if (batch.sample_indexes.empty()) continue;
    std::vector<std::string> new_names;
    add_renamed_keys(*batch.manifest, kind, new_names);
    std::erase_if(new_names, [&](const std::string& name) {
      return std::ranges::count(known_names, name) > 0;
    });
    if (new_names.empty()) continue;
    const auto may_be_former_name = [&](const std::string& name) {
      return !name.starts_with(kRenamedIdPrefix) && !is_abbreviation(name) &&
             !is_interpreted_id(name) &&
             std::ranges::count(get_keys(*batch.manifest, kind), name,
                                &proto::KeyDefinition::name) == 0;
    };
    if (names && std::ranges::none_of(*names, may_be_former_name)) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "a withdrawal has renamed one {} key of batch \"{}\" to "
        "\"{}\", which may be a requested one; name it too, or query the batch separately",
        kind == KeyKind::kInfo ? "INFO" : "FORMAT", batch.manifest->batch_name(), new_names[0]);
  }
  return {};
}

}  // namespace fidelis
