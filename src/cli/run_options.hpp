#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/process_config.hpp"
#include "supervision/agent_link.hpp"

namespace reprise::cli {

/// The options that `reprise run` and `reprise node` share.
struct RunOptions {
  std::vector<std::string> command;
  std::uint32_t spare_count = 0;
  std::uint32_t added_spare_count = 0;  ///< Beyond `spare_count`: hosts that a resume starts for their copies.
  std::optional<std::uint32_t> worker_count;
  std::optional<std::uint32_t> task_thread_count;
  bool should_wait_for_debugger = false;
  bool is_sequential = false;
  bool is_profiling = false;
  bool is_checked = false;
  bool is_finite_checked = false;
  std::string non_finite_names;
  std::string tracing = "on";
  std::string placement = "auto";
  std::string transport = "auto";
  std::vector<std::string> runtime_options;  ///< [NODE:]NAME=VALUE
  std::string output_location = "auto";
  std::string run_directory;
  std::string checkpoint_directory;
  bool is_resume = false;
  bool may_start_over = false;
  std::string resume_name;
  std::optional<std::uint32_t> kept_checkpoint_count;
  bool is_changed_program_accepted = false;
  bool is_math_portable = false;
  bool is_overwrite = false;
  std::string job_id;
  std::string command_id;      ///< A launcher generates it before apply_job_progress() changes the options.
  std::string resumed_run_id;  ///< Set by apply_job_progress().
  cluster::ExpectedCheckpoint expected_checkpoint;
  std::vector<std::string> overwritten_run_ids;  ///< Set by delete_earlier_run().
  std::optional<double> checkpoint_interval_seconds;
  std::string standby = "auto";
  std::optional<double> failure_timeout_seconds;
  std::optional<double> startup_timeout_seconds;
  std::optional<double> rejoin_timeout_seconds;
  std::string report_path;
  bool is_quiet = false;
  std::vector<std::string> metadata_store_endpoints;
  cluster::TlsFiles metadata_store_tls;
};

/// The configuration of node `id` of `nodes`, apart from its secret. `core_count` cores are divided
/// among `colocated_count` nodes. Throws std::invalid_argument.
cluster::ProcessConfig create_process_config(const RunOptions& options, const std::vector<Address>& nodes, NodeId id,
                                             std::size_t colocated_count,
                                             std::size_t core_count = get_allowed_core_count());

/// Throws std::invalid_argument if the program or etcd is missing on this machine, or the report cannot be written.
void check_environment(const RunOptions& options);
void check_report_path(const RunOptions& options);
/// Throws std::invalid_argument unless some of `host_count` nodes are active.
void check_spare_count(const RunOptions& options, std::size_t host_count);

}  // namespace reprise::cli
