// libgfortran locks a unit for a whole statement. In `print *, reprise_compute_checksum()` the program thus waits for
// tasks while it holds the unit that they may print to. These functions replace those of libgfortran, and give a task
// a substitute unit while the program stalls in a statement on standard output or standard error.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <map>
#include <mutex>
#include <span>
#include <thread>
#include <type_traits>
#include <utility>

#include "c/api_call.hpp"
#include "execution/invocation.hpp"
#include "fortran/numbered_units.hpp"
#include "runtime/file_hooks.hpp"
#include "supervision/line_stream.hpp"

/// Opens a unit for writing to `path`, and returns its number, or 0 after an error. It is in reprise.f90.
extern "C" std::int32_t reprise_fortran_open_unit(const char* path, std::size_t length);

namespace reprise::bindings {
namespace {

template <class Integer>
using ExecuteCommandLine = void(const char* command, const Integer* should_wait, Integer* exit_status,
                                Integer* command_status, char* message, std::size_t command_length,
                                std::size_t message_length);

/// Resolved when the library is loaded: a later dlsym() would clear dlerror(), and wait for a running dlopen().
struct FortranLibrary {
  using StatementFunction = void(FortranStatement*);
  using SystemFunction = void(const char* command, std::int32_t* status, std::size_t length);
  using ErrorFunction = void(const char* format, ...);

  StatementFunction* start_write = find_function<StatementFunction>("_gfortran_st_write");
  StatementFunction* finish_write = find_function<StatementFunction>("_gfortran_st_write_done");
  StatementFunction* run_flush = find_function<StatementFunction>("_gfortran_st_flush");
  void (*flush_unit)(std::int32_t*) = find_function<void(std::int32_t*)>("_gfortran_flush_i4");
  void (*flush_int64_unit)(std::int64_t*) = find_function<void(std::int64_t*)>("_gfortran_flush_i8");
  ExecuteCommandLine<std::int32_t>* execute_command =
      find_function<ExecuteCommandLine<std::int32_t>>("_gfortran_execute_command_line_i4");
  ExecuteCommandLine<std::int64_t>* execute_int64_command =
      find_function<ExecuteCommandLine<std::int64_t>>("_gfortran_execute_command_line_i8");
  SystemFunction* call_system = find_function<SystemFunction>("_gfortran_system_sub");
  ErrorFunction* report_error = find_function<ErrorFunction>("_gfortran_runtime_error");
};

[[gnu::constructor]] const FortranLibrary& get_library() {
  static const FortranLibrary library;
  return library;
}

/// A statement of the program that takes longer is assumed to wait for tasks.
constexpr std::chrono::seconds stall_timeout{2};

/// By descriptor, the unfinished statements of this thread that count as a task's. Those of derived types are nested.
thread_local std::array<int, STDERR_FILENO + 1> task_statement_depths{};

class StandardUnit {
 public:
  constexpr StandardUnit(std::int32_t number, int descriptor) : number_(number), descriptor_(descriptor) {}

  [[nodiscard]] std::int32_t get_number() const { return number_; }
  [[nodiscard]] bool has_number(std::int32_t unit) const { return unit == number_ || unit == substitute_number_; }

  /// Precedes a statement on `unit`, which it may replace. A task waits only while the program makes progress.
  void begin_statement(std::int32_t& unit) {
    if (unit != number_) return;
    int& depth = task_statement_depths[descriptor_];
    if (depth == 0 && can_wait_for_tasks()) {
      ++program_statement_serial_;
      ++program_statement_count_;
      while (task_statement_count_ != 0) std::this_thread::yield();
      return;
    }
    std::uint64_t serial = program_statement_serial_;
    for (auto start_time = std::chrono::steady_clock::now();; std::this_thread::yield()) {
      ++task_statement_count_;
      if (program_statement_count_ == 0 || depth != 0) {
        ++depth;
        return;
      }
      --task_statement_count_;
      const auto now = std::chrono::steady_clock::now();
      if (const std::uint64_t latest = program_statement_serial_; std::exchange(serial, latest) != latest)
        start_time = now;
      if ((serial == stalled_serial_ || now - start_time > stall_timeout) && open_substitute()) break;
    }
    stalled_serial_ = serial;
    unit = substitute_number_;
  }

