#include "client/api/api_states.h"
#include "model/header_line.h"

namespace fidelis::api {
namespace {

ScanSnapshot convert_snapshot(const fidelis::ScanSnapshot& snapshot) {
  ScanSnapshot result{.revision = snapshot.revision};
  for (const fidelis::ScanBatch& batch : snapshot.batches) {
    const proto::Manifest& manifest = *batch.manifest;
    result.batches.push_back({manifest.batch_name(),
                              manifest.header_text(),
                              {batch.sample_names.begin(), batch.sample_names.end()}});
    for (const FieldId field_id : batch.field_ids) {
      result.batches.back().field_names.push_back(manifest.format_keys(field_id).name());
    }
  }
  for (const proto::Contig& contig : snapshot.contigs) {
    result.contigs.push_back({contig.name(), contig.length()});
  }
  return result;
}

}  // namespace

std::vector<std::string> ScanBatch::list_key_names() const {
  std::vector<std::string> names;
  for (const HeaderLine& line : parse_header_lines(header_text)) {
    if (line.dictionary_index < 0 || line.get_kind() == "contig") continue;
    names.resize(std::max<size_t>(names.size(), line.dictionary_index + 1));
    names[line.dictionary_index] = line.find_attribute("ID");
  }
  return names;
}

Scan::Scan(std::unique_ptr<State> state) : state_(std::move(state)) {}
Scan::~Scan() = default;

const ScanSnapshot& Scan::get_snapshot() const {
  std::call_once(state_->snapshot_flag,
                 [&] { state_->snapshot = convert_snapshot(state_->scan->get_snapshot()); });
  return state_->snapshot;
}

void Scan::cancel_scan() { state_->stop_source.request_stop(); }

const ScanStats& Scan::get_stats() const { return state_->scan->get_stats(); }

Status Scan::run_pipeline(const std::function<Result<ConsumeFunction>(RowBlock&)>& process) {
  return state_->scan->run_scan<ConsumeFunction>(
      [&](fidelis::RowBlock& block) {
        RowBlock converted = convert_block(std::move(block));
        return process(converted);
      },
      [](const ConsumeFunction& consume) { return consume(); });
}

}  // namespace fidelis::api
