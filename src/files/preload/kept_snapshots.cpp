#include "files/preload/kept_snapshots.hpp"

#include <pthread.h>
#include <sched.h>
#include <sys/stat.h>

#include "files/preload/descriptor_kinds.hpp"
#include "files/preload/live_files.hpp"

namespace reprise::files {
namespace {

DescriptorTable<std::uint64_t> tokens;
DescriptorTable<std::uint64_t> positions;  ///< Of the last task that has used each snapshot.
DescriptorTable<pid_t> locking_pids;       ///< A forked child takes a lock over.
DescriptorTable<std::uint64_t> unlock_microseconds;
DescriptorTable<dev_t> snapshot_devices;
DescriptorTable<ino_t> snapshot_inodes;

void set_snapshot_id(int descriptor, FileId id) {
  snapshot_devices[descriptor] = id.first;
  snapshot_inodes[descriptor] = id.second;
}

/// The snapshot holds from `position` on, while the file at `location` is unchanged. The lock of `descriptor` guards
/// it.
struct Validity {
  std::atomic<int> descriptor;  ///< Plus 1, or 0 if the entry is free.
  std::uint64_t token;
  FileId file_id;  ///< Of the snapshot.
  std::uint64_t position;
  std::int64_t change_time;
  std::array<char, PATH_MAX> location;
};
constinit std::array<Validity, 64> validities{};

/// Returns null if the entries are exhausted. An entry stays with its descriptor number.
Validity* find_validity(int descriptor) {
  for (Validity& entry : validities) {
    int owner = 0;
    if (entry.descriptor.compare_exchange_strong(owner, descriptor + 1) || owner == descriptor + 1) return &entry;
  }
  return nullptr;
}

bool is_snapshot_valid(int descriptor, std::uint64_t position) {
  const Validity* entry = find_validity(descriptor);
  struct stat status {};
  return entry != nullptr && entry->file_id == read_file_id(descriptor) && entry->token == tokens[descriptor] &&
         entry->position <= position && syscall(SYS_newfstatat, AT_FDCWD, entry->location.data(), &status, 0) == 0 &&
         status.st_ctim.tv_sec * nanoseconds_per_second + status.st_ctim.tv_nsec == entry->change_time;
}

/// Lets the tasks of another launch finish a series of reads first. Alternating with them would take a request to the
/// server for each read. Returns true if it has already found the snapshot valid for `position`.
bool lock_descriptor(int descriptor, std::uint64_t position) {
  constexpr unsigned idle_microseconds = 200;
  constexpr unsigned max_delay_microseconds = 50'000;
  for (const std::uint64_t deadline = get_microseconds() + max_delay_microseconds;; usleep(idle_microseconds)) {
    for (const pid_t pid = getpid(); locking_pids[descriptor].exchange(pid) == pid;) sched_yield();
    if (positions[descriptor] == position) return false;
    if (get_microseconds() > std::min(unlock_microseconds[descriptor] + idle_microseconds, deadline)) return false;
    if (is_snapshot_valid(descriptor, position)) return true;
    locking_pids[descriptor] = 0;
  }
}

void request_renewal(int descriptor, std::uint64_t position, ReceivedReply& reply) {
  call_server(
      {Operation::renew_snapshot, {.scope = Scope::task, .position = position}, {descriptor}, 0, tokens[descriptor]},
      "", "", reply);
}

void renew_for_task(int descriptor, std::uint64_t position) {
  // The descriptor may have been closed, and its number reused.
  const DescriptorKind kind = get_descriptor_kind(descriptor);
  if (!kind.is_from_task) tokens[descriptor] = 0;
  const std::uint64_t token = tokens[descriptor];
  if (token == 0 || is_snapshot_valid(descriptor, position)) return;
  ReceivedReply reply;
  request_renewal(descriptor, position, reply);
  if (redirect_descriptor(descriptor, reply.descriptor)) set_descriptor_kind(descriptor, kind);
  if (reply.descriptor >= 0 || reply.status.snapshot_id != FileId{})
    set_snapshot_id(descriptor, reply.status.snapshot_id);
  syscall(SYS_close, reply.descriptor);
  Validity* entry = find_validity(descriptor);
  if (entry == nullptr) return;
  entry->token = reply.text[0] != '\0' ? token : 0;
  entry->file_id = read_file_id(descriptor);
  entry->position = position;
  entry->change_time = static_cast<std::int64_t>(reply.value);
  std::strcpy(entry->location.data(), reply.text.data());  // NOLINT(*-strcpy): the sizes are equal.
}

pid_t table_owner_pid = 0;  ///< The child of vfork() has another pid, and shares these tables.

[[gnu::constructor]] void register_table_owner() {
  table_owner_pid = getpid();
  pthread_atfork(nullptr, nullptr, [] { table_owner_pid = getpid(); });
}

/// For the child of vfork(), whose descriptors are its own. The tables must keep describing those of its parent.
void renew_without_tables(int descriptor, std::uint64_t position) {
  if (!get_descriptor_kind(descriptor).is_from_task) return;
  ReceivedReply reply;
  request_renewal(descriptor, position, reply);
  redirect_descriptor(descriptor, reply.descriptor);
  syscall(SYS_close, reply.descriptor);
}

}  // namespace

void renew_inherited_snapshots() {
  if (!is_in_task()) return;
  visit_open_descriptors([](int descriptor) {
    if (syscall(SYS_fcntl, descriptor, F_GETFD) == 0) renew_snapshot(descriptor);
  });
}

void set_snapshot_token(int descriptor, std::uint64_t token, FileId snapshot_id) {
  if (!DescriptorTable<std::uint64_t>::contains(descriptor) || (token == 0 && tokens[descriptor] == 0)) return;
  end_live_file(descriptor);
  positions[descriptor] = describe_caller().position;
  tokens[descriptor] = token;
  set_snapshot_id(descriptor, snapshot_id);
}

std::uint64_t get_task_token(int descriptor) {
  return DescriptorTable<std::uint64_t>::contains(descriptor) ? tokens[descriptor].load(std::memory_order_relaxed) : 0;
}

std::uint64_t get_snapshot_token(int descriptor) {
  const std::uint64_t token = get_task_token(descriptor);
  return is_input_token(token) && !get_counters().has_input_copy[token % change_index_count] ? 0 : token;
}

FileId get_snapshot_id(int descriptor) {
  if (get_snapshot_token(descriptor) == 0 || !get_descriptor_kind(descriptor).is_from_task) return {};
  return {snapshot_devices[descriptor], snapshot_inodes[descriptor]};
}

std::uint64_t get_snapshot_position(int descriptor) { return positions[descriptor]; }

void renew_snapshot(int descriptor) { const SnapshotLock lock(descriptor); }

SnapshotLock::SnapshotLock(int descriptor) {
  if (get_snapshot_token(descriptor) == 0) [[likely]]
    return;
  const Caller caller = describe_caller();
  const int previous_error = errno;
  if (caller.scope != Scope::task) {
    // A task may pass its descriptor to a thread of the program.
    if (end_live_file(descriptor)) renew_for_task(descriptor, positions[descriptor]);
    errno = previous_error;
    return;
  }
  if (positions[descriptor] != caller.position && getpid() != table_owner_pid) {
    renew_without_tables(descriptor, caller.position);
    errno = previous_error;
    return;
  }
  descriptor_ = descriptor;
  const bool is_valid = lock_descriptor(descriptor, caller.position);
  const bool was_live = end_live_file(descriptor);
  if ((positions[descriptor].exchange(caller.position) != caller.position || was_live) && !is_valid)
    renew_for_task(descriptor, caller.position);
  errno = previous_error;
}

SnapshotLock::~SnapshotLock() {
  if (descriptor_ < 0) return;
  unlock_microseconds[descriptor_] = get_microseconds();
  locking_pids[descriptor_] = 0;
}

}  // namespace reprise::files
