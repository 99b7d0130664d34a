#include "analysis/padded_view.hpp"

namespace reprise {
namespace {

std::span<std::byte> get_block(std::span<std::byte> memory, std::size_t element_size, IndexRange offsets) {
  return memory.subspan(offsets.begin * element_size, offsets.get_size() * element_size);
}

std::size_t count_bytes(const Segments& segments) {
  if (segments.is_contiguous()) return segments.get_block().size();
  std::size_t size = 0;
  for (const Segment& segment : segments.get_list()) size += segment.size * segment.count;
  return size;
}

/// Scattering is specialized for the small blocks of a column, for which a call of memset would cost far more.
void zero_segments(const Segments& segments, std::string& buffer) {
  if (!segments.is_empty()) scatter_segments(segments, buffer.assign(count_bytes(segments), '\0').data());
}

}  // namespace

void PaddedView::fill_ghost_cells(const Segments* sources, std::string& buffer) const {
  zero_segments(zero_cells, buffer);
  if (sources == nullptr) {
    zero_segments(copied_cells, buffer);
  } else if (copied_cells.is_contiguous()) {
    gather_segments(*sources, copied_cells.get_block().data());
  } else if (sources->is_contiguous()) {
    scatter_segments(copied_cells, sources->get_block().data());
  } else {
    buffer.resize(std::max(buffer.size(), count_bytes(copied_cells)));
    gather_segments(*sources, buffer.data());
    scatter_segments(copied_cells, buffer.data());
  }
}

void append_owned_blocks(const ViewShape& shape, std::span<std::byte> memory, std::size_t element_size,
                         IndexRange ordinals, Blocks& blocks) {
  for_each_padded_run(shape, ordinals,
                      [&](IndexRange offsets) { blocks.push_back(get_block(memory, element_size, offsets)); });
}

Segments select_elements(std::span<std::byte> memory, std::size_t element_size, std::span<const IndexRange> offsets) {
  Blocks blocks;
  for (const IndexRange run : offsets) blocks.push_back(get_block(memory, element_size, run));
  return create_segments(blocks);
}

}  // namespace reprise
