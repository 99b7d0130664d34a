#include "analysis/padded_view.hpp"

namespace reprise {
namespace {

std::span<std::byte> get_block(std::span<std::byte> memory, std::size_t element_size, IndexRange offsets) {
  return memory.subspan(offsets.begin * element_size, offsets.get_size() * element_size);
}

}  // namespace

GhostFill::GhostFill(const PaddedView& view, const GhostCells& cells, std::size_t element_size, const Segments* sources)
    : view_(&view) {
  const auto add_zeros = [&](IndexRange offsets) {
    const std::span<std::byte> block = get_block(view.memory, element_size, offsets);
    append_copy(zeros_, {block.data(), nullptr, std::ssize(block)});
  };
  std::ranges::for_each(cells.zero_offsets, add_zeros);
  if (sources == nullptr) {
    std::ranges::for_each(cells.offsets, add_zeros);
  } else if (cells.offsets.size() == 1) {
    gathered_sources_ = sources;
    gather_destination_ = get_block(view.memory, element_size, cells.offsets[0]).data();
  } else {
    auto next_offsets = cells.offsets.begin();
    std::span<std::byte> destination;
    for_each_block(*sources, [&](std::span<std::byte> source) {
      while (!source.empty()) {
        if (destination.empty()) destination = get_block(view.memory, element_size, *next_offsets++);
        const std::ptrdiff_t size = std::min(std::ssize(source), std::ssize(destination));
        append_copy(copies_, {destination.data(), source.data(), size});
        source = source.subspan(size);
        destination = destination.subspan(size);
      }
    });
  }
}

void GhostFill::fill_ghost_cells() {
  if (!zeros_.empty() && (!has_zeroed_ || view_->has_writer.load(std::memory_order_relaxed))) {
    for (const StridedCopy& zeros : zeros_) zeros.copy_blocks();
    has_zeroed_ = true;
  }
  if (gathered_sources_ != nullptr) gather_segments(*gathered_sources_, gather_destination_);
  for (const StridedCopy& copy : copies_) copy.copy_blocks();
}

void append_owned_blocks(const ViewShape& shape, std::span<std::byte> memory, std::size_t element_size,
                         IndexRange ordinals, Blocks& blocks) {
  for_each_padded_run(shape, ordinals,
                      [&](IndexRange offsets) { blocks.push_back(get_block(memory, element_size, offsets)); });
}

}  // namespace reprise
