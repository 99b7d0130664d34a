#include "cluster/system/program_command.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "identity/math_fingerprint.hpp"
#include "identity/pinned_code.hpp"
#include "runtime/crash_report.hpp"

namespace reprise::cluster {
namespace {

/// With LD_AUDIT, the initial-exec thread-local storage of all libraries must fit in this reserve.
constexpr const char* static_tls_tunable = "glibc.rtld.optional_static_tls=65536";

Path get_pinned_code_directory(const AgentConfig& agent) {
  return weakly_canonical(Path(agent.directory).parent_path()) / pinned_code_directory_name;
}

/// Makes MPI_Init start a single process. Otherwise it would look for the other ranks of the node's mpirun or srun.
void isolate_from_mpi_launcher(ChildProcess::Options& options) {
  options.removed_variable_prefixes = {"PMI_",
                                       "PMIX_ID=",
                                       "PMIX_NAMESPACE=",
                                       "PMIX_RANK=",
                                       "PMIX_SERVER_",
                                       "PMIX_DSTORE_",
                                       "PMIX_GDS_MODULE=",
                                       "OMPI_MCA_orte_",
                                       "OMPI_MCA_ess=",
                                       "OMPI_MCA_ess_base_",
                                       "OMPI_MCA_pmix=",
                                       "OMPI_APP_CTX_NUM_PROCS=",
                                       "OMPI_NUM_APP_CTX=",
                                       "OMPI_FIRST_RANKS=",
                                       "PRTE_LAUNCHED=",
                                       "HYDI_CONTROL_FD=",
                                       "I_MPI_PMI_LIBRARY="};
  // Open MPI 4 detects srun by this older name of SLURM_JOB_NODELIST. Unless it is isolated, it starts a daemon.
  if (std::getenv("SLURM_STEP_ID") != nullptr) options.removed_variable_prefixes.emplace_back("SLURM_NODELIST=");
  if (std::getenv("OMPI_MCA_ess_singleton_isolated") == nullptr)
    options.added_variables.emplace_back("OMPI_MCA_ess_singleton_isolated=1");
}

}  // namespace

ChildProcess::Options prepare_program_command(const AgentConfig& agent, const std::vector<std::string>& command,
                                              ProgramConfig& config, const std::function<void(std::string)>& log) {
  const Path directory = get_pinned_code_directory(agent) / fmt::format("{:016x}", config.invocation_id);
  config.pin_directory = directory;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory.parent_path(), error), end; entry != end;
       entry.increment(error)) {
    if (entry->path() != directory) remove_all(*entry, error);
  }

  PinnedCommand pinned = plan_pinned_command(directory, find_executable(command[0]).value_or(command[0]));
  ChildProcess::Options options;
  options.arguments = command;
  options.executable = std::move(pinned.executable);
  options.added_variables = std::move(pinned.variables);
  options.referenced_file = std::make_shared<Descriptor>(std::move(pinned.audit_library));
  // OpenMP would bind the main thread to one core, and all workers would inherit that.
  options.added_variables.insert(options.added_variables.end(),
                                 {fmt::format("OMP_NUM_THREADS={}", agent.task_thread_count), "OMP_PROC_BIND=false"});
  isolate_from_mpi_launcher(options);
  if (agent.should_wait_for_debugger) options.added_variables.push_back(fmt::format("{}=1", debugger_variable));
  std::vector<const char*> tunables;
  if (config.is_math_portable && !is_math_portable()) tunables.push_back(portable_math_tunable);
  if (!pinned.changed_paths.empty()) {
    tunables.push_back(static_tls_tunable);
    if (config.options.node_index == 0) {
      log(fmt::format("the program restarts from its pinned code, because these files have changed: {}",
                      fmt::join(pinned.changed_paths, ", ")));
    }
  }
  if (!tunables.empty()) {
    if (const char* inherited = std::getenv("GLIBC_TUNABLES")) tunables.insert(tunables.begin(), inherited);
    options.added_variables.push_back(fmt::format("GLIBC_TUNABLES={}", fmt::join(tunables, ":")));
  }
  return options;
}

void remove_pinned_code(const AgentConfig& agent) {
  std::error_code error;
  // An error is usually a file that another agent has just removed.
  for (int attempt = 0; attempt < 3; ++attempt) remove_all(get_pinned_code_directory(agent), error);
}

}  // namespace reprise::cluster
