#pragma once

#include <fidelis/fidelis.h>

#include <filesystem>
#include <nlohmann/json.hpp>

namespace fidelis::bench {

/// Runs a query of main_benchmark/queries.py through the C++ API, and returns its checksum. Adds
/// the scan's statistics to `record`.
Result<uint64_t> run_scan_query(ScanClient& client, const nlohmann::json& query,
                                nlohmann::json& record);

/// The same through the CLI. The command's files go to `output_directory`, which is then deleted.
Result<uint64_t> run_command_query(const std::string& program, const std::string& config_path,
                                   const nlohmann::json& query,
                                   const std::filesystem::path& output_directory);

}  // namespace fidelis::bench
