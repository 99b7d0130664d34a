#include "zarr/pieces.hpp"

#include <algorithm>
#include <span>

namespace reprise::zarr {
namespace {

constexpr std::size_t min_piece_length = std::size_t{1} << 16;
constexpr std::size_t max_piece_bytes = std::size_t{16} << 20;

/// Advances `indices` in row-major order, below `ends`. Returns false after the last.
bool advance_indices(std::span<std::size_t> indices, std::span<const std::size_t> ends) {
  for (std::size_t dimension = indices.size(); dimension-- != 0; indices[dimension] = 0) {
    if (++indices[dimension] < ends[dimension]) return true;
  }
  return false;
}

}  // namespace

std::size_t choose_piece_size(const Array& array) {
  const std::size_t chunk_length = array.get_chunk_length();
  return array.component_count * std::min(chunk_length * std::max<std::size_t>(1, min_piece_length / chunk_length),
                                          max_piece_bytes / (array.component_count * array.get_scalar_size()));
}

PieceLayout::PieceLayout(const Array& array, std::size_t scalars_per_piece) : pieces_(array) {
  if (array.get_scalar_count() == 0) return;
  std::vector<std::size_t>& lengths = pieces_.chunk_shape;
  std::ranges::transform(lengths, array.shape, lengths.begin(), std::ranges::min);
  if (array.component_count != 1) lengths.back() = array.component_count;
  for (std::size_t dimension = lengths.size(); dimension-- != 0;) {
    const std::size_t factor = scalars_per_piece * array.get_scalar_size() / pieces_.get_chunk_bytes();
    lengths[dimension] = std::clamp(lengths[dimension] * factor, lengths[dimension], array.shape[dimension]);
  }
}

Box PieceLayout::get_box(std::size_t piece) const {
  Box box{pieces_.get_chunk_indices(piece), pieces_.chunk_shape};
  for (std::size_t dimension = 0; dimension < box.shape.size(); ++dimension) {
    box.begin[dimension] *= box.shape[dimension];
    box.shape[dimension] = std::min(box.shape[dimension], pieces_.shape[dimension] - box.begin[dimension]);
  }
  return box;
}

std::vector<ElementRange> PieceLayout::list_elements(std::size_t piece) const {
  std::vector<ElementRange> ranges;
  const Box whole{std::vector<std::size_t>(pieces_.shape.size()), pieces_.shape};
  for_each_common_run(get_box(piece), false, whole, [&](std::size_t, std::size_t offset, std::size_t length) {
    ranges.push_back({offset / pieces_.component_count, (offset + length) / pieces_.component_count});
  });
  return ranges;
}

void for_each_chunk(const Array& array, const Box& piece, const std::function<void(std::size_t, const Box&)>& visit) {
  const std::size_t rank = array.shape.size();
  std::vector<std::size_t> counts(rank);
  std::ranges::transform(piece.shape, array.chunk_shape, counts.begin(), divide_rounding_up);
  std::vector<std::size_t> indices(rank);
  Box box{piece.begin, array.chunk_shape};
  do {
    std::size_t chunk = 0;
    for (std::size_t dimension = 0; dimension < rank; ++dimension) {
      const std::size_t length = array.chunk_shape[dimension];
      box.begin[dimension] = piece.begin[dimension] + indices[dimension] * length;
      chunk = chunk * divide_rounding_up(array.shape[dimension], length) + box.begin[dimension] / length;
    }
    visit(chunk, box);
  } while (advance_indices(indices, counts));
}

void for_each_common_run(const Box& inner, bool is_inner_column_major, const Box& outer,
                         const std::function<void(std::size_t, std::size_t, std::size_t)>& visit) {
  const std::size_t rank = outer.shape.size();
  std::vector<std::size_t> origin(rank);
  std::vector<std::size_t> extents(rank);
  for (std::size_t dimension = 0; dimension < rank; ++dimension) {
    origin[dimension] = inner.begin[dimension] - outer.begin[dimension];
    extents[dimension] = std::min(inner.shape[dimension], outer.shape[dimension] - origin[dimension]);
  }
  // A run spans the dimensions from `first_run_dimension` on.
  std::size_t first_run_dimension = rank;
  std::size_t run_length = 1;
  for (bool is_contiguous = !is_inner_column_major || rank == 1; is_contiguous && first_run_dimension != 0;) {
    run_length *= extents[--first_run_dimension];
    is_contiguous = inner.shape[first_run_dimension] == outer.shape[first_run_dimension];
  }
  std::vector<std::size_t> indices(rank);
  do {
    std::size_t inner_offset = 0;
    std::size_t outer_offset = 0;
    for (std::size_t dimension = 0; dimension < rank; ++dimension) {
      outer_offset = outer_offset * outer.shape[dimension] + origin[dimension] + indices[dimension];
      const std::size_t stored_dimension = is_inner_column_major ? rank - 1 - dimension : dimension;
      inner_offset = inner_offset * inner.shape[stored_dimension] + indices[stored_dimension];
    }
    visit(inner_offset, outer_offset, run_length);
  } while (advance_indices(std::span(indices).first(first_run_dimension), extents));
}

}  // namespace reprise::zarr
