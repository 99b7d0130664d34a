// libgfortran has one table of units for the process, so an OPEN would close the file that a concurrent task or the
// program has opened with that number. Tasks therefore take turns with numbered units, from their first statement until
// they have closed them. A unit whose state passes between tasks, or between a task and the program, restarts the run
// with tasks in program order.
#include "fortran/numbered_units.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <utility>

#include "c/api_call.hpp"
#include "execution/invocation.hpp"
#include "execution/task_resources.hpp"
#include "execution/task_watchdog.hpp"
#include "runtime/task_order.hpp"

namespace reprise::bindings {
namespace {

using DescriptorFunction = int(std::int32_t* unit);

[[gnu::constructor]] DescriptorFunction* get_descriptor_function() {
  static auto* const function = find_function<DescriptorFunction>("_gfortran_fnum_i4");
  return function;
}

bool is_connected(std::int32_t number) { return get_descriptor_function()(&number) >= 0; }

thread_local bool has_turn = false;
thread_local bool has_task_used_units = false;

class UnitUses {
 public:
  void add_program_use(std::int32_t number) {
    const std::scoped_lock lock(mutex_);
    if (task_numbers_.contains(number)) report_program_use(number);
    program_positions_[number] = detail::IssueState::next_position;
  }

  void add_task_use(std::int32_t number) {
    if (!std::exchange(has_task_used_units, true))
      hold_until_task_returns(std::shared_ptr<const void>(this, [this](const void*) { finish_task(); }));
    if (!std::exchange(has_turn, true)) turn_mutex_.lock();
    std::unique_lock lock(mutex_);
    if (!task_numbers_.insert(number).second) return;
    const bool is_used_later = program_positions_[number] > active_task.position;
    lock.unlock();
    // The program may then be in a statement, whose lock is_connected() would wait for.
    if (is_used_later) report_program_use(number);
    if (is_connected(number)) require_program_order(fmt::format("a task uses the open Fortran unit {}", number));
  }

  /// Ends the turn of the calling task if it has closed its units.
  void release_closed_units() {
    if (has_turn && std::ranges::none_of(task_numbers_, is_connected)) end_turn();
  }

 private:
  static void report_program_use(std::int32_t number) {
    require_synchronous_launches(
        fmt::format("the program uses the Fortran unit {} before a task has finished with it", number));
  }

  void finish_task() {
    has_task_used_units = false;
    if (!has_turn) return;
    if (const auto number = std::ranges::find_if(task_numbers_, is_connected); number != task_numbers_.end())
      require_program_order(fmt::format("a task leaves the Fortran unit {} open", *number));
    end_turn();
  }

  void end_turn() {
    const std::scoped_lock lock(mutex_);
    task_numbers_.clear();
    has_turn = false;
    turn_mutex_.unlock();
  }

  std::mutex turn_mutex_;
  std::mutex mutex_;
  std::set<std::int32_t> task_numbers_;  ///< Of the present turn. Only its task changes them.
  /// By number, the position of the program's next launch at its latest statement.
  std::map<std::int32_t, std::uint64_t> program_positions_;
};

/// Never destroyed, since exit handlers may use units.
UnitUses& get_unit_uses() {
  static auto* const uses = new UnitUses;
  return *uses;
}

using StatementFunction = void(FortranStatement*);

void run_statement(StatementFunction* function, FortranStatement* statement) {
  record_unit_use(statement->unit);
  function(statement);
}

void run_read(StatementFunction* function, FortranStatement* statement) {
  (statement->flags & internal_unit_flag) != 0 ? function(statement) : run_statement(function, statement);
}

void run_close(StatementFunction* function, FortranStatement* statement) {
  run_statement(function, statement);
  get_unit_uses().release_closed_units();
}

}  // namespace

bool can_wait_for_tasks() {
  return active_task.type == nullptr && (RuntimeScope::is_issuing_thread() || binding_state == nullptr);
}

void record_unit_use(std::int32_t number) {
  if (number <= 0 || number == 5 || number == 6) return;  // NEWUNIT's numbers and the standard units.
  if (active_task.type != nullptr) return get_unit_uses().add_task_use(number);
  if (!RuntimeScope::is_issuing_thread() && is_any_task_running())
    require_program_order(fmt::format("a thread that may work for a task uses the Fortran unit {}", number));
  get_unit_uses().add_program_use(number);
}

}  // namespace reprise::bindings

