#pragma once

#include "encoding/serialization.hpp"
#include "supervision/agent_link.hpp"

namespace reprise {

// Every member listed here can be set with `--option NAME=VALUE`, so the hooks for tests are left out.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RuntimeOptions, node_index, node_count, worker_count, is_sequential, is_tracing,
                                   is_placement_static, may_spin, mean_fragment_length, trace_cache_bytes, window_size,
                                   window_bytes, peer_credit_bytes, stall_report_interval, is_checked, is_profiling,
                                   profile_event_limit, are_outputs_synchronous, are_launches_synchronous,
                                   is_finite_checked, non_finite_names, is_compilation_forced)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MigrationTotals, count, tile_count, bytes, duration)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StepProgress, step, step_count, step_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeReport, task_position, migrations, tasks_analyzed, tasks_replayed,
                                   mismatch_count, boundary_digest, is_fast_forwarding, is_final, is_finishing,
                                   is_stalled, field_bytes, restart_time, peak_rss_bytes, progress, load_percent)

// A launcher encodes every node's address for every agent, and a string costs far less than an object.
inline void to_json(nlohmann::json& document, const Address& address) { document = format_address(address); }
inline void from_json(const nlohmann::json& document, Address& address) {
  address = parse_address(document.get_ref<const std::string&>());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoragePeer, id, machine, address, machine_index, machine_count, domain,
                                   required_domain_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FilteredOutput, is_mark_inexact, message_count, is_followed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProgramConfig, is_resume_record_provisional, version, options, secret, run_id, epoch,
                                   listen_address, addresses, storage_peers, agent_count, is_sharing_verified,
                                   held_output_position, is_shared_memory_enabled, is_directory_shared,
                                   staging_directory, output_location, epoch_token, resume_record, checkpoint_interval,
                                   peer_timeout, output_mark_prefix, invocation_id, is_changed_program_accepted,
                                   is_math_portable, pin_directory, kept_checkpoint_count, has_resume_name, first_epoch,
                                   can_reject_checkpoint, is_checkpoint_interval_adaptive, is_follower, history_id,
                                   command_ids, start_time, run_time_origin, command_pid, checkpoint_filter,
                                   has_earlier_lines)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProgramCommand, acknowledged_position, is_stop_requested, checkpoint_request,
                                   is_demoted, provisional_position, slow_disk_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StandbyReady, position, epoch, is_at_checkpoint)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckpointCost, cpu_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProgramFailure, message, is_from_own_task)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OutputConflict, message, needs_synchronous_launches, needs_single_worker)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FullDisk, message)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SharingReport, sharing)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CodeChange, path)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogText, text, needs_restart)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CodeFile, path, inode, modification_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnleasedCode, files)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OwnExit, exit_status)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CommitRequest, record, is_provisional)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckpointMismatch, message, position, last_request_position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StorageStatus, message, activity)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Diagnostics, node_index, name, content)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProgramStop, is_stopped)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TaskExit, has_exited)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnreachablePeer, node_index, is_timed_out, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestoreTime, duration)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SnapshotEnd, is_ended)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckpointStart, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LongTask, description, is_blocking_stop)

}  // namespace reprise
