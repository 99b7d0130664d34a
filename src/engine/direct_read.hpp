#pragma once

#include "engine/engine.hpp"

namespace reprise {

/// Copies the elements of `access` to `destination` on every node, after all earlier operations. It needs no task and
/// no copy of the whole subset: the elements go from their tiles through a sequence of small collectives.
void read_elements_in_pieces(const Stream& stream, Engine& engine, AccessWord access, std::span<std::byte> destination);

}  // namespace reprise
