#pragma once

namespace reprise::files {

/// Makes the C library's symbol table point to the functions of this library. A library that is loaded with
/// RTLD_DEEPBIND, and dlsym() on a handle of the C library, search that table without looking here first.
void redirect_libc_symbols();

}  // namespace reprise::files
