// libreprise_python must see the exit handlers even if the C library precedes it in the search order of symbols. See
// bindings/python/interpreter_exit.cpp.
#include "files/preload/next_symbol.hpp"

extern "C" {

using RegisterFunction = int (*)(void (*)(void*), void*, void*);

[[gnu::weak]] int reprise_register_exit_handler(RegisterFunction register_with_libc, void (*function)(void*),
                                                void* argument, void* library);

// NOLINTNEXTLINE(*-identifier-naming,*-reserved-identifier)
int __cxa_atexit(void (*function)(void*), void* argument, void* library) noexcept {
  const RegisterFunction next = REPRISE_NEXT(__cxa_atexit);
  return reprise_register_exit_handler != nullptr ? reprise_register_exit_handler(next, function, argument, library)
                                                  : next(function, argument, library);
}
}
