// What the replacements of libgfortran's functions have in common.
#pragma once

#include <dlfcn.h>

#include <cstdint>

/// The first members of each of libgfortran's statements.
struct FortranStatement {
  std::int32_t flags;
  std::int32_t unit;
};

namespace reprise::bindings {

/// In the flags of READ and WRITE.
constexpr std::int32_t internal_unit_flag = 1 << 14;

template <class Function>
Function* find_function(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

/// Only the issuing thread can wait for tasks. Any other may belong to a task, as the threads of OpenMP do.
bool can_wait_for_tasks();

/// Precedes a statement on the unit `number`. May wait for another task, or restart the run.
void record_unit_use(std::int32_t number);

}  // namespace reprise::bindings

/// Starts the definition that replaces `_gfortran_NAME`. `get_NAME()` returns the original. See standard_units.cpp for
/// the time of the look-up, and for the symbol's version.
#define REPLACE_FUNCTION(Result, name, parameters)                                                         \
  asm(".symver replace_" #name ", _gfortran_" #name "@GFORTRAN_8");                                        \
  [[gnu::constructor]] static auto* get_##name() {                                                         \
    static auto* const function = reprise::bindings::find_function<Result parameters>("_gfortran_" #name); \
    return function;                                                                                       \
  }                                                                                                        \
  extern "C" Result replace_##name parameters