  void end_statement(std::int32_t unit) {
    if (unit == number_) {
      int& depth = task_statement_depths[descriptor_];
      --(depth == 0 ? program_statement_count_ : task_statement_count_);
      if (depth != 0) --depth;
      return;
    }
    get_library().flush_unit(&unit);
    const std::scoped_lock lock(mutex_);
    std::array<char, 4096> text{};
    for (ssize_t size = 0; (size = read(buffer_, text.data(), text.size())) > 0;)
      write_all(descriptor_, {text.data(), static_cast<std::size_t>(size)});
  }

 private:
  bool open_substitute() {
    const std::scoped_lock lock(mutex_);
    if (substitute_number_ != number_) return true;
    if (buffer_ < 0) buffer_ = memfd_create("reprise-unit", MFD_CLOEXEC);
    const std::string path = fmt::format("/proc/self/fd/{}", buffer_);
    const std::int32_t unit = reprise_fortran_open_unit(path.data(), path.size());
    if (unit != 0) substitute_number_ = unit;
    return unit != 0;
  }

  std::int32_t number_;
  int descriptor_;
  std::atomic<int> program_statement_count_ = 0;
  std::atomic<int> task_statement_count_ = 0;
  std::atomic<std::uint64_t> program_statement_serial_ = 0;
  std::atomic<std::uint64_t> stalled_serial_ = 0;  ///< Of the last statement of the program that has timed out.
  std::mutex mutex_;
  int buffer_ = -1;  ///< The file of the substitute, at the offset up to which it has been copied to `descriptor_`.
  std::atomic<std::int32_t> substitute_number_ = number_;
};

constinit std::array standard_units{StandardUnit(6, STDOUT_FILENO), StandardUnit(0, STDERR_FILENO)};

StandardUnit* find_standard_unit(std::int32_t unit) {
  for (StandardUnit& standard_unit : standard_units) {
    if (standard_unit.has_number(unit)) return &standard_unit;
  }
  return nullptr;
}

StandardUnit* find_written_unit(const FortranStatement& statement) {
  return (statement.flags & internal_unit_flag) == 0 ? find_standard_unit(statement.unit) : nullptr;
}

/// Replaces a task's flush() of all units, which would wait for the lock of each unit with an unfinished statement.
class WrittenUnits {
 public:
  void begin_statement(const FortranStatement& statement) {
    if (!is_flushable(statement)) return;
    const std::scoped_lock lock(mutex_);
    ++units_[statement.unit].statement_count;
  }

  void end_statement(const FortranStatement& statement) {
    if (!is_flushable(statement)) return;
    const std::scoped_lock lock(mutex_);
    UnitState& state = units_[statement.unit];
    --state.statement_count;
    if (state.needs_flush) flush_or_defer(statement.unit, state);
  }

  void flush_units() {
    const std::scoped_lock lock(mutex_);
    for (auto& [number, state] : units_) flush_or_defer(number, state);
  }

 private:
  struct UnitState {
    int statement_count = 0;
    bool needs_flush = false;
  };

  /// libgfortran's flush() omits the negative numbers of NEWUNIT too.
  static bool is_flushable(const FortranStatement& statement) {
    return (statement.flags & internal_unit_flag) == 0 && statement.unit >= 0;
  }

  static void flush_or_defer(std::int32_t number, UnitState& state) {
    state.needs_flush = state.statement_count != 0;
    if (!state.needs_flush) get_library().flush_unit(&number);
  }

