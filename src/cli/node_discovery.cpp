#include "cli/node_discovery.hpp"

#include <fmt/format.h>
#ifdef REPRISE_HAS_PMIX
#include <pmix.h>
#endif

#include <algorithm>
#include <array>
#include <climits>

#include "cli/host_list.hpp"
#include "cli/launcher.hpp"
#include "cli/network_interface.hpp"
#include "cli/port_reservation.hpp"
#include "cli/slurm.hpp"
#include "cli/usage_error.hpp"
#include "platform/resolver.hpp"

namespace reprise::cli {
namespace {

#ifdef REPRISE_HAS_PMIX
/// Connects to the PMIx server of mpirun or srun. It disconnects before the run starts, because they treat the death of
/// a connected process as the failure of the whole job.
class PmixSession {
 public:
  PmixSession() { check_status(PMIx_Init(&process_, nullptr, 0), "PMIx_Init"); }
  ~PmixSession() { PMIx_Finalize(nullptr, 0); }
  PmixSession(const PmixSession&) = delete;
  PmixSession& operator=(const PmixSession&) = delete;

  [[nodiscard]] NodeId get_rank() const { return process_.rank; }
  [[nodiscard]] std::uint32_t get_size() const { return get_value(PMIX_RANK_WILDCARD, PMIX_JOB_SIZE)->data.uint32; }
  [[nodiscard]] std::string get_text(NodeId rank, const char* key) const { return get_value(rank, key)->data.string; }

  static void put_text(const char* key, std::string text) {
    pmix_value_t value{};
    value.type = PMIX_STRING;
    value.data.string = text.data();
    check_status(PMIx_Put(PMIX_GLOBAL, key, &value), "PMIx_Put");
  }

  /// Returns once all processes have called it. With `is_collecting`, each then has the values of all others.
  static void synchronize(bool is_collecting) {
    pmix_info_t option{};
    check_status(PMIx_Info_load(&option, PMIX_COLLECT_DATA, &is_collecting, PMIX_BOOL), "PMIx_Info_load");
    check_status(PMIx_Commit(), "PMIx_Commit");
    check_status(PMIx_Fence(nullptr, 0, &option, 1), "PMIx_Fence");
  }

 private:
  static void check_status(pmix_status_t status, const char* function) {
    if (status != PMIX_SUCCESS) throw std::runtime_error(fmt::format("{}: {}", function, PMIx_Error_string(status)));
  }

  [[nodiscard]] std::shared_ptr<pmix_value_t> get_value(pmix_rank_t rank, const char* key) const {
    pmix_proc_t owner = process_;
    owner.rank = rank;
    pmix_value_t* value = nullptr;
    check_status(PMIx_Get(&owner, key, nullptr, 0, &value), "PMIx_Get");
    return {value, [](pmix_value_t* released) { PMIX_VALUE_RELEASE(released); }};
  }

