#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "checkpoint/format.hpp"

namespace reprise::storage {

PackReferences list_pack_references(const Manifest& manifest);

/// The pack files that garbage collection keeps: those of one checkpoint, and of the checkpoints that it retains.
class ReferencedPacks {
 public:
  using BlockReader = std::function<std::string(const Pack& pack, const Block& block)>;

  /// `location.references` must not be empty. An exception of `read_block` leaves the set incomplete.
  void set_checkpoint(const ManifestLocation& location, const BlockReader& read_block);
  [[nodiscard]] bool has_file_name(const std::string& name) const;

 private:
  using NameHashes = std::vector<std::uint32_t>;  ///< Ascending.

  NameHashes manifest_packs_;
  NameHashes location_packs_;
  /// By the checksum of OutputSegment::packs. A long run has many segments, so each is read only once.
  std::map<Checksum, NameHashes> output_packs_;
};

}  // namespace reprise::storage
