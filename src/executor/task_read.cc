#include "executor/task_read.h"

#include <algorithm>
#include <numeric>

#include "executor/tuning.h"
#include "operators/task_selection.h"
#include "rpc/message.h"

namespace fidelis {

PreparedTask prepare_task(const proto::Manifest& manifest, uint32_t site_group_index,
                          const TileSamples& samples, proto::TileTask task,
                          uint64_t estimated_result_bytes) {
  set_task_samples(samples.sample_indexes, samples.tile_sample_count, task);
  TileReadShape shape =
      make_read_shape(manifest, site_group_index, samples,
                      std::vector<FieldId>(task.field_ids().begin(), task.field_ids().end()));
  shape.selected_site_count = std::reduce(task.site_counts().begin(), task.site_counts().end());
  shape.site_run_count = task.site_counts_size();
  // Tasks share a request by this size, so it must also keep large tasks within one message.
  constexpr uint64_t kRequestBytesPerResultByte =
      kMaxMessageBytes / 2 / tuning::kMaxTaskResponseBytes;
  const uint64_t result_bytes =
      std::max(estimated_result_bytes, task.ByteSizeLong() / kRequestBytesPerResultByte);
  return {std::make_shared<const proto::TileTask>(std::move(task)), shape, result_bytes};
}

std::shared_ptr<const SlotSources> make_task_sources(SlotSources sources) {
  for (RankedSource& ranked : sources.ranking) ranked.runs_on_node = true;
  return std::make_shared<const SlotSources>(std::move(sources));
}

std::shared_ptr<SlotRead> start_task_read(FetchContext& context, const PreparedTask& prepared,
                                          SlotSources sources, std::function<void()> end_callback) {
  return SlotRead::start_read(context, make_task_sources(std::move(sources)),
                              {.make_task = [task = prepared.task] { return task; },
                               .estimated_result_bytes = prepared.estimated_result_bytes,
                               .end_callback = std::move(end_callback)});
}

}  // namespace fidelis
