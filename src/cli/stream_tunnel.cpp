#include "cli/stream_tunnel.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <stdexcept>

namespace reprise::cli {
namespace {

/// For the last bytes to reach the peer.
constexpr Duration linger_timeout = std::chrono::seconds(5);

int get_remaining_ms(Duration deadline) {
  if (deadline == Duration::max()) return -1;
  return static_cast<int>(
      std::max<std::int64_t>(0, (deadline - get_system_clock().get_time()) / std::chrono::milliseconds(1)));
}

pollfd create_poll_source(int descriptor, bool should_read, bool should_write) {
  return {descriptor, static_cast<short>((should_read ? POLLIN : 0) | (should_write ? POLLOUT : 0)), 0};
}

}  // namespace

StreamTunnel::StreamTunnel(std::unique_ptr<Socket> socket, Credentials credentials, TlsSession::Role role)
    : socket_(std::move(socket)),
      credentials_(std::move(credentials)),
      session_(credentials_, role, any_node, *socket_, output_) {}

std::uint32_t StreamTunnel::complete_handshake(Duration timeout) {
  const Duration deadline = get_system_clock().get_time() + timeout;
  for (bool is_first = true; session_.get_stage() != TlsSession::Stage::open; is_first = false) {
    pollfd source = create_poll_source(socket_->get_descriptor(), true, is_first || output_.get_size() != 0);
    if (get_remaining_ms(deadline) == 0 || poll(&source, 1, get_remaining_ms(deadline)) == 0)
      throw std::runtime_error("the connection has timed out");
    if (const std::string error = session_.continue_handshake(); !error.empty()) throw std::runtime_error(error);
    send_output();
  }
  return session_.get_peer_index();
}

void StreamTunnel::send_output() {
  if (output_.get_size() == 0) return;
  const IoResult result = socket_->write(output_.get_bytes());
  output_.consume(result.error ? output_.get_size() : result.byte_count);
}

void StreamTunnel::read_local_socket(int local_socket) {
  send_output();
  if (has_local_ended_ || output_.get_size() != 0) return;
  std::array<char, TlsSession::max_record_bytes> buffer{};
  const ssize_t size = recv(local_socket, buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size > 0) {
    session_.write({buffer.data(), static_cast<std::size_t>(size)});
    send_output();
  } else if (size == 0 || (errno != EAGAIN && errno != EINTR)) {
    has_local_ended_ = true;
    shutdown(socket_->get_descriptor(), SHUT_WR);
  }
}

void StreamTunnel::write_local_socket(int local_socket) {
  if (!has_peer_ended_ && input_.get_size() == 0) {
    const IoResult result = session_.read(input_.reserve(TlsSession::max_record_bytes));
    input_.commit(result.byte_count);
    if (result.byte_count != 0) input_time_ = get_system_clock().get_time();
    has_peer_ended_ = static_cast<bool>(result.error);
    if (has_peer_ended_) shutdown(local_socket, SHUT_WR);
  }
  if (input_.get_size() == 0) return;
  const ssize_t size = send(local_socket, input_.get_bytes().data(), input_.get_size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size >= 0 || (errno != EAGAIN && errno != EINTR)) input_.consume(size >= 0 ? size : input_.get_size());
}

void StreamTunnel::relay_stream(int local_socket) {
  for (Duration deadline = Duration::max(); get_remaining_ms(deadline) != 0;) {
    read_local_socket(local_socket);
    write_local_socket(local_socket);
    if (has_local_ended_ && has_peer_ended_) return;
    std::array sources{
        create_poll_source(socket_->get_descriptor(), !has_peer_ended_ && input_.get_size() == 0,
                           output_.get_size() != 0),
        create_poll_source(local_socket, !has_local_ended_ && output_.get_size() == 0, input_.get_size() != 0)};
    // poll() reports a hang-up whatever the events are.
    if (sources[0].events == 0) sources[0].fd = -1;
    if (sources[1].events == 0 && deadline != Duration::max()) sources[1].fd = -1;
    poll(sources.data(), sources.size(), get_remaining_ms(deadline));
    // A live peer sends heartbeats. Slurm requeues a job whose launcher has died only after its steps have ended.
    if ((sources[1].revents & POLLHUP) != 0 && deadline == Duration::max())
      deadline = std::max(get_system_clock().get_time() + linger_timeout / 10, input_time_ + linger_timeout);
  }
}

}  // namespace reprise::cli