  std::mutex mutex_;
  std::map<std::int32_t, UnitState> units_;
};

/// Never destroyed, since exit handlers may print.
WrittenUnits& get_written_units() {
  static auto* const units = new WrittenUnits;
  return *units;
}

/// May replace the unit of `statement`.
void begin_write(FortranStatement& statement) {
  if ((statement.flags & internal_unit_flag) == 0) record_unit_use(statement.unit);
  if (StandardUnit* unit = find_written_unit(statement)) unit->begin_statement(statement.unit);
  get_written_units().begin_statement(statement);
}

void end_write(const FortranStatement& statement) {
  get_written_units().end_statement(statement);
  if (StandardUnit* unit = find_written_unit(statement)) unit->end_statement(statement.unit);
}

/// Calls `flush`, which flushes the unit `*number`. This may replace that number.
template <class Number, class Flush>
void flush_numbered_unit(Number* number, const Flush& flush) {
  if (!std::in_range<std::int32_t>(*number)) return flush();
  record_unit_use(static_cast<std::int32_t>(*number));
  StandardUnit* unit = find_standard_unit(*number);
  if (unit == nullptr) return flush();
  auto chosen_number = static_cast<std::int32_t>(*number);
  unit->begin_statement(chosen_number);
  *number = chosen_number;
  flush();
  unit->end_statement(chosen_number);
}

template <class Number>
void call_flush(void (*flush)(Number*), const Number* unit) {
  if (unit == nullptr) return can_wait_for_tasks() ? flush(nullptr) : get_written_units().flush_units();
  Number number = *unit;
  flush_numbered_unit(&number, [&] { flush(&number); });
}

/// `command` without its trailing blanks, up to its first null character.
std::string trim_command(std::string_view command) {
  return std::string(command.substr(0, std::min(command.find_last_not_of(' ') + 1, command.find('\0'))));
}

/// Returns the wait status of a task's `command`. libgfortran would first flush all units, by a hidden function.
int run_task_command(std::string_view command) {
  for (const StandardUnit& unit : standard_units) {
    const std::int32_t number = unit.get_number();
    call_flush(get_library().flush_unit, &number);
  }
  get_written_units().flush_units();
  return std::system(trim_command(command).c_str());  // NOLINT(cert-env33-c)
}

/// The results and errors are those of `execute`, which is libgfortran's EXECUTE_COMMAND_LINE.
template <class Integer>
void execute_command_line(ExecuteCommandLine<Integer>* execute, std::string_view command, const Integer* should_wait,
                          Integer* exit_status, Integer* command_status, std::span<char> message) {
  if (can_wait_for_tasks())
    return execute(command.data(), should_wait, exit_status, command_status, message.data(), command.size(),
                   message.size());
  if (should_wait != nullptr && *should_wait == 0) {
    // The shell starts it in the background. With `:`, an empty command is valid too.
    const bool has_started = run_task_command(fmt::format("(:; {}\n) &", trim_command(command))) != -1;
    if (command_status != nullptr) *command_status = has_started ? 0 : 2;
    if (command_status == nullptr && !has_started)
      get_library().report_error("EXECUTE_COMMAND_LINE: cannot start a child process");
    return;
  }
  const int status = run_task_command(command);
  const int exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : status;
  const bool is_invalid = exit_code == 126 || exit_code == 127;
  if (exit_status != nullptr && status != -1) *exit_status = exit_code;
  if (command_status != nullptr) *command_status = status == -1 ? 1 : is_invalid ? 3 : 0;
  if (status != -1 && !is_invalid) return;
  const std::string text =
      is_invalid ? "Invalid command line" : "Termination status of the command-language interpreter cannot be obtained";
  if (command_status == nullptr) get_library().report_error("EXECUTE_COMMAND_LINE: %s", text.c_str());
  std::ranges::fill(message, ' ');
  text.copy(message.data(), message.size());
}

}  // namespace
}  // namespace reprise::bindings

using namespace reprise::bindings;

