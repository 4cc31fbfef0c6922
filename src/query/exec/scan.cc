#include "query/exec/scan.h"

#include "executor/coordinator_call.h"
#include "query/exec/plan_size.h"
#include "query/exec/scan_execution.h"

namespace fidelis {
namespace {

void cancel_scan(ScanExecution& execution) {
  execution.stop_scan({ErrorCode::kCancelled, "the scan was cancelled"});
}

}  // namespace

Scan::Scan(std::unique_ptr<ScanExecution> execution) : execution_(std::move(execution)) {}

Scan::~Scan() = default;

const ScanSnapshot& Scan::get_snapshot() const { return execution_->get_snapshot(); }

double Scan::estimate_stored_site_size(size_t batch_index) const {
  return execution_->estimate_stored_site_size(batch_index);
}

uint64_t Scan::count_span_sites(size_t batch_index) const {
  return execution_->count_span_sites(batch_index);
}

double Scan::estimate_stored_unit_size(size_t batch_index) const {
  return execution_->estimate_stored_unit_size(batch_index);
}

Result<std::vector<SelectedSiteSizes>> Scan::measure_selected_sites() const {
  return execution_->measure_selected_sites();
}

Result<MemoryTerm> Scan::measure_context() const { return execution_->measure_context(); }

void Scan::set_memory_limit(uint64_t limit_bytes) { execution_->set_memory_limit(limit_bytes); }

uint64_t Scan::count_regions() const { return execution_->count_regions(); }

const ScanRequest& Scan::get_request() const { return execution_->get_request(); }

uint64_t Scan::estimate_site_count(size_t batch_index) const {
  return execution_->estimate_site_count(batch_index);
}

const ScanStats& Scan::get_stats() const { return execution_->get_stats(); }

void Scan::pack_genotypes(std::span<const CallFields> fields) {
  execution_->pack_genotypes(fields);
}

void Scan::omit_cell_columns() { execution_->omit_cell_columns(); }

void Scan::set_region_probe(RegionProbe probe) { execution_->set_region_probe(std::move(probe)); }

void Scan::set_stop_token(const std::stop_token& stop_token) {
  cancellation_.emplace(stop_token, [this] { cancel_scan(*execution_); });
}

Status Scan::run_pipeline(const ProcessFunction& process, const ProgressCallback& progress) {
  const std::stop_callback cancellation(CoordinatorCallScope::get_stop_token(),
                                        [this] { cancel_scan(*execution_); });
  return execution_->run_pipeline(process, progress);
}

}  // namespace fidelis
