// The functions that write wide characters. Their writes inside the C library cannot be interposed.
#include <cstdarg>
#include <cwchar>

#include "files/preload/descriptor_kinds.hpp"
#include "files/preload/write_reports.hpp"

using namespace reprise::files;

namespace {

/// Returns the result of the C library's `Name`, which writes to `stream`.
template <SymbolName Name, class Result, class... Arguments>
Result write_unmeasured(FILE* stream, Arguments... arguments) {
  const auto function = reinterpret_cast<Result (*)(Arguments...)>(NextSymbol<Name>::get_address());
  report_task_write(stream->_fileno);
  return write_stream(stream, unknown_size, [&] { return function(arguments...); });
}

}  // namespace

// NOLINTBEGIN(*-identifier-naming,*-reserved-identifier)
extern "C" {

int __vfwprintf_chk(FILE* stream, int level, const wchar_t* format, va_list arguments) {
  return write_unmeasured<"__vfwprintf_chk", int>(stream, stream, level, format, arguments);
}
int vfwprintf(FILE* stream, const wchar_t* format, va_list arguments) {
  return __vfwprintf_chk(stream, 0, format, arguments);
}
int __vwprintf_chk(int level, const wchar_t* format, va_list arguments) {
  return __vfwprintf_chk(stdout, level, format, arguments);
}
int vwprintf(const wchar_t* format, va_list arguments) { return __vfwprintf_chk(stdout, 0, format, arguments); }

/// The body of a function whose variable arguments follow `format`.
#define REPRISE_PRINT_WIDE(stream, level)                               \
  va_list arguments;                                                    \
  va_start(arguments, format);                                          \
  const int result = __vfwprintf_chk(stream, level, format, arguments); \
  va_end(arguments);                                                    \
  return result
int __fwprintf_chk(FILE* stream, int level, const wchar_t* format, ...) { REPRISE_PRINT_WIDE(stream, level); }
int fwprintf(FILE* stream, const wchar_t* format, ...) { REPRISE_PRINT_WIDE(stream, 0); }
int __wprintf_chk(int level, const wchar_t* format, ...) { REPRISE_PRINT_WIDE(stdout, level); }
int wprintf(const wchar_t* format, ...) { REPRISE_PRINT_WIDE(stdout, 0); }

wint_t fputwc(wchar_t character, FILE* stream) { return write_unmeasured<"fputwc", wint_t>(stream, character, stream); }
REPRISE_ALIAS(putwc, fputwc);
wint_t fputwc_unlocked(wchar_t character, FILE* stream) {
  return write_unmeasured<"fputwc_unlocked", wint_t>(stream, character, stream);
}
REPRISE_ALIAS(putwc_unlocked, fputwc_unlocked);
wint_t putwchar(wchar_t character) { return fputwc(character, stdout); }
REPRISE_ALIAS(putwchar_unlocked, putwchar);

int fputws(const wchar_t* text, FILE* stream) { return write_unmeasured<"fputws", int>(stream, text, stream); }
int fputws_unlocked(const wchar_t* text, FILE* stream) {
  return write_unmeasured<"fputws_unlocked", int>(stream, text, stream);
}
}
// NOLINTEND(*-identifier-naming,*-reserved-identifier)
