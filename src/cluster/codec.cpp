#include "cluster/codec.hpp"

#include "cluster/events.hpp"
#include "cluster/process_config.hpp"
#include "supervision/agent_link_serialization.hpp"

namespace reprise {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckpointChoice, index, is_before_call)
}  // namespace reprise

namespace reprise::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OutputPosition, line_count, partial_line, branch, first_line_number,
                                                message_count, is_followed, is_inexact)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Membership, epoch, version, host_list_hash, added_nodes, non_voters,
                                                previous_non_voters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Departure, incarnation, is_drain, run_time, is_released, is_replaced)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Symptom, node, kind, description, duration)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HealthReport, symptoms, fast_link_nodes, slow_disk_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HealthRequest, link_test_nodes, is_run_stalled, is_checkpoint_late,
                                   should_test_links)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Exclusion, kind, cause, incarnation, end_run_time, cut_peer)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoredMembership, run_id, membership)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Checkpoint, record, output, retained_outputs, lineage, outputs_by_index,
                                                membership, has_unreplicated_outputs, has_missing_outputs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Recovery, epoch, resumed_position, redone_task_count, cause,
                                                detection_time, election_time, fast_forward_time, restore_time,
                                                repeated_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunReport, tasks_analyzed, tasks_replayed, peak_rss_bytes, migrations)