  pmix_proc_t process_{};
};

/// The name or address at which the other nodes reach this one.
std::string select_own_host(const NodeOptions& options) {
  if (!options.interface.empty()) return find_interface_address(options.interface);
  std::array<char, HOST_NAME_MAX + 1> host{};
  check_system_call(gethostname(host.data(), HOST_NAME_MAX), "cannot get the host name");
  const std::string slurm_name = get_variable("SLURMD_NODENAME");
  const std::error_code error = resolve_host(host.data()).error;
  if (!error) return host.data();
  if (!slurm_name.empty()) return read_slurm_addresses({slurm_name}).at(slurm_name);
  throw std::invalid_argument(
      fmt::format("cannot resolve the host name \"{}\": {}; with --interface, the nodes need no names", host.data(),
                  error.message()));
}

NodeLayout exchange_through_pmix(const NodeOptions& options) {
  constexpr const char* address_key = "reprise.address";
  constexpr const char* secret_key = "reprise.secret";
  const PmixSession session;
  NodeLayout layout;
  layout.index = session.get_rank();
  const std::string host = select_own_host(options);
  PmixSession::put_text(address_key,
                        options.port ? host : format_address({host, reserve_ports(layout.port_reservations)}));
  const bool has_secret_file = !options.secret_file.empty();
  if (layout.index == 0 && !has_secret_file) PmixSession::put_text(secret_key, generate_secret());
  PmixSession::synchronize(true);
  std::vector<std::string> entries(session.get_size());
  for (NodeId rank = 0; rank < entries.size(); ++rank) entries[rank] = session.get_text(rank, address_key);
  if (!has_secret_file) layout.secret = session.get_text(0, secret_key);
  PmixSession::synchronize(false);
  layout.nodes = parse_hosts(entries, options.port.value_or(default_port));
  prefetch_hosts(layout.nodes);
  return layout;
}
#else
NodeLayout exchange_through_pmix(const NodeOptions& /*options*/) {
  throw UsageError("--hosts or --hostfile is required, because reprise was built without PMIx");
}
#endif

/// The tasks cannot negotiate ports, so steps with nearby job and step ids get disjoint ranges.
std::uint16_t compute_step_port(std::size_t tasks_per_host) {
  constexpr std::size_t first_port = 10000;
  constexpr std::size_t port_count = 10000;
  constexpr std::size_t steps_per_job = 7;
  const std::size_t range_size = std::max<std::size_t>(tasks_per_host, 8) * cluster::ports_per_node;
  const std::size_t range_index = get_integer_variable("SLURM_JOB_ID").value_or(0) * steps_per_job +
                                  get_integer_variable("SLURM_STEP_ID").value_or(0);
  return first_port + range_index % std::max<std::size_t>(1, port_count / range_size) * range_size;
}

/// Nodes are numbered host by host, whichever way srun distributes its ranks.
NodeLayout read_slurm_step(const std::string& host_list, const NodeOptions& options) {
  const std::vector<std::string> hosts = expand_slurm_hosts(host_list);
  const std::vector<std::size_t> task_counts =
      parse_task_counts(get_variable("SLURM_STEP_TASKS_PER_NODE"), hosts.size());
  const auto host_index = get_integer_variable("SLURM_NODEID");
  const auto local_index = get_integer_variable("SLURM_LOCALID");
  if (task_counts.size() != hosts.size() || !host_index || !local_index) {
    throw std::invalid_argument("SLURM_STEP_TASKS_PER_NODE, SLURM_NODEID and SLURM_LOCALID do not match " + host_list);
  }
  NodeLayout layout;
  const auto addresses = read_slurm_addresses(hosts);
  std::vector<std::string> entries;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (index == *host_index) layout.index = entries.size() + *local_index;
    entries.insert(entries.end(), task_counts[index], addresses.at(hosts[index]));
  }
  layout.nodes = parse_hosts(entries, options.port.value_or(compute_step_port(std::ranges::max(task_counts))));
  return layout;
}

NodeId get_index(const NodeOptions& options) {
  if (options.index) return *options.index;
  // The processes of an mpirun inside an allocation inherit Slurm's variables too.
  for (const char* name : {"PMIX_RANK", "PMI_RANK", "SLURM_PROCID"}) {
    if (const auto rank = get_integer_variable(name)) return *rank;
  }
  throw UsageError("--index is required unless srun or mpirun starts the node");
}

/// Completes a layout whose hosts are names from a list.
NodeLayout resolve_layout(NodeLayout layout, const NodeOptions& options) {
  if (layout.index >= layout.nodes.size()) {
    throw UsageError(fmt::format("--index {} is not below the number of hosts, {}", layout.index, layout.nodes.size()));
  }
  prefetch_hosts(layout.nodes);
  if (!options.interface.empty()) select_interface_addresses(options.interface, layout.nodes, layout.index);
  return layout;
}

}  // namespace

NodeLayout discover_nodes(const NodeOptions& options) {
  if (!options.hosts.empty() || !options.host_file.empty()) {
    const auto entries = options.host_file.empty() ? options.hosts : read_host_file(options.host_file);
    NodeLayout layout{get_index(options), parse_hosts(entries, options.port.value_or(default_port)), "", {}};
    if (!options.host_file.empty() && layout.index < layout.nodes.size())
      layout.failure_domain = read_failure_domains(options.host_file)[layout.nodes[layout.index].host];
    return resolve_layout(std::move(layout), options);
  }
  if (options.index) throw UsageError("--index requires --hosts or --hostfile");
  if (!get_variable("PMIX_NAMESPACE").empty()) return exchange_through_pmix(options);
  // MPICH's mpirun sets MPI_LOCALRANKID, and the Slurm step then describes its proxies.
  const std::string host_list = get_variable("SLURM_STEP_NODELIST");
  if (!host_list.empty() && get_variable("MPI_LOCALRANKID").empty())
    return resolve_layout(read_slurm_step(host_list, options), options);
  throw UsageError("--hosts or --hostfile is required unless srun or Open MPI's mpirun starts the node");
}

}  // namespace reprise::cli
