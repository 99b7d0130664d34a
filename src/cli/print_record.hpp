// The file "printed-lines", in which a launcher records how much standard output has appeared.
#pragma once

#include <optional>
#include <string>

#include "cluster/agent_config.hpp"
#include "cluster/printed_lines.hpp"
#include "platform/disk.hpp"

namespace reprise::cli {

/// A write of lines to a regular file, which is recorded before it starts.
struct PendingWrite {
  std::string path;
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t hash = 0;
  std::uint64_t line_count = 0;  ///< The number of printed lines after the write.
};

struct PrintRecord {
  std::uint64_t line_count = 0;
  std::uint64_t branch = 0;  ///< See RunHistory::output_branch.
  cluster::LineHashes last_lines{};
  std::optional<PendingWrite> pending_write{};
  std::string run_id{};  ///< Of the run that has printed the lines. Empty if it is unknown.
  /// If 0.4 has stopped the run and this machine has no log of it, the nodes that have one.
  std::vector<NodeId> logging_nodes{};
};

/// Describes the next write of `text` to `descriptor`, which is the regular file `path`.
PendingWrite describe_write(int descriptor, const std::string& path, std::string_view text, std::uint64_t line_count);

/// The result may overwrite a longer one.
std::string format_print_record(const PrintRecord& record);
/// A pending write counts as printed if its file has its bytes, also under a new name in the same directory. If that
/// file ends before the write, the count is 0. A missing file counts as an empty record.
PrintRecord read_print_record(const Path& path);

}  // namespace reprise::cli
