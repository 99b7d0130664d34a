// A seeded, deterministic cluster of machines whose processes run code written against Platform.
//
//   Simulation simulation(seed);
//   Machine& machine = simulation.add_machine("server");
//   Process& process = machine.start_process([](Process& platform) { run_server(platform); });
//   simulation.run_for(2s);
//   machine.lose_power();
//
// A killed process is abandoned without unwinding, so its objects must be owned by its body, and they leak. Code
// outside any process may use a Process as its Platform too: the simulation then runs while that code blocks.
#pragma once

#include <deque>
#include <string>

#include "simulation/simulator/disk.hpp"
#include "simulation/simulator/mounted_disk.hpp"
#include "simulation/simulator/network.hpp"
#include "simulation/simulator/scheduler.hpp"

namespace reprise::simulation {

class Machine;
class Simulation;

class Process final : public Platform, private Clock {
 public:
  Process(Simulation& simulation, Machine& machine, std::function<void(Process&)> body);

  Clock& get_clock() override { return *this; }
  Network& get_network() override { return *network_; }
  Disk& get_disk() override;
  std::unique_ptr<Thread> start_thread(std::function<void()> body) override;
  std::unique_ptr<Monitor> create_monitor() override { return scheduler_.create_monitor(); }
  std::string generate_random_bytes(std::size_t size) override;

  /// SIGKILL: sockets close and unsynced writes survive. Does not return if the process calls it itself.
  void kill() { scheduler_.kill_group(group_); }
  /// SIGSTOP: the machine still accepts connections and bytes for the process.
  void pause() { group_.is_paused = true; }
  void resume() { scheduler_.resume_group(group_); }
  /// False once the body has returned or the process was killed.
  [[nodiscard]] bool is_running() const { return !group_.is_dead; }
  [[nodiscard]] bool is_paused() const { return group_.is_paused; }
  /// `handler` runs when the process ends for any reason, and must not block.
  void add_exit_handler(std::function<void()> handler) { group_.exit_handlers.push_back(std::move(handler)); }
  [[nodiscard]] Machine& get_machine() const { return machine_; }

 private:
  friend class Simulation;

  Duration get_time() override;
  void sleep_for(Duration duration) override { scheduler_.sleep_for(duration); }

  Scheduler& scheduler_;
  Machine& machine_;
  FiberGroup group_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Thread> main_thread_;
};

class Machine {
 public:
  Machine(Simulation& simulation, std::string host);

  /// Powers the machine on if it is off. The process ends when `body` returns.
  Process& start_process(std::function<void(Process&)> body);
  /// Kills all processes without closing their connections, and loses unsynced writes. Not to be called by them.
  void lose_power();
  /// Pauses or resumes all current processes.
  void set_paused(bool is_paused);

  [[nodiscard]] const std::string& get_host() const { return host_; }
  SimulatedDisk& get_disk() { return disk_; }
  /// Creates /dev/shm, which lasts until a power loss.
  void mount_memory_disk() { memory_disk_.restore_snapshot({{"/dev", std::nullopt}, {"/dev/shm", std::nullopt}}); }
  /// The clocks of different machines have different origins.
  [[nodiscard]] Duration get_clock_offset() const { return clock_offset_; }

 private:
  friend class Process;
  friend class Simulation;

  Simulation& simulation_;
  std::string host_;
  Duration clock_offset_;
  SimulatedDisk disk_;
  SimulatedDisk memory_disk_;
  MountedDisk mounted_disk_;
  std::deque<Process> processes_;
};

class Simulation {
 public:
  explicit Simulation(std::uint64_t seed);
  ~Simulation();

  Machine& add_machine(std::string host) { return machines_.emplace_back(*this, std::move(host)); }
  Scheduler& get_scheduler() { return scheduler_; }
  SimulatedNetwork& get_network() { return network_; }
  /// Holds /shared, which the processes of all machines reach, also during partitions.
  SimulatedDisk& get_shared_disk() { return shared_disk_; }

  /// Runs until `is_done` or for `timeout` of simulated time, and returns `is_done()`. Throws std::runtime_error once a
  /// failure was reported or an exception has escaped a thread.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration);
  /// The process that calls this.
  Platform& get_current_platform() { return *scheduler_.get_current_group().platform; }
  /// Keeps the first failure.
  void report_failure(const std::string& message);

 private:
  Scheduler scheduler_;
  SimulatedNetwork network_;
  SimulatedDisk shared_disk_;
  std::deque<Machine> machines_;
  std::string failure_;
};

}  // namespace reprise::simulation
