#include "simulation/simulator/simulation.hpp"

#include <fmt/format.h>

#include <stdexcept>

namespace reprise::simulation {

using namespace std::chrono_literals;

Process::Process(Simulation& simulation, Machine& machine, std::function<void(Process&)> body)
    : scheduler_(simulation.get_scheduler()),
      machine_(machine),
      network_(simulation.get_network().create_process_view(machine.get_host(), group_)) {
  group_.platform = this;
  group_.on_uncaught_exception = [this, &simulation](const std::string& message) {
    simulation.report_failure(fmt::format("uncaught exception on {}: {}", machine_.get_host(), message));
    kill();
  };
  main_thread_ = start_thread([this, body = std::move(body)] {
    body(*this);
    kill();
  });
}

Disk& Process::get_disk() { return machine_.mounted_disk_; }

std::unique_ptr<Thread> Process::start_thread(std::function<void()> body) {
  return scheduler_.start_thread(group_, std::move(body));
}

std::string Process::generate_random_bytes(std::size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(scheduler_.draw_integer(256));
  return bytes;
}

Duration Process::get_time() {
  scheduler_.advance_time(30ns);  // A loop that spins on the clock must end.
  return scheduler_.get_time() + machine_.get_clock_offset();
}

Machine::Machine(Simulation& simulation, std::string host)
    : simulation_(simulation),
      host_(std::move(host)),
      clock_offset_(simulation.get_scheduler().draw_duration(1s, 1000h)),
      disk_(simulation.get_scheduler()),
      memory_disk_(simulation.get_scheduler()),
      mounted_disk_(disk_, simulation.get_shared_disk(), memory_disk_) {}

Process& Machine::start_process(std::function<void(Process&)> body) {
  simulation_.get_network().set_host_up(host_, true);
  return processes_.emplace_back(simulation_, *this, std::move(body));
}

void Machine::lose_power() {
  simulation_.get_network().set_host_up(host_, false);
  for (Process& process : processes_) process.kill();
  disk_.lose_unsynced_writes();
  memory_disk_.restore_snapshot({});
}

void Machine::set_paused(bool is_paused) {
  for (Process& process : processes_) is_paused ? process.pause() : process.resume();
}

Simulation::Simulation(std::uint64_t seed) : scheduler_(seed), network_(scheduler_), shared_disk_(scheduler_) {
  shared_disk_.restore_snapshot({{"/shared", std::nullopt}});
}

Simulation::~Simulation() {
  for (Machine& machine : machines_) {
    for (Process& process : machine.processes_) process.group_.exit_handlers.clear();
    for (Process& process : machine.processes_) process.kill();
  }
}

bool Simulation::run_until(const std::function<bool()>& is_done, Duration timeout) {
  WaitList list;
  const bool has_ended = scheduler_.wait(list, timeout, [&] { return !failure_.empty() || is_done(); });
  if (!failure_.empty()) throw std::runtime_error(failure_);
  return has_ended;
}

void Simulation::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void Simulation::report_failure(const std::string& message) {
  if (failure_.empty()) failure_ = message;
}

}  // namespace reprise::simulation
