// A task's output to a buffered stream may reach the descriptor only when the program closes the stream. These
// functions report it while the task runs.
#include <link.h>

#include <cstdarg>
#include <cstdio>
#include <cwchar>
#include <fstream>

#include "files/preload/descriptor_kinds.hpp"
#include "files/preload/kept_descriptors.hpp"
#include "files/preload/message_count.hpp"
#include "files/preload/write_reports.hpp"

using namespace reprise::files;

/// The first members of libgfortran's st_parameter_dt.
struct FortranStatement {
  std::int32_t flags;
  std::int32_t unit;
};

namespace {

/// The writes of tasks that are reported. A task may flush a Fortran unit, so only its statements count.
enum class WatchedWrites : std::uint8_t { all, none, fortran_statements };
/// By descriptor. An entry outlives its descriptor.
DescriptorTable<WatchedWrites> watched_writes;

WatchedWrites get_watched_writes(int descriptor) {
  // Tasks may print diagnostics, wherever the program has redirected them.
  if (descriptor <= STDERR_FILENO) return WatchedWrites::none;
  return descriptor < descriptor_table_size ? watched_writes[descriptor].load() : WatchedWrites::all;
}

void set_watched_writes(int descriptor, WatchedWrites writes) {
  if (DescriptorTable<WatchedWrites>::contains(descriptor)) watched_writes[descriptor] = writes;
}

void check_write(int descriptor) {
  if (is_in_task() && get_counters().write_access_count != 0 &&
      ServerCall(Operation::check_task_write, {descriptor}).error == 0) {
    set_watched_writes(descriptor, WatchedWrites::none);
  }
}

void check_stream(std::FILE* stream) {
  if (stream != nullptr) report_task_write(stream->_fileno);  // fileno() would set errno for a memory stream.
}

/// Returns `function(arguments...)`, which adds `size` bytes to `stream`.
template <class Function, class... Arguments>
auto add_to_stream(std::FILE* stream, std::uint64_t size, Function function, Arguments... arguments) {
  check_stream(stream);
  return write_stream(stream, size, [&] { return function(arguments...); });
}

/// A text that fits the buffer of `stream` needs no system call and no request.
std::uint64_t measure_text(std::FILE* stream, const char* format, va_list arguments) {
  if (stream->_fileno < 0 || get_counters().write_access_count == 0) return unknown_size;
  const int previous_error = errno;
  va_list copy;
  va_copy(copy, arguments);
  const int size = std::vsnprintf(nullptr, 0, format, copy);
  va_end(copy);
  errno = previous_error;
  return size > 0 ? size : unknown_size;
}

template <class Function, class... Arguments>
auto read_stream(std::FILE* stream, Function function, Arguments... arguments) {
  follow_replacements();
  report_first_read(stream->_fileno);
  const auto result = function(arguments...);
  check_task_read(stream->_fileno);
  follow_replacements();
  return result;
}

/// Returns the result of the C library's `Name`, which reads one character.
template <SymbolName Name>
int read_character(std::FILE* stream) {
  const auto function = reinterpret_cast<int (*)(std::FILE*)>(NextSymbol<Name>::get_address());
  report_first_read(stream->_fileno);  // A seek may have filled the buffer.
  return stream->_IO_read_ptr < stream->_IO_read_end ? function(stream) : read_stream(stream, function, stream);
}

/// The same for a version of vfscanf(), whose symbol depends on the caller's language standard.
template <SymbolName Name, class Character>
int scan_stream(std::FILE* stream, const Character* format, va_list arguments) {
  using Function = int (*)(std::FILE*, const Character*, va_list);
  return read_stream(stream, reinterpret_cast<Function>(NextSymbol<Name>::get_address()), stream, format, arguments);
}

/// The same for a version of fgets() that _FORTIFY_SOURCE calls.
template <SymbolName Name, class Character>
Character* read_checked_line(Character* line, std::size_t buffer_size, int size, std::FILE* stream) {
  using Function = Character* (*)(Character*, std::size_t, int, std::FILE*);
  return read_stream(stream, reinterpret_cast<Function>(NextSymbol<Name>::get_address()), line, buffer_size, size,
                     stream);
}

constexpr std::int32_t internal_unit_flag = 1 << 14;

struct FortranLibrary {
  void (*start_write)(FortranStatement*);
  void (*finish_write)(FortranStatement*);
  int (*get_descriptor)(std::int32_t* unit);
};

/// Returns the handle with which dlsym() finds the hidden definition of `symbol` in a library that the program has
/// loaded itself, as Python does for its packages. The handle stays open, so the result can be
/// cached.
void* find_library(const char* symbol, void* caller_address) {
  Dl_info info{};
  link_map* object = nullptr;
  dladdr1(caller_address, &info, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP);
  if (dlsym(RTLD_NEXT, symbol) != nullptr) return RTLD_NEXT;
  // The caller may rely on a dependency of the object that has loaded it.
  for (; object != nullptr; object = object->l_prev) {
    void* handle = REPRISE_NEXT(dlopen)(object->l_name, RTLD_LAZY | RTLD_NOLOAD);
    if (handle != nullptr && dlsym(handle, symbol) != nullptr) return handle;
  }
  return RTLD_NEXT;
}

/// A process may have several copies of libgfortran, each with its own units.
FortranLibrary find_fortran_library(void* caller_address) {
  if (void* start_write = NextSymbol<"_gfortran_st_write">::get_address()) {
    return {reinterpret_cast<void (*)(FortranStatement*)>(start_write),
            reinterpret_cast<void (*)(FortranStatement*)>(NextSymbol<"_gfortran_st_write_done">::get_address()),
            reinterpret_cast<int (*)(std::int32_t*)>(NextSymbol<"_gfortran_fnum_i4">::get_address())};
  }
  [[gnu::tls_model("initial-exec")]] static thread_local FortranLibrary library;
  [[gnu::tls_model("initial-exec")]] static thread_local std::uintptr_t cached_page;  // 0 for a global library.
  const std::uintptr_t page = reinterpret_cast<std::uintptr_t>(caller_address) / 4096;
  if (library.start_write != nullptr && (cached_page == 0 || cached_page == page)) return library;
  void* handle = find_library("_gfortran_st_write", caller_address);
  cached_page = handle == RTLD_NEXT ? 0 : page;
  return library = {reinterpret_cast<void (*)(FortranStatement*)>(dlsym(handle, "_gfortran_st_write")),
                    reinterpret_cast<void (*)(FortranStatement*)>(dlsym(handle, "_gfortran_st_write_done")),
                    reinterpret_cast<int (*)(std::int32_t*)>(dlsym(handle, "_gfortran_fnum_i4"))};
}

struct FileBuffer : std::filebuf {
  /// The C stream is the first member of libstdc++'s __basic_file, whose accessor is not inline.
  static std::FILE* get_stream(std::filebuf& buffer) {
    return *reinterpret_cast<std::FILE**>(&(buffer.*&FileBuffer::_M_file));
  }
};

/// A nested statement must not look up its unit, whose lock the outer statement may hold.
[[gnu::tls_model("initial-exec")]] thread_local int fortran_write_depth = 0;

}  // namespace