// The linker ignores a symbol whose version is not the default one, and only the dynamic loader binds to it. A program
// with -static-libgfortran thus keeps the FLUSH of its own copy of that library, whose WRITE it links anyway.
asm(R"(
  .symver replace_st_flush, _gfortran_st_flush@GFORTRAN_8
  .symver replace_flush_i4, _gfortran_flush_i4@GFORTRAN_8
  .symver replace_flush_i8, _gfortran_flush_i8@GFORTRAN_8
  .symver replace_execute_command_line_i4, _gfortran_execute_command_line_i4@GFORTRAN_8
  .symver replace_execute_command_line_i8, _gfortran_execute_command_line_i8@GFORTRAN_8
  .symver replace_system_sub, _gfortran_system_sub@GFORTRAN_8
  .symver replace_system, _gfortran_system@GFORTRAN_8
)");

extern "C" {

// NOLINTBEGIN(*-identifier-naming,*-reserved-identifier)
void _gfortran_st_write(FortranStatement* statement) {
  begin_write(*statement);
  get_library().start_write(statement);
}

void _gfortran_st_write_done(FortranStatement* statement) {
  const FortranStatement header = *statement;
  get_library().finish_write(statement);
  end_write(header);
}
// NOLINTEND(*-identifier-naming,*-reserved-identifier)

void replace_st_flush(FortranStatement* statement) {
  flush_numbered_unit(&statement->unit, [&] { get_library().run_flush(statement); });
}

void replace_flush_i4(const std::int32_t* unit) { call_flush(get_library().flush_unit, unit); }
void replace_flush_i8(const std::int64_t* unit) { call_flush(get_library().flush_int64_unit, unit); }

void replace_execute_command_line_i4(const char* command, const std::int32_t* should_wait, std::int32_t* exit_status,
                                     std::int32_t* command_status, char* message, std::size_t command_length,
                                     std::size_t message_length) {
  execute_command_line(get_library().execute_command, {command, command_length}, should_wait, exit_status,
                       command_status, {message, message != nullptr ? message_length : 0});
}

void replace_execute_command_line_i8(const char* command, const std::int64_t* should_wait, std::int64_t* exit_status,
                                     std::int64_t* command_status, char* message, std::size_t command_length,
                                     std::size_t message_length) {
  execute_command_line(get_library().execute_int64_command, {command, command_length}, should_wait, exit_status,
                       command_status, {message, message != nullptr ? message_length : 0});
}

void replace_system_sub(const char* command, std::int32_t* status, std::size_t length) {
  if (can_wait_for_tasks()) return get_library().call_system(command, status, length);
  const int wait_status = run_task_command({command, length});
  if (status != nullptr) *status = wait_status;
}

std::int32_t replace_system(const char* command, std::size_t length) {
  std::int32_t status = 0;
  replace_system_sub(command, &status, length);
  return status;
}
}

REPLACE_FUNCTION(int, fputc, (const int* unit, const char* text, std::size_t length)) {
  FortranStatement statement{0, *unit};
  begin_write(statement);
  const int status = get_fputc()(&statement.unit, text, length);
  end_write(statement);
  return status;
}

#define REPLACE_FPUTC_SUBROUTINE(kind, Integer)                                                                   \
  REPLACE_FUNCTION(void, fputc_i##kind##_sub,                                                                     \
                   (const int* unit, const char* text, std::add_pointer_t<Integer> status, std::size_t length)) { \
    const int result = replace_fputc(unit, text, length);                                                         \
    if (status != nullptr) *status = static_cast<Integer>(result);                                                \
  }

REPLACE_FPUTC_SUBROUTINE(1, std::int8_t)
REPLACE_FPUTC_SUBROUTINE(2, std::int16_t)
REPLACE_FPUTC_SUBROUTINE(4, std::int32_t)
REPLACE_FPUTC_SUBROUTINE(8, std::int64_t)
