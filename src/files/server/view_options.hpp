#pragma once

#include <string>
#include <vector>

#include "files/server/input_log.hpp"

namespace reprise::files {

class WriterNotes;

/// The constant configuration of a FileView. Paths are absolute.
struct ViewOptions {
  std::string working_directory;
  std::string run_directory;
  std::string journal_parent_directory;
  std::string private_directory;  ///< For the copies of this process. It is created on demand, and removed at the end.
  std::string backup_directory;   ///< See back_up_file().
  std::string history_id;
  std::vector<std::string> direct_paths{};
  WriterNotes* writer_notes = nullptr;  ///< Null if all nodes are on one machine.
  bool are_outputs_local = false;  ///< An output stays on the machine of its task, which may not be that of rank 0.
  std::string pin_directory{};     ///< Has a copy of the program's executable under its absolute path.
  InputLog::Options input_log{};
  std::uint64_t invocation_id = 0;
  std::uint64_t command_hash = 0;
  bool may_start_branch = false;       ///< The user has selected the checkpoint, or accepted a changed program.
  std::string standard_output_path{};  ///< See AgentConfig::standard_output_path.

  [[nodiscard]] bool has_other_machines() const { return writer_notes != nullptr; }
};

}  // namespace reprise::files
