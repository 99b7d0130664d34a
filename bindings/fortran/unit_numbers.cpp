// libgfortran has one table of units for the process, so an OPEN would close the file that a concurrent task or the
// program has opened with that number. Such an OPEN gets a free number, and these replacements translate to it.
#include "fortran/unit_numbers.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <chrono>
#include <condition_variable>
#include <iterator>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "c/api_call.hpp"
#include "execution/invocation.hpp"
#include "execution/task_resources.hpp"

/// The first members of libgfortran's st_parameter_open.
struct FortranOpenStatement : FortranStatement {
  const char* source_path;
  std::int32_t source_line;
  std::size_t message_length;
  char* message;
  std::int32_t* io_status;
  std::int64_t record_length;
  std::size_t path_length;
  const char* path;
  const char* status;
  std::size_t status_length;
};

/// False unless the main program is in Fortran 2018. It is in reprise.f90.
extern "C" bool reprise_fortran_can_open_twice();

namespace reprise::bindings {
namespace {

constexpr std::int32_t error_flags = 3;
constexpr std::int32_t open_file_flag = 1 << 8;
constexpr std::int32_t open_status_flag = 1 << 9;
constexpr std::int32_t open_newunit_flag = 1 << 23;
/// Ends a cycle of tasks that wait for each other's files, with libgfortran's error.
constexpr std::chrono::minutes file_wait_timeout{10};
/// The substitute numbers follow it.
constexpr std::int32_t unconnected_number = 1 << 30;

/// Excludes the numbers of NEWUNIT, the standard units and the substitutes.
bool is_translatable(std::int32_t number) {
  return number > 0 && number != 5 && number != 6 && number < unconnected_number;
}

thread_local bool has_task_opened_unit = false;

class UnitTable {
 public:
  /// Precedes an OPEN of a file. Returns libgfortran's number, and whether the caller had no such unit.
  std::pair<std::int32_t, bool> reserve_unit(std::int32_t number, std::string_view path) {
    std::unique_lock lock(mutex_);
    const Owner owner = get_caller();
    if (owner == Owner::task && !std::exchange(has_task_opened_unit, true))
      hold_until_task_returns(std::shared_ptr<const void>(this, [this](const void*) { release_task_units(); }));
    if (Connection* shared = wait_for_file(lock, number, path)) {
      if (Connection* replaced = find_connection(number, owner)) replaced->owner = Owner::finished_task;
      const bool is_in_use = shared->owner == Owner::program && !is_owned_by(*shared, Owner::program);
      return {is_in_use ? shared->library_number : take_connection(number, *shared, path), false};
    }
    // As in libgfortran, an OPEN replaces or continues a connection that precedes it in program order.
    Connection* connection = find_earlier_connection(number);
    if (connection != nullptr &&
        (!path.empty() || connection->owner != Owner::finished_task || is_owned_by(*connection, Owner::finished_task)))
      return {take_connection(number, *connection, path), false};
    std::int32_t library_number = number;
    for (std::int32_t substitute = unconnected_number; numbers_.contains(library_number);)
      library_number = ++substitute;
    numbers_[library_number] = number;
    add_connection(number, library_number, path);
    return {library_number, true};
  }

  /// Precedes a CLOSE, and returns libgfortran's number.
  std::int32_t begin_close(std::int32_t number) {
    if (!is_translatable(number)) return number;
    const std::scoped_lock lock(mutex_);
    if (!connections_.contains(number)) {
      // The unit may have the file fort.NUMBER. No OPEN may take it until this CLOSE has ended.
      numbers_[number] = number;
      connections_.emplace(number, Connection{number, Owner::closing, {}, {}});
      return number;
    }
    Connection* connection = select_connection(number, true);
    if (connection == nullptr) return unconnected_number;
    connection->owner = Owner::closing;
    return connection->library_number;
  }

