#pragma once

#include <string_view>

namespace reprise {

/// Lets --resume accept a change to the input `path`, as --accept-changed-program does for all inputs. It suits a file
/// whose values act only as arguments of launches, which a resume compares anyway. Call it before the Runtime exists.
void accept_changed_input(std::string_view path);

}  // namespace reprise
