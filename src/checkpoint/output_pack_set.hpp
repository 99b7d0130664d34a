#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "checkpoint/format.hpp"

namespace reprise::storage {

/// The packs of output files that a checkpoint references. A long run has many, so each segment is read only once, and
/// only hashes are kept. A collision merely keeps a file for longer.
class OutputPackSet {
 public:
  void set_segments(std::span<const OutputSegment> segments, const std::function<std::string(const Blob&)>& read_blob) {
    std::map<Checksum, std::vector<std::uint64_t>> hashes;
    for (const OutputSegment& segment : segments) {
      const Checksum key = compute_checksum(encode(segment.packs));
      if (hashes.contains(key) || hashes.insert(hashes_.extract(key)).inserted) continue;
      std::vector<std::uint64_t>& segment_hashes = hashes[key];
      for (const Pack& pack : decode<std::vector<Pack>>(read_blob(segment.packs))) {
        segment_hashes.push_back(compute_checksum(format_file_name(pack))[0]);
      }
      std::ranges::sort(segment_hashes);
    }
    hashes_ = std::move(hashes);
  }

  [[nodiscard]] bool has_file_name(const std::string& name) const {
    return std::ranges::any_of(hashes_, [hash = compute_checksum(name)[0]](const auto& entry) {
      return std::ranges::binary_search(entry.second, hash);
    });
  }

 private:
  std::map<Checksum, std::vector<std::uint64_t>> hashes_;  ///< Of the file names in each segment, ascending.
};

}  // namespace reprise::storage