// The state files of earlier releases lack some members.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    RunHistory, run_id, overwritten_run_ids, node_count, commands, copy_id, acknowledged_task_count, recoveries,
    crash_count, kill_count, link_failure_count, full_disk_count, excluded_nodes, degraded_nodes, exclusion_counts,
    unfit_nodes, last_cut, first_epoch, is_math_portable, checkpoint_choice, kept_checkpoint_count, end_epoch,
    end_exit_status, peak_rss_bytes, has_followers, are_outputs_synchronous, are_launches_synchronous,
    has_single_worker, output_branch, parent_branch_line_count, superseding_epoch, sharing, node_argument_hashes,
    failure_domains, has_runtime, command_change_epoch, resume_name, abandoned_resume_name, shared_argument_hash,
    argument_hash, checkpoint_argument_hash, membership, departures, drained_nodes, requested_active_count,
    grown_active_count, expected_node_count, directory_hashes, former_coordinators, output_epoch, output_position,
    output_host, interrupted_selection, needed_disks, interrupted_branch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LineHashes, first_index, hashes, command_hash, logged_hashes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CommandEnd, command_id, epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EndNotice, end, is_success, is_unconfirmed, start_hash, senders, sender,
                                   absent_nodes, added_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeState, promised_epoch, last_epoch, rank, checkpoint, history,
                                                printed_line_count, task_position, failed_run_lines, location,
                                                command_end, command_hash, are_outputs_local, output_epoch,
                                                has_untracked_outputs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MetadataStoreMember, node, incarnation, name, is_founder, is_voter)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MetadataStoreConfig, epoch, version, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member, node, incarnation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Failure, epoch, kind, suspect, message, detection_time, mismatch, reporter,
                                   root_time, has_suspect_left)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, epoch, exit_status, is_stopped, message, report, recoveries, run_id,
                                   rank_zero_id, is_mismatch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Join, incarnation, promised_epoch, is_in_progress, command_end, shared_argument_hash,
                                   failure_domain, address, is_current, overwritten_run_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JoinAck, incarnation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JoinRefusal, message, incarnation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunInProgress, command_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Redirect, coordinator, added_nodes, run_id, argument_hash, directory_hash, run_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Probe, link_ends, failed_epoch, is_viable, command_end, run_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ObservedExits, nodes, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProbeResponse, unreachable_nodes, exits, incarnation, is_current, is_resume,
                                   is_restart, state, metadata_store, is_metadata_store_member_running, failure,
                                   silent_neighbours, shared_options, run_time, is_overwrite, is_relocated, command_id,
                                   resume_name, may_have_survivors, state_scope, shared_argument_hash,
                                   coordinator_epoch, failure_domain, stored_membership)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Prepare, epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PromiseDelay, epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SuccessionRequest, provisional_checkpoint, epoch, attempt, failure, active_nodes,
                                   spares, available_spares, removed_nodes, shared_options, shared_argument_hash)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StateSummary, checkpoint, acknowledged_task_count, printed_line_count, task_position,
                                   metadata_store, failure, last_lines, failure_domains, membership)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SubtreePromise, epoch, attempt, is_refused, voters, suspects, summary)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Promise, epoch, response)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochState, provisional_checkpoint, slow_disk_nodes, degradation_message, epoch,
                                   sequence, checkpoint, is_acknowledged, history, metadata_store, spares, is_stopping,
                                   join_count, lagging_spares, follower_sequence, is_restored, are_copies_leaving,
                                   missing_copy_message, is_membership_committed, is_placement_outdated, output_holder,
                                   are_standbys_outdated)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochStart, claim_token, active_nodes, printed_line_count, state, last_lines,
                                   shared_options)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Heartbeat, health_request, epoch, time, is_periodic, is_reply_requested,
                                   printed_line_count, task_position, heartbeat_delay, run_time, has_checkpoints,
                                   root_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SoleFiles, description, witness_path)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SubtreeProgress, saved_sequence, join_count, is_all_running, is_all_exited,
                                   has_runtime, has_exit_without_runtime, has_early_exit, has_stopped, needs_abort,
                                   terminating_nodes, failed_metadata_store_members, storage_status, storage_progress,
                                   is_all_standing_by, standby_state, unfitness, is_shared_state_visible, sharing,
                                   directory_hash, is_output_holder, sole_files, saved_membership_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SubtreeState, starting_count, starting_node, heartbeat_age, health, epoch,
                                   heartbeat_time, progress, report, heartbeat_delay, checkpoint_cost, load_percents)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessIds, pids_by_rank)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Relay, epoch, content)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileNotes, notes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MembershipRequest, expected_node_count, drained_nodes, active_count, added_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostList, nodes, target_active_count, added_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OutcomeAck, nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OutcomeRelease, epoch, is_unconfirmed, end_notice)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OutputLines, first_index, lines, branch, run_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ErrorText, text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogMessage, text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Progress, task_position, is_fast_forwarding, report, steps, load_percents)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SurvivableLosses, machine_count, adjacent_machine_count, failure_domains)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunStatus, epoch, state, message, last_acknowledged_position, active_nodes, pids,
                                   spares, metadata_store_nodes, survivable_losses, added_nodes, non_voters,
                                   removed_nodes, leaving_nodes, drained_nodes, unfit_nodes, is_membership_settled,
                                   has_own_checkpoint, run_ids, is_restoring, needed_disks, target_active_count)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExpectedCheckpoint, epoch, task_count, omitted_hosts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AgentConfig, expected_checkpoint, may_start_over, id, nodes, added_nodes,
                                   listen_host, target_active_count, secret, directory, shared_directory,
                                   output_location, extra_directories, is_local, has_launcher, is_resume, is_restart,
                                   is_overwrite, overwritten_run_ids, command_id, is_metadata_store_external, options,
                                   is_shared_memory_enabled, checkpoint_interval, failure_timeout, startup_timeout,
                                   is_changed_program_accepted, is_math_portable, has_fma, resume_name,
                                   kept_checkpoint_count, is_checkpoint_interval_adaptive, is_failure_timeout_adaptive,
                                   standby_mode, core_percent, task_thread_count, should_wait_for_debugger,
                                   standard_output_path, resumed_run_id, rejoin_timeout, failure_domain,
                                   is_task_of_step)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TlsFiles, authority, certificate, key)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessConfig, agent, command, metadata_store_endpoints, metadata_store_tls)

template <class T>
std::string encode(const T& value) {
  return serialize(value);
}
template <class T>
T decode(std::string_view bytes) {
  return deserialize<T>(bytes);
}
template <class T>
std::string encode_line(const T& value) {
  return serialize_line(value);
}
template <class T>
T decode_line(std::string_view line) {
  return deserialize_line<T>(line);
}

template std::string encode(const Message&);
template Message decode(std::string_view);
template std::string encode(const Checkpoint&);
template Checkpoint decode(std::string_view);
template std::string encode(const NodeState&);
template NodeState decode(std::string_view);
template std::string encode_line(const Event&);
template Event decode_line(std::string_view);
template std::string encode_line(const ProcessConfig&);
template ProcessConfig decode_line(std::string_view);
template std::string encode_line(const MembershipRequest&);
template MembershipRequest decode_line(std::string_view);
template std::string encode_line(const HostList&);
template HostList decode_line(std::string_view);
template std::string encode_line(const EndNotice&);
template EndNotice decode_line(std::string_view);
template std::string encode_line(const AgentMessage&);
template ProgramMessage decode_line(std::string_view);

}  // namespace reprise::cluster
