#include "cli/command.h"
#include "cli/standard_streams.h"
#include "query/selection/gene_import.h"

namespace fidelis {
namespace {

void add_genes_commands(CommandLine& command_line) {
  const auto path = std::make_shared<std::string>();
  CLI::App& command = command_line.add_command(
      "genes import", "Replace the gene annotation", [&command_line, path]() -> Status {
        const std::shared_ptr<Session> session = FIDELIS_TRY(command_line.open_session());
        print_diagnostic("imported {} genes\n", FIDELIS_TRY(import_genes(*session, *path)));
        return {};
      });
  command.add_option("FILE", *path, "GFF3, GTF or BED, plain or gzip; - is stdin")->required();
  command_line.add_command("genes confirm",
                           "Accept the gene annotation of 0.2.0 or earlier as it is stored",
                           [&command_line]() -> Status {
                             return confirm_genes(*FIDELIS_TRY(command_line.open_session()));
                           });
}

const CommandRegistration kRegistration(add_genes_commands);

}  // namespace
}  // namespace fidelis
