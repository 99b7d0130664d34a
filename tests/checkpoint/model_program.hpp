// A stand-in for the runtime, whose tiles, wait log and output files are known functions of the step.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "output/cluster_outputs.hpp"

namespace reprise::testing {

struct Workload {
  std::uint32_t tile_count = 8;
  std::size_t constant_tile_bytes = 3000;     ///< Field 0 never changes.
  std::size_t changing_tile_bytes = 1000;     ///< Field 1 changes in every step. Field 2 has empty tiles.
  bool is_one_tile_changed_per_step = false;  ///< Field 1 changes only in tile `step`.
  std::size_t log_bytes_per_step = 100;
  /// Unless this is 0, every step writes "step-N" on one node, and overwrites "latest" on every node.
  std::size_t output_bytes = 500;
  Path output_directory = "/output";
  bool has_store = false;  ///< Every step also replaces the directory "store", which has one file for each tile.
};

inline constexpr std::uint64_t positions_per_step = 10'000;

/// The content of every output file after `step`, by path.
std::map<Path, std::string> get_expected_outputs(const Workload& workload, std::uint64_t step);

/// The content of every file in the directory "store" after `step`, by path.
std::map<Path, std::string> get_expected_store(const Workload& workload, std::uint64_t step);

class ModelProgram {
 public:
  ModelProgram(Disk& disk, StorageClient& client, OutputService& outputs, Workload workload, std::uint32_t node_index,
               std::uint32_t node_count)
      : disk_(disk),
        client_(client),
        outputs_(outputs),
        workload_(std::move(workload)),
        node_index_(node_index),
        node_count_(node_count) {}

  /// Compares everything in the resume point with the model, and returns its step, or 0 if there is none.
  std::uint64_t resume_program();
  /// Runs `step` and submits the checkpoint after it.
  void run_step(std::uint64_t step);

 private:
  [[nodiscard]] std::vector<TileKey> get_own_tiles() const;
  void write_store(std::uint64_t position, std::uint64_t step);
  void write_output(std::uint64_t position, const Path& path, const std::string& content);

  Disk& disk_;
  StorageClient& client_;
  OutputService& outputs_;
  Workload workload_;
  std::uint32_t node_index_;
  std::uint32_t node_count_;
};

}  // namespace reprise::testing
