#pragma once

#include <cstdint>
#include <stdexcept>

namespace reprise {

/// Misuse of the API, or a failure that ends the run. A refused call changes nothing.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Source location of an API call. `file` must stay valid until the runtime is destroyed.
struct CallSite {
  const char* file = "";
  std::uint32_t line = 0;

  static constexpr CallSite get_current(const char* file = __builtin_FILE(), std::uint32_t line = __builtin_LINE()) {
    return {file, line};
  }
};

}  // namespace reprise
