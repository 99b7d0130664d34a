// Divides an array into pieces: boxes of whole chunks and whole elements, so that a load decodes each chunk once.
#pragma once

#include <functional>
#include <vector>

#include "zarr/zarr_format.hpp"

namespace reprise::zarr {

/// The indices from `begin` on, in each dimension of an array.
struct Box {
  std::vector<std::size_t> begin;
  std::vector<std::size_t> shape;
};

/// Returns the number of scalars that a piece of `array` should not exceed, unless it has a single chunk.
std::size_t choose_piece_size(const Array& array);

class PieceLayout {
 public:
  PieceLayout(const Array& array, std::size_t scalars_per_piece);

  [[nodiscard]] std::size_t get_piece_count() const { return pieces_.get_chunk_count(); }
  [[nodiscard]] Box get_box(std::size_t piece) const;
  /// The elements of the array that `piece` holds, in row-major order.
  [[nodiscard]] std::vector<ElementRange> list_elements(std::size_t piece) const;

 private:
  Array pieces_;  ///< The array with the pieces as its chunks.
};

/// Calls `visit(row-major index, box)` for each chunk of `piece`. The box may extend beyond the array.
void for_each_chunk(const Array& array, const Box& piece, const std::function<void(std::size_t, const Box&)>& visit);

/// Calls `visit(offset in inner, offset in outer, length)` for the runs of scalars that are consecutive in both boxes.
/// `inner` begins inside `outer`, which is row-major.
void for_each_common_run(const Box& inner, bool is_inner_column_major, const Box& outer,
                         const std::function<void(std::size_t, std::size_t, std::size_t)>& visit);

}  // namespace reprise::zarr
