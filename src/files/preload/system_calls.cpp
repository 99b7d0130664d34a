// Programs call syscall() for the path calls that older C libraries lack, such as renameat2() and statx().
#include <sys/stat.h>
#include <sys/syscall.h>

#include <bit>
#include <cstdarg>
#include <cstdio>

#include "files/preload/server_calls.hpp"

#ifdef __x86_64__

namespace reprise::files {
namespace {

using Arguments = std::array<long, 6>;

/// Needs no dlsym(), since an allocator may call syscall() while it starts.
long call_kernel(long number, const Arguments& arguments) {
  register long fourth asm("r10") = arguments[3];
  register long fifth asm("r8") = arguments[4];
  register long sixth asm("r9") = arguments[5];
  asm volatile("syscall"
               : "+a"(number)
               : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(fourth), "r"(fifth), "r"(sixth)
               : "rcx", "r11", "memory");
  constexpr long max_error = 4095;
  if (number >= 0 || number < -max_error) return number;
  errno = static_cast<int>(-number);
  return -1;
}

long call_function(long number, const Arguments& arguments) {
  const auto get_path = [&](std::size_t index) { return std::bit_cast<const char*>(arguments[index]); };
  const auto get_int = [&](std::size_t index) { return static_cast<int>(arguments[index]); };
  const auto is_in_view = [&](std::size_t index) {
    return get_path(index) != nullptr && *get_path(index) != '\0' && !is_system_path(get_path(index));
  };
  if (number == SYS_open && is_in_view(0)) return openat(AT_FDCWD, get_path(0), get_int(1), get_int(2));
  if (number == SYS_openat && is_in_view(1)) return openat(get_int(0), get_path(1), get_int(2), get_int(3));
  if (number == SYS_mkdir && is_in_view(0)) return mkdir(get_path(0), get_int(1));
  if (number == SYS_mkdirat && is_in_view(1)) return mkdirat(get_int(0), get_path(1), get_int(2));
  if (number == SYS_unlink && is_in_view(0)) return unlink(get_path(0));
  if (number == SYS_unlinkat && is_in_view(1)) return unlinkat(get_int(0), get_path(1), get_int(2));
  if (number == SYS_rename && is_in_view(0)) return rename(get_path(0), get_path(1));
  if ((number == SYS_renameat || number == SYS_renameat2) && is_in_view(1))
    return renameat2(get_int(0), get_path(1), get_int(2), get_path(3), number == SYS_renameat2 ? get_int(4) : 0);
  if (number == SYS_statx && is_in_view(1))
    return statx(get_int(0), get_path(1), get_int(2), get_int(3), std::bit_cast<struct statx*>(arguments[4]));
  if (number == SYS_openat2 && is_in_view(1) && is_intercepting()) {  // Its callers then use openat().
    errno = ENOSYS;
    return -1;
  }
  return call_kernel(number, arguments);
}

}  // namespace
}  // namespace reprise::files

extern "C" long syscall(long number, ...) noexcept {
  va_list list;
  va_start(list, number);
  reprise::files::Arguments arguments;
  for (long& argument : arguments) argument = va_arg(list, long);
  va_end(list);
  return reprise::files::call_function(number, arguments);
}

#endif