void reprise::files::watch_task_writes(int descriptor, bool is_watched) {
  set_watched_writes(descriptor, is_watched ? WatchedWrites::all : WatchedWrites::none);
}

void reprise::files::report_task_write(int descriptor) {
  count_message(descriptor);
  report_later_task(descriptor);
  if (get_watched_writes(descriptor) == WatchedWrites::all) check_write(descriptor);
}

// NOLINTBEGIN(*-identifier-naming,*-reserved-identifier)
extern "C" {

int __vfprintf_chk(FILE* stream, int level, const char* format, va_list arguments) {
  return add_to_stream(stream, measure_text(stream, format, arguments), REPRISE_NEXT(__vfprintf_chk), stream, level,
                       format, arguments);
}

int __fprintf_chk(FILE* stream, int level, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = __vfprintf_chk(stream, level, format, arguments);
  va_end(arguments);
  return result;
}

int vfprintf(FILE* stream, const char* format, va_list arguments) {
  return add_to_stream(stream, measure_text(stream, format, arguments), REPRISE_NEXT(vfprintf), stream, format,
                       arguments);
}

int fprintf(FILE* stream, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = vfprintf(stream, format, arguments);
  va_end(arguments);
  return result;
}

int __vprintf_chk(int level, const char* format, va_list arguments) {
  return __vfprintf_chk(stdout, level, format, arguments);
}

int __printf_chk(int level, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = __vfprintf_chk(stdout, level, format, arguments);
  va_end(arguments);
  return result;
}

int reprise_print_arguments(const char* format, va_list arguments) { return vfprintf(stdout, format, arguments); }
REPRISE_ALIAS(vprintf, reprise_print_arguments);

int printf(const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = vfprintf(stdout, format, arguments);
  va_end(arguments);
  return result;
}

int __vdprintf_chk(int descriptor, int level, const char* format, va_list arguments) {
  report_task_write(descriptor);
  make_writable(descriptor);
  prepare_write(descriptor);
  const int result = REPRISE_NEXT(__vdprintf_chk)(descriptor, level, format, arguments);
  if (result < 0) report_failed_write(descriptor, errno);
  return result;
}
int vdprintf(int descriptor, const char* format, va_list arguments) {
  return __vdprintf_chk(descriptor, 0, format, arguments);
}

int __dprintf_chk(int descriptor, int level, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = __vdprintf_chk(descriptor, level, format, arguments);
  va_end(arguments);
  return result;
}

int dprintf(int descriptor, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = __vdprintf_chk(descriptor, 0, format, arguments);
  va_end(arguments);
  return result;
}

size_t(fwrite_unlocked)(const void* items, size_t item_size, size_t item_count, FILE* stream) {
  return add_to_stream(stream, item_size * item_count, REPRISE_NEXT(fwrite_unlocked), items, item_size, item_count,
                       stream);
}

int fputs_unlocked(const char* text, FILE* stream) {
  return add_to_stream(stream, std::strlen(text), REPRISE_NEXT(fputs_unlocked), text, stream);
}

/// The inline putc_unlocked() calls this when the buffer is full.
int __overflow(FILE* stream, int character) {
  return add_to_stream(stream, 1, REPRISE_NEXT(__overflow), stream, character);
}

// A stream reads through calls that cannot be interposed, and its process may wait for another on a pipe's stream.
char* fgets(char* line, int size, FILE* stream) { return read_stream(stream, REPRISE_NEXT(fgets), line, size, stream); }
size_t fread(void* items, size_t item_size, size_t item_count, FILE* stream) {
  return read_stream(stream, REPRISE_NEXT(fread), items, item_size, item_count, stream);
}
size_t __fread_chk(void* items, size_t buffer_size, size_t item_size, size_t item_count, FILE* stream) {
  return read_stream(stream, REPRISE_NEXT(__fread_chk), items, buffer_size, item_size, item_count, stream);
}
size_t __fread_unlocked_chk(void* items, size_t buffer_size, size_t item_size, size_t item_count, FILE* stream) {
  return read_stream(stream, REPRISE_NEXT(__fread_unlocked_chk), items, buffer_size, item_size, item_count, stream);
}

ssize_t getdelim(char** line, size_t* size, int delimiter, FILE* stream) {
  return read_stream(stream, REPRISE_NEXT(getdelim), line, size, delimiter, stream);
}
REPRISE_ALIAS(__getdelim, getdelim);
ssize_t reprise_read_line(char** line, size_t* size, FILE* stream) { return getdelim(line, size, '\n', stream); }
REPRISE_ALIAS(getline, reprise_read_line);

size_t(fread_unlocked)(void* items, size_t item_size, size_t item_count, FILE* stream) {
  return read_stream(stream, REPRISE_NEXT(fread_unlocked), items, item_size, item_count, stream);
}
char* fgets_unlocked(char* line, int size, FILE* stream) {
  return read_stream(stream, REPRISE_NEXT(fgets_unlocked), line, size, stream);
}

int fgetc(FILE* stream) { return read_character<"fgetc">(stream); }
REPRISE_ALIAS(getc, fgetc);
int reprise_get_unlocked(FILE* stream) { return read_character<"fgetc_unlocked">(stream); }
REPRISE_ALIAS(fgetc_unlocked, reprise_get_unlocked);
REPRISE_ALIAS(getc_unlocked, reprise_get_unlocked);
/// The inline getc_unlocked() calls this when the buffer is empty.
int __uflow(FILE* stream) { return read_character<"__uflow">(stream); }

wint_t fgetwc(FILE* stream) { return read_stream(stream, REPRISE_NEXT(fgetwc), stream); }
REPRISE_ALIAS(getwc, fgetwc);
wchar_t* fgetws(wchar_t* line, int size, FILE* stream) {
  return read_stream(stream, REPRISE_NEXT(fgetws), line, size, stream);
}

wint_t fgetwc_unlocked(FILE* stream) { return read_stream(stream, REPRISE_NEXT(fgetwc_unlocked), stream); }
REPRISE_ALIAS(getwc_unlocked, fgetwc_unlocked);
wchar_t* fgetws_unlocked(wchar_t* line, int size, FILE* stream) {
  return read_stream(stream, REPRISE_NEXT(fgetws_unlocked), line, size, stream);
}
int getw(FILE* stream) { return read_stream(stream, REPRISE_NEXT(getw), stream); }

char* __fgets_chk(char* line, size_t buffer_size, int size, FILE* stream) {
  return read_checked_line<"__fgets_chk">(line, buffer_size, size, stream);
}
char* __fgets_unlocked_chk(char* line, size_t buffer_size, int size, FILE* stream) {
  return read_checked_line<"__fgets_unlocked_chk">(line, buffer_size, size, stream);
}
wchar_t* __fgetws_chk(wchar_t* line, size_t buffer_size, int size, FILE* stream) {
  return read_checked_line<"__fgetws_chk">(line, buffer_size, size, stream);
}
wchar_t* __fgetws_unlocked_chk(wchar_t* line, size_t buffer_size, int size, FILE* stream) {
  return read_checked_line<"__fgetws_unlocked_chk">(line, buffer_size, size, stream);
}

#define REPRISE_DEFINE_SCAN(prefix, name, Character)                                        \
  int reprise_##prefix##v##name(FILE* stream, const Character* format, va_list arguments) { \
    return scan_stream<#prefix "v" #name>(stream, format, arguments);                       \
  }                                                                                         \
  int reprise_##prefix##name(FILE* stream, const Character* format, ...) {                  \
    va_list arguments;                                                                      \
    va_start(arguments, format);                                                            \
    const int result = reprise_##prefix##v##name(stream, format, arguments);                \
    va_end(arguments);                                                                      \
    return result;                                                                          \
  }                                                                                         \
  REPRISE_ALIAS(prefix##v##name, reprise_##prefix##v##name);                                \
  REPRISE_ALIAS(prefix##name, reprise_##prefix##name)
REPRISE_DEFINE_SCAN(, fscanf, char);
REPRISE_DEFINE_SCAN(, fwscanf, wchar_t);
REPRISE_DEFINE_SCAN(__isoc99_, fscanf, char);
REPRISE_DEFINE_SCAN(__isoc99_, fwscanf, wchar_t);
#if __GLIBC_PREREQ(2, 38)
REPRISE_DEFINE_SCAN(__isoc23_, fscanf, char);
REPRISE_DEFINE_SCAN(__isoc23_, fwscanf, wchar_t);
#endif

size_t fwrite(const void* items, size_t item_size, size_t item_count, FILE* stream) {
  return add_to_stream(stream, item_size * item_count, REPRISE_NEXT(fwrite), items, item_size, item_count, stream);
}

int fputs(const char* text, FILE* stream) {
  return add_to_stream(stream, std::strlen(text), REPRISE_NEXT(fputs), text, stream);
}

int fputc(int character, FILE* stream) { return add_to_stream(stream, 1, REPRISE_NEXT(fputc), character, stream); }
REPRISE_ALIAS(putc, fputc);

int reprise_put_unlocked(int character, FILE* stream) {
  return add_to_stream(stream, 1, REPRISE_NEXT(fputc_unlocked), character, stream);
}
REPRISE_ALIAS(fputc_unlocked, reprise_put_unlocked);
REPRISE_ALIAS(putc_unlocked, reprise_put_unlocked);

int reprise_print_character(int character) { return fputc(character, stdout); }
REPRISE_ALIAS(putchar, reprise_print_character);
REPRISE_ALIAS(putchar_unlocked, reprise_print_character);

int puts(const char* text) { return add_to_stream(stdout, std::strlen(text) + 1, REPRISE_NEXT(puts), text); }

void perror(const char* text) {
  add_to_stream(stderr, unknown_size, [&] {
    REPRISE_NEXT(perror)(text);
    return 0;
  });
}

/// Replaces std::filebuf::xsputn().
std::streamsize reprise_write_file_buffer(std::filebuf* buffer, const char* text, std::streamsize size) {
  static std::atomic<void*> address;
  constexpr const char* symbol = "_ZNSt13basic_filebufIcSt11char_traitsIcEE6xsputnEPKcl";
  if (address == nullptr) address = NextSymbol<"_ZNSt13basic_filebufIcSt11char_traitsIcEE6xsputnEPKcl">::get_address();
  // The virtual table identifies the library even after a tail call.
  if (address == nullptr) address = dlsym(find_library(symbol, *reinterpret_cast<void**>(buffer)), symbol);
  check_stream(FileBuffer::get_stream(*buffer));
  return reinterpret_cast<decltype(&reprise_write_file_buffer)>(address.load())(buffer, text, size);
}
REPRISE_ALIAS(_ZNSt13basic_filebufIcSt11char_traitsIcEE6xsputnEPKcl, reprise_write_file_buffer);

void _gfortran_st_write(FortranStatement* statement) {
  const FortranLibrary library = find_fortran_library(__builtin_return_address(0));
  // The look-up locks the unit, and the program may hold that of a standard stream while it waits for this task.
  const bool is_diagnostic = (statement->unit == 0 || statement->unit == 6) && is_in_task();
  if (fortran_write_depth++ == 0 && (statement->flags & internal_unit_flag) == 0 && !is_diagnostic &&
      library.get_descriptor != nullptr) {
    const int descriptor = library.get_descriptor(&statement->unit);
    if (get_watched_writes(descriptor) != WatchedWrites::none) {
      set_watched_writes(descriptor, WatchedWrites::fortran_statements);
      check_write(descriptor);
    }
  }
  library.start_write(statement);
}

void _gfortran_st_write_done(FortranStatement* statement) {
  find_fortran_library(__builtin_return_address(0)).finish_write(statement);
  --fortran_write_depth;
}
}
// NOLINTEND(*-identifier-naming,*-reserved-identifier)