using namespace reprise::bindings;

/// For the C binding. libreprise calls WRITE, so a program that has its own definition of that exports it.
extern "C" bool reprise_fortran_has_static_library(void* task_procedure) {
  Dl_info definition{};
  Dl_info task{};
  dladdr(dlsym(RTLD_DEFAULT, "_gfortran_st_write"), &definition);
  dladdr(task_procedure, &task);
  return definition.dli_fbase == task.dli_fbase;
}

#define REPLACE_STATEMENT(name, run) \
  REPLACE_FUNCTION(void, name, (FortranStatement * statement)) { run(get_##name(), statement); }

REPLACE_STATEMENT(st_open, run_statement)
REPLACE_STATEMENT(st_close, run_close)
REPLACE_STATEMENT(st_inquire, run_statement)
REPLACE_STATEMENT(st_read, run_read)
REPLACE_STATEMENT(st_rewind, run_statement)
REPLACE_STATEMENT(st_backspace, run_statement)
REPLACE_STATEMENT(st_endfile, run_statement)

// The GNU intrinsics that take a unit. FPUTC and FLUSH are in standard_units.cpp.
#define REPLACE_INTRINSIC(Result, name, parameters, ...) \
  REPLACE_FUNCTION(Result, name, parameters) {           \
    record_unit_use(static_cast<std::int32_t>(*unit));   \
    return get_##name()(__VA_ARGS__);                    \
  }
#define REPLACE_SUBROUTINES_OF_KIND(kind)                                                                             \
  REPLACE_INTRINSIC(void, fgetc_i##kind##_sub, (const int* unit, char* text, void* status, std::size_t length), unit, \
                    text, status, length)                                                                             \
  REPLACE_INTRINSIC(void, ftell_i##kind##_sub, (const int* unit, void* offset), unit, offset)
#define REPLACE_INQUIRIES_OF_KIND(kind, Integer)                                                                \
  REPLACE_INTRINSIC(Integer, fnum_i##kind, (const Integer* unit), unit)                                         \
  REPLACE_INTRINSIC(Integer, fstat_i##kind, (const Integer* unit, void* values), unit, values)                  \
  REPLACE_INTRINSIC(void, fstat_i##kind##_sub, (const Integer* unit, void* values, void* status), unit, values, \
                    status)                                                                                     \
  REPLACE_INTRINSIC(Integer, isatty_l##kind, (const int* unit), unit)

REPLACE_SUBROUTINES_OF_KIND(1)
REPLACE_SUBROUTINES_OF_KIND(2)
REPLACE_SUBROUTINES_OF_KIND(4)
REPLACE_SUBROUTINES_OF_KIND(8)
REPLACE_INQUIRIES_OF_KIND(4, std::int32_t)
REPLACE_INQUIRIES_OF_KIND(8, std::int64_t)
REPLACE_INTRINSIC(int, fgetc, (const int* unit, char* text, std::size_t length), unit, text, length)
REPLACE_INTRINSIC(void, fseek_sub, (const int* unit, void* offset, int* whence, int* status), unit, offset, whence,
                  status)
REPLACE_INTRINSIC(std::int64_t, ftell, (const int* unit), unit)
REPLACE_INTRINSIC(void, ttynam_sub, (const int* unit, char* name, std::size_t length), unit, name, length)

REPLACE_FUNCTION(void, ttynam, (char** name, std::size_t* length, int unit)) {
  record_unit_use(unit);
  get_ttynam()(name, length, unit);
}
