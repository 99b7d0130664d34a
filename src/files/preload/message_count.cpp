#include "files/preload/message_count.hpp"

#include <cstdarg>
#include <cstdio>

#include "files/preload/server_calls.hpp"

using namespace reprise::files;

namespace {

std::atomic<std::uint64_t> message_count;

}  // namespace

void reprise::files::count_message(int descriptor) {
  if (descriptor == STDERR_FILENO || (descriptor == STDOUT_FILENO && is_in_task())) ++message_count;
}

std::uint64_t reprise::files::get_message_count() { return message_count; }

// These functions take no stream, and reach the standard ones through calls that cannot be interposed.
// NOLINTBEGIN(*-identifier-naming,*-reserved-identifier)
extern "C" {

int __vprintf_chk(int level, const char* format, va_list arguments) {
  count_message(STDOUT_FILENO);
  return REPRISE_NEXT(__vprintf_chk)(level, format, arguments);
}

int __printf_chk(int level, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = __vprintf_chk(level, format, arguments);
  va_end(arguments);
  return result;
}

int printf(const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = __vprintf_chk(0, format, arguments);
  va_end(arguments);
  return result;
}

int puts(const char* text) {
  count_message(STDOUT_FILENO);
  return REPRISE_NEXT(puts)(text);
}

void perror(const char* text) {
  count_message(STDERR_FILENO);
  REPRISE_NEXT(perror)(text);
}
}
// NOLINTEND(*-identifier-naming,*-reserved-identifier)
