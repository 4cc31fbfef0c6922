#pragma once

#include "executor/session.h"
#include "formats/tables/sample_table.h"

/// Checks the readings of a sample table against the store's sample names.
namespace fidelis {

/// Reads a list or table of samples. It is refused if it is empty, or if text that was taken for a
/// header, a title or another column names a sample of the store, or of the given freeze.
Result<SampleList> load_sample_table(Session& session, const std::filesystem::path& path,
                                     SampleColumns columns = SampleColumns::kName,
                                     const std::string& freeze_name = "",
                                     const std::string& group_column = "");

/// As load_sample_table() with SampleColumns::kCertainName. It also refuses a last line without a
/// terminator whose name is a prefix of another sample's. With `is_unattended` nobody confirms the
/// names, so it refuses every such line, and a pipe.
Result<std::vector<std::string>> load_withdrawal_list(Session& session,
                                                      const std::filesystem::path& path,
                                                      bool is_unattended);

}  // namespace fidelis
