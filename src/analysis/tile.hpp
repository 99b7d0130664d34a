// Tiles, the slices that subsets cut from them, and the copies of those slices.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <vector>

#include "analysis/history.hpp"
#include "analysis/segments.hpp"
#include "analysis/validity_bits.hpp"

namespace reprise {

struct LocalField;
struct TileSlice;

/// A slice on a node other than its home. The home and the holder both keep one, and derive its validity from the
/// stream alone, so they always agree on whether a transfer is due.
struct Copy : Resource {
  const TileSlice* slice = nullptr;
  ValidityBits* bits = nullptr;
  std::uint32_t bit = 0;  ///< The index of its validity in `bits`.
  std::uint32_t analyzer_index = 0;
  bool is_listed = false;  ///< In the CopyList of its tile.

  [[nodiscard]] bool is_valid() const {
    return (bits->get_word(ValidityBits::get_word_index(bit)) & ValidityBits::get_mask(bit)) != 0;
  }
  void add_to_list();
  void validate() {
    add_to_list();
    bits->get_word(ValidityBits::get_word_index(bit)) |= ValidityBits::get_mask(bit);
  }
};

/// The copies of one tile that may be valid: all valid ones, and those that CoherenceMasks switch on and off.
class CopyList {
 public:
  void add_copy(Copy& copy) { unindexed_.push_back(&copy); }
  /// Invalidates and removes the copies that overlap `written_elements`.
  void invalidate_copies(const Region* written_elements);
  /// Invalidates and removes the copies of `slice`.
  void remove_slice(const TileSlice& slice);
  /// Returns the copies that overlap `written_elements`.
  std::vector<Copy*> find_copies(const Region* written_elements);

 private:
  void index_copies();
  /// Removes the copies that overlap `written_elements`, and passes each to `visit`.
  template <class Visitor>
  void take_copies(const Region* written_elements, const Visitor& visit);

  std::vector<Copy*> unindexed_;
  /// Exists once a part of the tile was written or removed while it had many copies.
  std::unique_ptr<absl::flat_hash_map<const Region*, absl::InlinedVector<Copy*, 2>>> copies_by_region_;
};

/// A tile that moves gets a new Tile, so that operations in flight keep the old home.
struct Tile : Resource {
  LocalField* field = nullptr;
  std::uint32_t index = 0;
  std::uint32_t home = 0;
  /// This node holds or supplies copies of the tile, so it must see every write to it.
  bool has_remote_copies = false;
  /// This node's last checkpoint has the tile, and no operation that may write it has been released since.
  bool is_saved = false;
  bool has_partial_writes = false;   ///< A task has written only a part, so the tile's sends have different producers.
  bool is_in_written_tiles = false;  ///< Of the Analyzer's draft.
  std::uint32_t analyzer_index = 0;  ///< Where Analyzer last logged the writes to this tile; it verifies the entry.
  std::uint64_t write_end_position = 0;  ///< Follows the last released write that a RoundSchedule has seen.
  CopyList copy_list;
  std::unique_ptr<Resource> ghost_cells;   ///< On the home, once a task has used them.
  std::unique_ptr<TileSlice> whole_slice;  ///< See TransferJoiner.
};

/// One region of one field. It is the unit of transfer.
struct TileSlice {
  Resource* resource = nullptr;      ///< On the home, the tile; elsewhere this node's copy, once it exists.
  const Region* elements = nullptr;  ///< Null if the slice has every element of its tile once.
  Tile* tile = nullptr;
  std::size_t byte_count = 0;
  Segments segments{};                                      ///< The memory of `resource`, once a transfer needs it.
  std::unique_ptr<std::map<std::uint32_t, Copy>> copies{};  ///< By holder. Null if there are none.

  /// Within `resource`.
  [[nodiscard]] const Region* get_used_elements() const { return resource == tile ? elements : nullptr; }
};

inline void Copy::add_to_list() {
  if (std::exchange(is_listed, true)) return;
  slice->tile->copy_list.add_copy(*this);
  bits->increment_list_version();
}

}  // namespace reprise
