#include <fmt/format.h>

#include "cli/commands.h"
#include "status/folder.h"

namespace taketurns {

void add_status_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand("status", "Say what running jobs wait for, from their status files");
  const auto folder = std::make_shared<std::string>();
  command.add_option("DIR", *folder, "The jobs' TAKETURNS_STATUS_DIR")->required();
  command.callback([folder] { fmt::print("{} status files\n", status::status_files(*folder).size()); });
}

}  // namespace taketurns
