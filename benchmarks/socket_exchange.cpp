// Exchanges frames between machines over plain sockets, as a lower bound for the runtime. See docs/benchmarks.md.
#include <fmt/format.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <numeric>

#include "common/busy_work.hpp"
#include "common/sockets.hpp"

namespace reprise {
namespace {

using Clock = std::chrono::steady_clock;
using Microseconds = std::chrono::duration<double, std::micro>;

struct Settings {
  std::vector<std::string> hosts;
  std::size_t node_index = 0;
  int port = 7390;
  std::size_t peer_count = 6;
  std::size_t frame_bytes = 12000;
  std::size_t round_count = 200;
  int work_us = 0;
};

/// One socket for each of the nearest nodes on a ring.
std::vector<Descriptor> connect_peers(const Settings& settings) {
  const Descriptor listener = create_listener(settings.port);
  const std::size_t node_count = settings.hosts.size();
  std::vector<Descriptor> sockets;
  for (std::size_t distance = 1; distance <= settings.peer_count / 2; ++distance) {
    sockets.push_back(connect_to_host(settings.hosts[(settings.node_index + distance) % node_count], settings.port));
  }
  while (sockets.size() < settings.peer_count)
    sockets.emplace_back(check_system_call(accept(listener.get(), nullptr, nullptr), "cannot accept"));
  return sockets;
}

class Exchange {
 public:
  explicit Exchange(const Settings& settings)
      : sockets_(connect_peers(settings)), received_bytes_(sockets_.size()), frame_(settings.frame_bytes, 'x') {}

  void send_frames() {
    for (const Descriptor& socket : sockets_)
      check_system_call(send(socket.get(), frame_.data(), frame_.size(), MSG_NOSIGNAL), "cannot send");
  }

  /// Blocks until `frame_count` frames have arrived from each peer.
  void receive_frames(std::size_t frame_count) {
    for (std::size_t peer = 0; peer < sockets_.size(); ++peer) {
      while (received_bytes_[peer] < frame_count * frame_.size()) {
        const ssize_t size = recv(sockets_[peer].get(), buffer_.data(), buffer_.size(), 0);
        if (size <= 0) throw std::runtime_error("a peer has closed its connection");
        received_bytes_[peer] += size;
      }
    }
  }

 private:
  std::vector<Descriptor> sockets_;
  std::vector<std::size_t> received_bytes_;
  std::string frame_;
  std::string buffer_ = std::string(std::size_t{1} << 20, '\0');
};

void run_rounds(const Settings& settings, std::size_t lag) {
  constexpr std::size_t warmup_round_count = 20;
  Exchange exchange(settings);
  std::vector<double> round_times;
  std::vector<double> busy_times;
  const std::size_t total_count = warmup_round_count + settings.round_count;
  for (std::size_t round = 1; round <= total_count; ++round) {
    const auto start_time = Clock::now();
    exchange.send_frames();
    spin_for(std::chrono::microseconds(settings.work_us));
    const auto work_end_time = Clock::now();
    exchange.receive_frames(round - std::min(round, lag));
    if (round <= warmup_round_count) continue;
    round_times.push_back(Microseconds(Clock::now() - start_time).count());
    busy_times.push_back(Microseconds(work_end_time - start_time).count() - settings.work_us);
  }
  exchange.receive_frames(total_count);
  const auto get_mean = [](const std::vector<double>& times) {
    return std::accumulate(times.begin(), times.end(), 0.0) / static_cast<double>(times.size());
  };
  std::ranges::sort(round_times);
  fmt::print("{{\"mean_us\": {:.0f}, \"median_us\": {:.0f}, \"p99_us\": {:.0f}, \"lost_us\": {:.0f}}}\n",
             get_mean(round_times), round_times[round_times.size() / 2], round_times[round_times.size() * 99 / 100],
             get_mean(busy_times));
}

}  // namespace
}  // namespace reprise

int main(int argument_count, char** arguments) {
  reprise::Settings settings;
  std::size_t lag = 0;
  CLI::App app("Exchanges frames with the nearest nodes on a ring. Start it on every machine.");
  app.add_option("--hosts", settings.hosts)->required()->delimiter(',');
  app.add_option("--index", settings.node_index)->required();
  app.add_option("--port", settings.port);
  app.add_option("--peers", settings.peer_count, "An even number");
  app.add_option("--bytes", settings.frame_bytes, "Of one frame")->check(CLI::Range(1, 1 << 18));
  app.add_option("--rounds", settings.round_count)->check(CLI::PositiveNumber);
  app.add_option("--work", settings.work_us, "Microseconds of computation between sending and receiving");
  app.add_option("--lag", lag, "The rounds by which a node may lead its peers");
  CLI11_PARSE(app, argument_count, arguments);
  try {
    if (settings.peer_count % 2 != 0) throw std::invalid_argument("--peers must be even");
    if (settings.node_index >= settings.hosts.size())
      throw std::invalid_argument("--index must be less than the number of --hosts");
    reprise::run_rounds(settings, lag);
  } catch (const std::exception& error) {
    fmt::print(stderr, "socket-exchange: {}\n", error.what());
    return 1;
  }
}
