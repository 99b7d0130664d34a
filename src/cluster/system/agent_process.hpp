#pragma once

#include <functional>

#include "cluster/events.hpp"
#include "cluster/process_config.hpp"
#include "platform/descriptor.hpp"

namespace reprise::cluster {

/// Begins Host::delete_earlier_run(), and returns the directories that are left to remove.
using RunDeleter = std::function<std::vector<Path>(const AgentConfig& agent, const RunHistory& run, bool is_first)>;

/// Returns the index of the first line that the last delivery has left unprinted because SIGINT is pending.
using UnprintedIndexGetter = std::function<std::optional<std::uint64_t>()>;
/// See Host::get_written_line_count(). It is called during a delivery, from another thread.
using WrittenCountGetter = std::function<std::uint64_t()>;

/// Runs this process as an agent with real child processes, and exits with the run's status. SIGTERM requests a stop.
/// SIGINT ends the agent, and so does the end of standard input if it has a launcher. Without one, the agent first
/// saves the count of printed lines. `deliver_event` is called on one background thread and may block.
/// `get_exit_status` is called after the last event. Call block_agent_signals() before starting any thread.
[[noreturn]] void run_agent_process(const ProcessConfig& config, const std::function<void(const Event&)>& deliver_event,
                                    const std::function<int(const Outcome&)>& get_exit_status,
                                    const RunDeleter& delete_earlier_run,
                                    const UnprintedIndexGetter& get_unprinted_index = {},
                                    const WrittenCountGetter& get_written_count = {});

/// Passes `request` to the agent of this process, in place of an earlier one that it has not taken. Thread-safe.
void submit_membership_request(MembershipRequest request);

/// Blocks the signals in this thread, and returns a non-blocking signalfd for them.
Descriptor block_signals(std::initializer_list<int> signal_numbers);

/// The agent receives its signals through a descriptor, so every thread of its process must block them.
void block_agent_signals();

/// Raises the soft limit on open files to the hard limit.
void raise_descriptor_limit();

}  // namespace reprise::cluster