  /// The same for a unit that a finished task has left open, unless it has `kept_path`. Returns 0 if there is none.
  std::int32_t begin_implicit_close(std::int32_t number, std::optional<std::string_view> kept_path) {
    if (!is_translatable(number)) return 0;
    const std::scoped_lock lock(mutex_);
    Connection* connection = find_finished_connection(number, kept_path);
    if (connection == nullptr) return 0;
    connection->owner = Owner::closing;
    return connection->library_number;
  }

  void remove_unit(std::int32_t library_number) {
    if (library_number <= 0) return;
    const std::scoped_lock lock(mutex_);
    const auto entry = numbers_.extract(library_number);
    if (!entry) return;
    erase_connection(entry.mapped(), library_number);
    has_changed_.notify_all();
  }

  /// See select_connection().
  std::int32_t translate_number(std::int32_t number, bool should_hide) {
    if (!is_translatable(number)) return number;
    const std::scoped_lock lock(mutex_);
    if (!connections_.contains(number)) return number;
    const Connection* connection = select_connection(number, should_hide);
    return connection != nullptr ? connection->library_number : unconnected_number;
  }

 private:
  enum class Owner : std::uint8_t { program, task, finished_task, closing };

  struct Connection {
    std::int32_t library_number = 0;
    Owner owner = Owner::program;
    std::thread::id thread_id;   ///< Of the task. Only this thread inherits its scratch file.
    std::string path;            ///< Empty for a scratch file.
    std::uint64_t position = 0;  ///< Of the program's next launch, at the OPEN.
    bool is_continued = false;   ///< A task has repeated the program's OPEN, so the program still has the unit.
  };

  static Owner get_caller() { return active_task.type != nullptr ? Owner::task : Owner::program; }

  static bool is_owned_by(const Connection& connection, Owner owner) {
    if (connection.owner != owner) return false;
    if (owner != Owner::program) return connection.thread_id == std::this_thread::get_id();
    return get_caller() == Owner::program || connection.position <= active_task.position;
  }

  void add_connection(std::int32_t number, std::int32_t library_number, std::string_view path,
                      bool is_continued = false) {
    connections_.emplace(number, Connection{library_number, get_caller(), std::this_thread::get_id(), std::string(path),
                                            detail::IssueState::next_position, is_continued});
  }

  /// Makes `connection` the caller's, and the latest one. Returns libgfortran's number.
  std::int32_t take_connection(std::int32_t number, const Connection& connection, std::string_view path) {
    const std::int32_t library_number = connection.library_number;
    const bool is_continued =
        (connection.owner == Owner::program || connection.is_continued) && connection.path == path;
    erase_connection(number, library_number);
    add_connection(number, library_number, path, is_continued);
    return library_number;
  }

  void erase_connection(std::int32_t number, std::int32_t library_number) {
    auto entry = connections_.lower_bound(number);
    while (entry->second.library_number != library_number) ++entry;
    connections_.erase(entry);
  }

  /// Omits the connection of another running task, and one that the program has opened after the calling task's launch.
  Connection* find_earlier_connection(std::int32_t number) {
    for (const Owner owner : {get_caller(), Owner::program, Owner::finished_task}) {
      if (Connection* connection = find_connection(number, owner)) return connection;
    }
    return find_finished_connection(number, std::nullopt);
  }

  /// `number` must have a connection. With `should_hide`, returns null in place of a concurrent one.
  Connection* select_connection(std::int32_t number, bool should_hide) {
    // Any other thread may work for the program or for a task, so it gets the latest connection.
    if (active_task.type != nullptr || can_wait_for_tasks()) {
      if (Connection* connection = find_earlier_connection(number)) return connection;
      for (auto [entry, end] = connections_.equal_range(number); entry != end; ++entry) {
        if (get_caller() == Owner::program && entry->second.owner == Owner::task && entry->second.is_continued)
          return &entry->second;
      }
      if (should_hide) return nullptr;
    }
    return &std::prev(connections_.upper_bound(number))->second;
  }

  Connection* find_finished_connection(std::int32_t number, std::optional<std::string_view> excluded_path) {
    for (auto [entry, end] = connections_.equal_range(number); entry != end; ++entry) {
      if (entry->second.owner == Owner::finished_task && entry->second.path != excluded_path) return &entry->second;
    }
    return nullptr;
  }

