// The memory of a tile that has ghost cells.
#pragma once

#include <atomic>

#include "analysis/tile.hpp"
#include "data/ghost_layout.hpp"
#include "data/strided_copy.hpp"

namespace reprise {

struct PaddedView;

/// The copies that give the ghost cells of one tile their values.
class GhostFill {
 public:
  /// `sources` is the memory of `cells.sources`, or null to zero all ghost cells. Both it and `view` must outlive the
  /// calls of fill_ghost_cells().
  GhostFill(const PaddedView& view, const GhostCells& cells, std::size_t element_size, const Segments* sources);
  /// For a HaloBuffer at `destination`.
  GhostFill(const Segments& sources, std::byte* destination)
      : gathered_sources_(&sources), gather_destination_(destination) {}

  /// The caller's operation must write the Resource of the ghost cells.
  void fill_ghost_cells();

 private:
  const PaddedView* view_ = nullptr;
  const Segments* gathered_sources_ = nullptr;  ///< Replaces `copies_` if the ghost cells are consecutive.
  std::byte* gather_destination_ = nullptr;
  std::vector<StridedCopy> copies_;
  std::vector<StridedCopy> zeros_;
  bool has_zeroed_ = false;
};

/// What a task receives for a padded tile or its interior. It is the AccessType::shape of such an access.
struct PaddedView : ViewShape {
  std::span<std::byte> memory{};
  /// The Resource of the ghost cells. An operation that fills them writes it, and so follows their earlier readers.
  TileSlice ghost_slice{};
  /// Set once a task that may assign the ghost cells has been analyzed. Until then, those that are zero stay so.
  std::atomic<bool> has_writer = false;
  /// From the sources, and with zeros. A recording shares those that it uses, because a migration replaces them.
  std::shared_ptr<GhostFill> source_fill{}, zero_fill{};
  std::uint32_t share_version = 0;  ///< LocalData's when `source_fill` was created.
  // These two stand in for those of the tile if that is remote or empty.
  std::vector<std::byte> private_memory{};
  Resource private_resource{};

  [[nodiscard]] bool has_filled_cells() const { return has_ghost_cells && !keeps_ghost_cells; }
};

/// Appends the memory of the elements `ordinals` of the padded tile at `memory`.
void append_owned_blocks(const ViewShape& shape, std::span<std::byte> memory, std::size_t element_size,
                         IndexRange ordinals, Blocks& blocks);

}  // namespace reprise
