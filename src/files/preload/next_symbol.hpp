// The definitions that this library hides. All are resolved when it is loaded: a later dlsym() would clear the
// program's dlerror(), wait for a running dlopen(), and be unsafe in a signal handler.
#pragma once

#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <atomic>

/// The definition of `function` that this library hides.
#define REPRISE_NEXT(function) \
  reinterpret_cast<decltype(&::function)>(::reprise::files::NextSymbol<#function>::get_address())

namespace reprise::files {

template <std::size_t Size>
struct SymbolName {
  constexpr SymbolName(const char (&name)[Size]) { std::copy_n(name, Size, text.begin()); }  // NOLINT(*-c-arrays)
  std::array<char, Size> text{};
};

template <SymbolName Name>
class [[gnu::visibility("hidden")]] NextSymbol {
 public:
  /// Null if no library that is loaded with the program defines it.
  static void* get_address() {
    // The constructor of another library may run before those of this one.
    return is_resolved ? address : dlsym(RTLD_NEXT, Name.text.data());
  }

 private:
  static bool resolve_address() {
    address = dlsym(RTLD_NEXT, Name.text.data());
    if (address == nullptr) dlerror();
    return true;
  }

  static inline void* address = nullptr;
  static inline std::atomic<bool> is_resolved = resolve_address();
};

}  // namespace reprise::files
