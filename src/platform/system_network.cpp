#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <utility>

#include "platform/descriptor.hpp"
#include "platform/network.hpp"
#include "platform/resolver.hpp"

namespace reprise {
namespace {

// Keep-alive probes keep the neighbour, NAT and firewall entries of an idle connection fresh. The kernel answers them,
// so they cannot mistake a busy process for a dead one.
constexpr int keepalive_idle_seconds = 15;
constexpr int keepalive_interval_seconds = 5;
constexpr int keepalive_probe_count = 12;

void set_option(const Descriptor& socket, int level, int name, int value) {
  check_system_call(::setsockopt(socket.get(), level, name, &value, sizeof value), "setsockopt failed");
}

/// Accepted sockets inherit these options from their listener.
Descriptor create_socket(int family) {
  Descriptor socket(
      check_system_call(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot create a socket"));
  if (family == AF_INET6) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // BBR paces the frames of a mostly idle connection. Reno does not, and Linux always allows it.
  constexpr std::string_view congestion_control = "reno";
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, congestion_control.data(), congestion_control.size());
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, keepalive_idle_seconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, keepalive_interval_seconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, keepalive_probe_count);
  return socket;
}

struct ResolvedAddress {
  std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> selected{nullptr, ::freeaddrinfo};
  std::error_code error;
};

ResolvedAddress resolve_address(const Address& address) {
  const ResolvedHost host = resolve_host(address.host);
  if (host.error) return {.error = host.error};
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  hints.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV;
  addrinfo* list = nullptr;
  if (::getaddrinfo(host.addresses.front().c_str(), std::to_string(address.port).c_str(), &hints, &list) != 0) {
    return {.error = std::make_error_code(std::errc::address_not_available)};
  }
  return {{list, ::freeaddrinfo}, {}};
}

/// The kernel's `struct tcp_info` of Linux 4.6, of which older versions of glibc declare only the first 104 bytes.
struct TcpStatus {
  static constexpr std::size_t segs_in_index = 35, min_rtt_index = 37, data_segs_in_index = 38;
  std::array<std::uint32_t, 40> words;

  [[nodiscard]] tcp_info get_info() const {
    tcp_info info{};
    std::memcpy(&info, words.data(), std::min(sizeof info, sizeof words));
    return info;
  }
  /// The received segments without data.
  [[nodiscard]] std::uint32_t count_pure_acknowledgements() const {
    return words[segs_in_index] - words[data_segs_in_index];
  }
};

class SystemSocket final : public Socket {
 public:
  explicit SystemSocket(Descriptor descriptor, std::error_code connect_error = {})
      : descriptor_(std::move(descriptor)), connect_error_(connect_error) {}

  [[nodiscard]] int get_descriptor() const override { return descriptor_.get(); }

  IoResult read(std::span<char> buffer) override {
    const ssize_t count = ::recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
    return count == 0 ? create_failure(ECONNRESET) : convert_result(count);
  }

