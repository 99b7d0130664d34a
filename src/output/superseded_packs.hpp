#pragma once

#include <map>
#include <span>
#include <vector>

#include "output/output_record.hpp"

namespace reprise::output {

/// Finds the packs that hold only versions which were written and replaced between two checkpoints. No checkpoint
/// references them, so their removal need not wait for the garbage collection after the next one.
class SupersededPacks {
 public:
  explicit SupersededPacks(std::size_t node_count) : node_count_(node_count) {}

  /// The reports that share a pack must be in one call. Forgets the packs of versions before `written_position`.
  void add_references(std::span<const storage::OutputReport> reports, std::uint64_t written_position);
  void remove_references(std::span<const storage::Pack> packs);
  /// Returns the packs without references once they are worth a request to each holder, and nothing before.
  std::vector<storage::Pack> take_packs();

 private:
  std::size_t node_count_;
  std::map<std::pair<std::uint64_t, storage::PackId>, std::size_t> reference_counts_;  ///< By position and id.
  std::vector<storage::Pack> unreferenced_packs_;
  std::uint64_t unreferenced_bytes_ = 0;
};

}  // namespace reprise::output
