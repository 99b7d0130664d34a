// How `reprise collect` reaches the run directories of a run's machines.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "checkpoint/protocol.hpp"
#include "checkpoint/stored_state.hpp"
#include "cli/node_discovery.hpp"

namespace reprise::storage {

struct CopyRequest {
  enum class Kind : std::uint8_t {
    list_states,   ///< Returns the StoredStates, from serialize().
    describe,      ///< Returns the CopyInventory of `run`. Later requests ignore the directories of other runs.
    read_blocks,   ///< Returns `blocks` of `pack`.
    release,       ///< Removes the copies up to `epoch` and `position`, and the parts of the stores `paths`.
    finish,        ///< Ends the server, with a failure if `epoch` is 0.
    hash_store,    ///< Returns the files::hash_output() of `paths[0]`, or an empty text if that is no store.
    read_changes,  ///< Returns the list of the nodes' files with files::final_changes_name.
    read_modes     ///< Returns the list of the modes of the directories `paths`, with 0 for a missing one.
  };
  Kind kind = Kind::describe;
  Pack pack{};
  std::vector<Block> blocks{};
  std::uint64_t epoch = 0;
  std::vector<std::string> paths{};
  std::uint64_t position = 0;
  std::string run{};  ///< A StoredState, from serialize().
  static auto get_fields(auto& self) {
    return std::tie(self.kind, self.pack, self.blocks, self.epoch, self.paths, self.position, self.run);
  }
};

struct CopyInventory {
  std::uint64_t released_epoch = 0;
  std::uint64_t released_position = 0;
  std::vector<std::string> file_names;
  /// The packs that are beside a marker of their own release, as after a backup was unpacked over the directory.
  std::vector<std::string> restored_file_names;
  static auto get_fields(auto& self) {
    return std::tie(self.released_epoch, self.released_position, self.file_names, self.restored_file_names);
  }
};

}  // namespace reprise::storage

namespace reprise::cli {

struct RunLocation {
  std::string run_directory;
  std::string checkpoint_directory;
};

/// One machine's files of a run. For one thread at a time.
class CopySource {
 public:
  virtual ~CopySource() = default;
  /// Takes an encoded CopyRequest. A machine that does not answer gives a failed reply.
  virtual storage::Reply call(const std::string& request) = 0;
};

std::unique_ptr<CopySource> create_local_source(const RunLocation& location);

/// `command` runs `reprise collect-agent` on another machine.
std::unique_ptr<CopySource> create_process_source(std::vector<std::string> command, Duration timeout);
int serve_standard_streams(const RunLocation& location);

/// Connects to the node `id` of `layout`, which has up to `timeout` to call serve_collector().
std::unique_ptr<CopySource> create_network_source(const NodeLayout& layout, NodeId id, Duration timeout);
/// Returns the exit status of the collector. Throws if it does not connect within `timeout`, or disconnects early.
int serve_collector(const RunLocation& location, const NodeLayout& layout, Duration timeout);

}  // namespace reprise::cli