  Connection* find_connection(std::int32_t number, Owner owner) {
    for (auto [entry, end] = connections_.equal_range(number); entry != end; ++entry) {
      if (is_owned_by(entry->second, owner)) return &entry->second;
    }
    return nullptr;
  }

  /// Unless libgfortran can open a file twice, blocks while another task has `path` open as `number`, and returns the
  /// connection to it that the program or a finished task then has.
  Connection* wait_for_file(std::unique_lock<std::mutex>& lock, std::int32_t number, std::string_view path) {
    Connection* other = nullptr;
    const auto is_available = [&] {
      other = nullptr;
      for (auto [entry, end] = connections_.equal_range(number); entry != end; ++entry) {
        if (entry->second.path == path && !is_owned_by(entry->second, get_caller())) other = &entry->second;
      }
      return other == nullptr || other->owner == Owner::program || other->owner == Owner::finished_task;
    };
    is_available();
    if (other == nullptr || path.empty()) return nullptr;
    static const bool can_open_twice = reprise_fortran_can_open_twice();
    return !can_open_twice && has_changed_.wait_for(lock, file_wait_timeout, is_available) ? other : nullptr;
  }

  void release_task_units() {
    has_task_opened_unit = false;
    const std::scoped_lock lock(mutex_);
    for (auto& [number, connection] : connections_) {
      if (is_owned_by(connection, Owner::task)) connection.owner = Owner::finished_task;
    }
    has_changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::multimap<std::int32_t, Connection> connections_;  ///< By the number in the source code.
  std::map<std::int32_t, std::int32_t> numbers_;         ///< That number, by libgfortran's.
};

/// Never destroyed, since exit handlers may use units.
UnitTable& get_unit_table() {
  static auto* const table = new UnitTable;
  return *table;
}

using StatementFunction = void(FortranStatement*);
/// An intrinsic procedure has up to four arguments, each an address or a length, and may return an integer.
template <class Number>
using IntrinsicFunction = std::int64_t(const Number* unit, void*, void*, void*);

[[gnu::constructor]] StatementFunction* find_close_function() {
  static auto* const function = find_function<StatementFunction>("_gfortran_st_close");
  return function;
}

/// An OPEN of another file and a CLOSE also end the connections that finished tasks have left on any thread.
void close_finished_units(std::int32_t number, std::optional<std::string_view> kept_path) {
  while (const std::int32_t library_number = get_unit_table().begin_implicit_close(number, kept_path)) {
    // A CLOSE has the common members of an OPEN, and uses no others without flags.
    FortranOpenStatement statement{};
    statement.unit = library_number;
    statement.source_path = __FILE__;
    find_close_function()(&statement);
    get_unit_table().remove_unit(library_number);
  }
}

void run_open(StatementFunction* run_statement, FortranStatement* statement) {
  const auto& open = static_cast<const FortranOpenStatement&>(*statement);
  if ((open.flags & open_newunit_flag) != 0 || !is_translatable(open.unit)) return run_statement(statement);
  const bool is_scratch =
      (open.flags & open_status_flag) != 0 && absl::StartsWithIgnoreCase({open.status, open.status_length}, "scratch");
  if ((open.flags & open_file_flag) == 0 && !is_scratch) {  // It changes modes, or opens the shared file fort.NUMBER.
    statement->unit = translate_unit(open.unit);
    return run_statement(statement);
  }
  const std::string path(
      (open.flags & open_file_flag) != 0 ? absl::StripTrailingAsciiWhitespace({open.path, open.path_length}) : "");
  close_finished_units(open.unit, path);
  const auto [library_number, is_new] = get_unit_table().reserve_unit(open.unit, path);
  statement->unit = library_number;
  run_statement(statement);
  if (is_new && (open.flags & error_flags) != 0) get_unit_table().remove_unit(library_number);
}

void run_close(StatementFunction* run_statement, FortranStatement* statement) {
  const std::int32_t number = statement->unit;
  const std::int32_t library_number = statement->unit = get_unit_table().begin_close(number);
  run_statement(statement);
  get_unit_table().remove_unit(library_number);
  close_finished_units(number, std::nullopt);
}

void run_inquire(StatementFunction* run_statement, FortranStatement* statement) {
  statement->unit = get_unit_table().translate_number(statement->unit, true);
  run_statement(statement);
}

void run_translated(StatementFunction* run_statement, FortranStatement* statement) {
  statement->unit = translate_unit(statement->unit);
  run_statement(statement);
}

void run_read(StatementFunction* run_statement, FortranStatement* statement) {
  (statement->flags & internal_unit_flag) != 0 ? run_statement(statement) : run_translated(run_statement, statement);
}

}  // namespace

bool can_wait_for_tasks() {
  return active_task.type == nullptr && (RuntimeScope::is_issuing_thread() || binding_state == nullptr);
}

std::int32_t translate_unit(std::int32_t number) { return get_unit_table().translate_number(number, false); }

}  // namespace reprise::bindings

using namespace reprise::bindings;

/// For the preloaded library, which looks up the descriptor of a unit before a WRITE.
extern "C" std::int32_t reprise_fortran_translate_unit(std::int32_t number) { return translate_unit(number); }

// See standard_units.cpp for the time of the look-up, and for the symbol's version.
#define DECLARE_REPLACEMENT(name, version, Function)                           \
  asm(".symver replace_" #name ", _gfortran_" #name "@GFORTRAN_" #version);    \
  [[gnu::constructor]] static auto* get_##name() {                             \
    static auto* const function = find_function<Function>("_gfortran_" #name); \
    return function;                                                           \
  }

#define REPLACE_STATEMENT(name, version, run)           \
  DECLARE_REPLACEMENT(name, version, StatementFunction) \
  extern "C" void replace_##name(FortranStatement* statement) { run(get_##name(), statement); }

#define REPLACE_INTRINSIC(name, bit_count)                                                               \
  DECLARE_REPLACEMENT(name, 8, IntrinsicFunction<std::int##bit_count##_t>)                               \
  extern "C" std::int64_t replace_##name(const std::int##bit_count##_t* unit, void* second, void* third, \
                                         void* fourth) {                                                 \
    const std::int##bit_count##_t number = translate_unit(static_cast<std::int32_t>(*unit));             \
    return get_##name()(&number, second, third, fourth);                                                 \
  }

REPLACE_STATEMENT(st_open, 8, run_open)
REPLACE_STATEMENT(st_close, 8, run_close)
REPLACE_STATEMENT(st_inquire, 8, run_inquire)
REPLACE_STATEMENT(st_read, 8, run_read)
REPLACE_STATEMENT(st_rewind, 8, run_translated)
REPLACE_STATEMENT(st_backspace, 8, run_translated)
REPLACE_STATEMENT(st_endfile, 8, run_translated)
REPLACE_STATEMENT(st_wait_async, 9, run_translated)
REPLACE_INTRINSIC(fseek_sub, 32)
REPLACE_INTRINSIC(ftell, 32)
REPLACE_INTRINSIC(ftell_i4_sub, 32)
REPLACE_INTRINSIC(ftell_i8_sub, 32)
REPLACE_INTRINSIC(fgetc, 32)
REPLACE_INTRINSIC(fgetc_i4_sub, 32)
REPLACE_INTRINSIC(fgetc_i8_sub, 32)
REPLACE_INTRINSIC(fputc, 32)
REPLACE_INTRINSIC(fputc_i4_sub, 32)
REPLACE_INTRINSIC(fputc_i8_sub, 32)
REPLACE_INTRINSIC(fnum_i4, 32)
REPLACE_INTRINSIC(fnum_i8, 64)
REPLACE_INTRINSIC(fstat_i4, 32)
REPLACE_INTRINSIC(fstat_i4_sub, 32)
REPLACE_INTRINSIC(fstat_i8, 64)
REPLACE_INTRINSIC(fstat_i8_sub, 64)
