#include "supervision/output_filters.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "platform/descriptor.hpp"

namespace reprise {
namespace {

constexpr Duration scan_interval = std::chrono::milliseconds(2);
constexpr Duration resume_timeout = std::chrono::seconds(30);
/// A filter that is not blocked in read() may be between two child processes.
constexpr int required_idle_scan_count = 4;

struct FilterState {
  int unread_bytes = 0;
  bool is_busy = false;
  /// Every stage is blocked in read(), or at the end of its file. In another wait, it may have lines in a buffer.
  bool is_all_reading = true;
  std::uint64_t written_bytes = 0;  ///< By the readers, and the children that they have reaped.
};

int count_unread_bytes(const ProcessDescriptor& input) {
  if (!S_ISFIFO(input.mode)) return 0;
  const Descriptor pipe(open(input.link.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  int byte_count = 0;
  ioctl(pipe.get(), FIONREAD, &byte_count);
  return byte_count;
}

/// A process in a request to the file server counts as running. A request may begin or end while its threads are read.
ThreadActivity read_filter_activity(pid_t pid) {
  const bool was_waiting_for_server = is_waiting_for_server(pid);
  ThreadActivity activity = read_thread_activity(pid);
  activity.is_running = activity.is_running || was_waiting_for_server || is_waiting_for_server(pid);
  return activity;
}

/// An idle stage writes nothing more, so the order of the checks leaves no line unseen. Adds to `state`.
FilterState read_filter_state(const std::vector<FilterStage>& stages, FilterState state = {}) {
  for (const FilterStage& stage : stages) {
    state.unread_bytes += count_unread_bytes(stage.input);
    bool has_timer = false;
    bool is_reading = false;
    bool are_all_waiting = true;  // `xargs` keeps the lines that it has read while it waits for a command.
    for (const pid_t reader : stage.readers) {
      const ThreadActivity activity = read_filter_activity(reader);
      state.is_busy |= activity.is_running;
      state.written_bytes += read_written_bytes(reader);
      has_timer |= activity.has_timer;
      is_reading |= activity.is_reading_pipe;
      // A reader may be blocked on a pipe from its child, and not on its input. This process may be such a child.
      for (const pid_t pid : list_process_tree(reader, getpid())) {
        if (pid == reader || pid == getpid() || read_process_status(pid).state == 'Z') continue;
        const ThreadActivity child_activity = read_filter_activity(pid);
        state.is_busy |= child_activity.is_running || (child_activity.has_timer && S_ISFIFO(stage.input.mode));
        state.is_all_reading = false;
      }
      are_all_waiting &= activity.is_waiting_for_child && !activity.is_reading_pipe;
    }
    // A process that follows a regular file sleeps between its reads.
    state.is_busy |=
        state.unread_bytes != 0 || ((are_all_waiting || has_timer) && !is_reading && S_ISFIFO(stage.input.mode));
    state.is_all_reading &= S_ISFIFO(stage.input.mode) ? is_reading : count_remaining_bytes(stage.input) == 0;
  }
  return state;
}

/// Whether `stage` passes on only whole blocks of its pipe.
bool is_holding_lines(const FilterStage& stage) {
  constexpr std::uint64_t block_bytes = 4096;
  return std::ranges::any_of(stage.readers, [](pid_t reader) {
    std::error_code error;
    const auto name = std::filesystem::read_symlink("/proc/" + std::to_string(reader) + "/exe", error).filename();
    // mawk writes lines, but waits for a whole block of input.
    return read_thread_activity(reader).is_reading_pipe && name != "tee" && name != "cat" &&
           (read_written_bytes(reader) % block_bytes == 0 || name == "mawk");
  });
}

std::vector<FilterStage> list_stages(std::span<const ProcessDescriptor> outputs, pid_t program_pid,
                                     std::span<const pid_t> pids) {
  std::map<pid_t, std::vector<ProcessDescriptor>> descriptors;
  for (const pid_t pid : pids) {
    if (pid != program_pid) descriptors[pid] = list_process_descriptors(pid);
  }
  std::vector<std::pair<dev_t, ino_t>> inputs;
  const auto add_input = [&](const ProcessDescriptor& output) {
    if (output.is_writable && (S_ISFIFO(output.mode) || S_ISREG(output.mode)) &&
        std::ranges::count(inputs, output.file_id) == 0)
      inputs.push_back(output.file_id);
  };
  std::ranges::for_each(outputs, add_input);
  std::vector<FilterStage> stages;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    FilterStage stage;
    for (const auto& [pid, own_descriptors] : descriptors) {
      const auto input = std::ranges::find_if(own_descriptors, [&](const ProcessDescriptor& descriptor) {
        return descriptor.is_readable && descriptor.file_id == inputs[index];
      });
      if (input == own_descriptors.end()) continue;
      stage.input = *input;
      stage.readers.push_back(pid);
      std::ranges::for_each(own_descriptors, add_input);
    }
    if (!stage.readers.empty()) stages.push_back(std::move(stage));
  }
  return stages;
}

/// The stages behind the other pipes and files that this process writes, if one of them prints to `output_descriptor`.
std::vector<FilterStage> list_printing_stages(int output_descriptor, std::span<const pid_t> pids) {
  if (pids.size() <= 1) return {};
  const std::vector<ProcessDescriptor> descriptors = list_process_descriptors(getpid());
  std::vector<ProcessDescriptor> outputs;
  // A forked child has both ends of this process's own pipes.
  std::ranges::copy_if(descriptors, std::back_inserter(outputs), [&](const ProcessDescriptor& output) {
    return output.number != STDOUT_FILENO && std::ranges::none_of(descriptors, [&](const ProcessDescriptor& input) {
             return input.is_readable && input.file_id == output.file_id;
           });
  });
  std::vector<FilterStage> stages = list_stages(outputs, getpid(), pids);
  const auto printed_output = read_process_descriptor(getpid(), output_descriptor);
  for (const FilterStage& stage : stages) {
    for (const pid_t reader : stage.readers) {
      const auto output = read_process_descriptor(reader, STDOUT_FILENO);
      if (output && printed_output && output->file_id == printed_output->file_id) return stages;
    }
  }
  return {};
}

std::vector<pid_t> list_other_processes(pid_t command_pid) {
  std::vector<pid_t> pids = list_process_tree(command_pid);
  std::erase_if(pids, [](pid_t pid) { return pid == getpid() || read_process_status(pid).state == 'Z'; });
  return pids;
}

bool is_waiting_for_process(pid_t pid) {
  const ThreadActivity activity = read_thread_activity(pid);
  return activity.is_waiting_for_child || activity.is_reading_pipe;
}

}  // namespace

std::vector<FilterStage> list_filter_stages(pid_t program_pid, std::span<const pid_t> pids) {
  const auto output = read_process_descriptor(program_pid, STDOUT_FILENO);
  return list_stages(output ? std::vector{*output} : std::vector<ProcessDescriptor>(), program_pid, pids);
}

std::vector<FilterStage> list_other_pipe_stages(pid_t program_pid, std::span<const pid_t> pids) {
  if (pids.size() <= 1) return {};
  std::vector<ProcessDescriptor> outputs = list_process_descriptors(program_pid);
  std::erase_if(outputs, [](const ProcessDescriptor& output) {
    return output.number <= STDERR_FILENO || !S_ISFIFO(output.mode);
  });
  return list_stages(outputs, program_pid, pids);
}

bool wait_for_file_follower(pid_t command_pid) {
  Clock& clock = get_system_clock();
  const Duration deadline = clock.get_time() + FilterDrainer::max_timeout;
  for (int idle_count = 0; clock.get_time() < deadline; clock.sleep_for(scan_interval)) {
    const std::vector<pid_t> pids = list_other_processes(command_pid);
    if (pids.empty()) return false;
    const std::vector<FilterStage> stages = list_filter_stages(getpid(), pids);
    bool is_busy = !stages.empty() && count_remaining_bytes(stages[0].input) != 0;
    bool is_repeatable = !stages.empty();
    for (const pid_t pid : pids) {
      is_busy |= read_thread_activity(pid).is_running || is_waiting_for_server(pid);
      is_repeatable = is_repeatable && (is_waiting_for_process(pid) || std::ranges::count(stages[0].readers, pid) != 0);
    }
    idle_count = is_busy ? 0 : idle_count + 1;
    if (idle_count == required_idle_scan_count) return is_repeatable;
  }
  return false;
}

bool wait_for_late_follower(pid_t command_pid) {
  Clock& clock = get_system_clock();
  Duration deadline = clock.get_time() + resume_timeout;
  for (int idle_count = 0; idle_count < required_idle_scan_count; clock.sleep_for(scan_interval)) {
    const std::vector<pid_t> pids = list_other_processes(command_pid);
    const std::vector<FilterStage> stages = list_filter_stages(getpid(), pids);
    if (clock.get_time() >= deadline) return !stages.empty();
    idle_count = stages.empty() && std::ranges::all_of(pids, is_waiting_for_process) ? idle_count + 1 : 0;
    if (stages.empty()) continue;
    if (count_remaining_bytes(stages[0].input) == 0) break;
    deadline = std::min(deadline, clock.get_time() + FilterDrainer::max_timeout);
  }
  return true;
}

bool FilterDrainer::drain_filters(pid_t command_pid, int output_descriptor, bool is_resuming) {
  Clock& clock = get_system_clock();
  if (is_resuming) timeout_ = max_timeout;
  Duration progress_time = clock.get_time();
  Duration read_time = progress_time;
  int unread_bytes = 0;
  std::uint64_t written_bytes = 0;
  for (int idle_count = 0, reading_count = 0;; clock.sleep_for(scan_interval)) {
    const std::vector<pid_t> pids = list_process_tree(command_pid);
    const std::vector<FilterStage> stages = list_filter_stages(getpid(), pids);
    const std::vector<FilterStage> other_stages = list_printing_stages(output_descriptor, pids);
    is_file_followed_ = !stages.empty() && S_ISREG(stages[0].input.mode);
    if (stages.empty() && other_stages.empty()) return false;
    const FilterState output_state = read_filter_state(stages);
    const FilterState state = read_filter_state(other_stages, output_state);
    // One scan is not atomic: `xargs` may read a pipe of a child, which has ended before it is listed.
    const bool has_written = std::exchange(written_bytes, state.written_bytes) != state.written_bytes;
    if (has_written) idle_count = 0;
    idle_count = state.is_busy ? 0 : idle_count + 1;
    reading_count = idle_count != 0 && output_state.is_all_reading ? std::min(reading_count + 1, idle_count) : 0;
    if (idle_count >= required_idle_scan_count || (state.is_all_reading && reading_count >= 2)) {
      timeout_ = max_timeout;
      return reading_count < 2 || std::ranges::any_of(stages, is_holding_lines);
    }
    const Duration now = clock.get_time();
    if (std::exchange(unread_bytes, state.unread_bytes) > state.unread_bytes) progress_time = read_time = now;
    // A filter may read all lines of a fast-forward at once. Then only its writes show that it makes progress.
    if (is_resuming && has_written && now - read_time < resume_timeout) progress_time = now;
    if (now - progress_time < timeout_) continue;
    timeout_ = std::max(timeout_ / 2, max_timeout / 32);
    return true;
  }
}

}  // namespace reprise