  IoResult write(std::string_view bytes) override {
    return convert_result(::send(descriptor_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
  }

  std::size_t get_unacknowledged_bytes() override {
    int byte_count = 0;
    check_system_call(::ioctl(descriptor_.get(), SIOCOUTQ, &byte_count), "ioctl(SIOCOUTQ) failed");
    return byte_count;
  }

  bool is_unresponsive() override {
    const TcpStatus status = read_status();
    const auto info = status.get_info();
    // The peer's data says nothing about the other direction: a link may drop only large packets.
    const std::uint32_t answer_count = status.count_pure_acknowledgements();
    const bool is_retransmitted =
        std::exchange(retransmission_count_, info.tcpi_total_retrans) != info.tcpi_total_retrans;
    const bool is_answered = std::exchange(answer_count_, answer_count) != answer_count;
    is_answer_missing_ = (is_answer_missing_ || is_retransmitted) && !is_answered && info.tcpi_retransmits > 0;
    // Both times are ages. A receiver that is out of buffer space drops retransmissions but answers them.
    return is_answer_missing_ || (info.tcpi_retransmits > 0 && (info.tcpi_state == TCP_SYN_SENT ||
                                                                info.tcpi_last_ack_recv > info.tcpi_last_data_sent));
  }

  Duration measure_round_trip_time() override {
    const std::uint32_t time = read_status().words[TcpStatus::min_rtt_index];
    return std::chrono::microseconds(time == std::numeric_limits<std::uint32_t>::max() ? 0 : time);
  }

 private:
  [[nodiscard]] TcpStatus read_status() const {
    TcpStatus status{};
    socklen_t size = sizeof status;
    check_system_call(::getsockopt(descriptor_.get(), IPPROTO_TCP, TCP_INFO, &status, &size), "cannot get TCP_INFO");
    return status;
  }

  [[nodiscard]] IoResult convert_result(ssize_t count) const {
    if (count >= 0) return {static_cast<std::size_t>(count), {}};
    return errno == EAGAIN || errno == EINTR ? IoResult{} : create_failure(errno);
  }

  [[nodiscard]] IoResult create_failure(int error) const {
    return {0, connect_error_ ? connect_error_ : std::error_code(error, std::generic_category())};
  }

  Descriptor descriptor_;
  std::error_code connect_error_;
  // As of the previous call of is_unresponsive().
  std::uint32_t retransmission_count_ = 0;
  std::uint32_t answer_count_ = 0;
  bool is_answer_missing_ = false;
};

class SystemListener final : public Listener {
 public:
  explicit SystemListener(Descriptor descriptor) : descriptor_(std::move(descriptor)) {}

  [[nodiscard]] int get_descriptor() const override { return descriptor_.get(); }

  std::unique_ptr<Socket> accept() override {
    const int socket = ::accept4(descriptor_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (socket >= 0) return std::make_unique<SystemSocket>(Descriptor(socket));
    // Other errors belong to the aborted connection; see accept(2).
    if (errno == EMFILE || errno == ENFILE) check_system_call(socket, "cannot accept a connection");
    return nullptr;
  }

  [[nodiscard]] std::uint16_t get_port() const override {
    sockaddr_in6 address{};  // sockaddr_in is shorter and has its port at the same offset.
    socklen_t size = sizeof address;
    check_system_call(::getsockname(descriptor_.get(), reinterpret_cast<sockaddr*>(&address), &size),
                      "getsockname failed");
    return ntohs(address.sin6_port);
  }

 private:
  Descriptor descriptor_;
};

class SystemPoller final : public Poller {
 public:
  // Edge triggering reports each write to the eventfd, which therefore never has to be read.
  SystemPoller() { control(EPOLL_CTL_ADD, wake_event_.get(), wake_key, EPOLLIN | EPOLLET); }

  void add(Pollable& source, std::uint64_t key) override {
    control(EPOLL_CTL_ADD, source.get_descriptor(), key, EPOLLIN);
  }

  void set_write_interest(Pollable& source, std::uint64_t key, bool is_interested) override {
    control(EPOLL_CTL_MOD, source.get_descriptor(), key, is_interested ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }

  std::span<const Event> wait(Duration timeout) override {
    const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(std::min(timeout, no_timeout)).count();
    const int count =
        ::epoll_wait(epoll_.get(), ready_.data(), max_event_count,
                     static_cast<int>(std::clamp<std::int64_t>(milliseconds, 0, std::numeric_limits<int>::max())));
    if (count < 0 && errno == EINTR) return {};
    std::size_t event_count = 0;
    for (const epoll_event& event : std::span(ready_).first(check_system_call(count, "epoll_wait failed"))) {
      if (event.data.u64 == wake_key) continue;
      events_[event_count++] = {event.data.u64, (event.events & ~EPOLLOUT) != 0, (event.events & EPOLLOUT) != 0};
    }
    return std::span(events_).first(event_count);
  }

  void wake() override { check_system_call(::eventfd_write(wake_event_.get(), 1), "eventfd_write failed"); }

 private:
  static constexpr int max_event_count = 64;
  static constexpr std::uint64_t wake_key = std::numeric_limits<std::uint64_t>::max();

  void control(int operation, int descriptor, std::uint64_t key, std::uint32_t flags) {
    epoll_event event{flags, {.u64 = key}};
    check_system_call(::epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl failed");
  }

  Descriptor epoll_{check_system_call(::epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll instance")};
  Descriptor wake_event_{check_system_call(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot create an eventfd")};
  std::array<epoll_event, max_event_count> ready_{};
  std::array<Event, max_event_count> events_;
};

class SystemNetwork final : public Network {
 public:
  // The usual soft limit of 1,024 descriptors is too low for a node that has 1,000 peers.
  SystemNetwork() {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }

  std::unique_ptr<Listener> listen(const Address& address) override {
    const std::string name = format_address(address);
    const ResolvedAddress resolved = resolve_address(address);
    if (resolved.error) throw std::system_error(resolved.error, "cannot resolve " + name);
    Descriptor socket = create_socket(resolved.selected->ai_family);
    check_system_call(::bind(socket.get(), resolved.selected->ai_addr, resolved.selected->ai_addrlen), "cannot bind",
                      name);
    check_system_call(::listen(socket.get(), SOMAXCONN), "cannot listen on", name);
    return std::make_unique<SystemListener>(std::move(socket));
  }

  std::unique_ptr<Socket> connect(const Address& address) override {
    const ResolvedAddress resolved = resolve_address(address);
    // epoll reports an unconnected socket as hung up, so a failure reaches the caller through read().
    if (resolved.error) return std::make_unique<SystemSocket>(create_socket(AF_INET), resolved.error);
    Descriptor socket = create_socket(resolved.selected->ai_family);
    std::error_code error;
    if (::connect(socket.get(), resolved.selected->ai_addr, resolved.selected->ai_addrlen) < 0 &&
        errno != EINPROGRESS) {
      error = {errno, std::generic_category()};
    }
    return std::make_unique<SystemSocket>(std::move(socket), error);
  }

  std::unique_ptr<Poller> create_poller() override { return std::make_unique<SystemPoller>(); }
};

}  // namespace

Network& get_system_network() {
  static auto* const network = new SystemNetwork;  // Threads use it while static objects are destroyed.
  return *network;
}

}  // namespace reprise
