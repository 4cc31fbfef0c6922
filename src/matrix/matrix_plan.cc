#include "matrix/matrix_plan.h"

#include <algorithm>

namespace fidelis {
namespace {

constexpr int32_t kEmptyFilterIndex = -1;

TypedValue read_filters(const SiteBlock& sites, uint32_t site_index) {
  ByteReader reader(sites.filters.get_value(site_index));
  const TypedValue filters = read_typed_value(reader).value_or(TypedValue{});
  return filters.is_integer() ? filters : TypedValue{};
}

std::optional<Unlisted> get_declaration(const proto::Manifest& manifest) {
  if (manifest.unlisted_policy() == proto::UNLISTED_POLICY_REFERENCE) return Unlisted::kReference;
  if (manifest.unlisted_policy() == proto::UNLISTED_POLICY_MISSING) return Unlisted::kMissing;
  return std::nullopt;
}

}  // namespace

BatchRules::BatchRules(const std::shared_ptr<const proto::Manifest>& manifest,
                       const std::vector<uint32_t>& sample_indexes, const MatrixOptions& options)
    : schema(make_record_schema(*manifest, options.mask)),
      sample_count(static_cast<uint32_t>(sample_indexes.size())),
      unlisted(options.unlisted ? options.unlisted : get_declaration(*manifest)),
      has_reference_blocks(manifest->has_reference_blocks()),
      may_have_reference_blocks(has_reference_blocks) {
  if (!has_batch_profile(*manifest)) {
    may_have_reference_blocks =
        schema.fields.block_length ||
        std::ranges::count(manifest->info_keys(), "END", &proto::KeyDefinition::name) > 0;
  }
  if (unlisted == Unlisted::kReference) {
    assumption = std::make_shared<ReferenceAssumption>(manifest, sample_indexes);
  }
  if (!options.filter_names) return;
  filter_indexes_.emplace();
  for (const std::string& name : *options.filter_names) {
    const std::optional<int32_t> index =
        name == "." ? kEmptyFilterIndex : find_dictionary_index(*manifest, "FILTER", name);
    if (index) filter_indexes_->push_back(*index);
  }
}

bool BatchRules::has_listed_filter(const SiteBlock& sites, uint32_t site_index) const {
  const TypedValue filters = read_filters(sites, site_index);
  for (size_t index = 0; index < filters.shape.value_count; ++index) {
    if (std::ranges::count(*filter_indexes_, filters.get_integer(index)) > 0) return true;
  }
  return filters.data.empty() && std::ranges::count(*filter_indexes_, kEmptyFilterIndex) > 0;
}

bool BatchRules::block_passes_filters(const SiteBlock& sites, uint32_t site_index) const {
  return passes_filters(sites, site_index) || read_filters(sites, site_index).data.empty();
}

}  // namespace fidelis
