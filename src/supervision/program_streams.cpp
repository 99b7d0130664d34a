#include "supervision/program_streams.hpp"

#include <cstring>
#include <tuple>

#include "platform/pipes.hpp"

namespace reprise {
namespace {

using DescriptorNumbers = std::array<int, stream_count>;

struct ProcessMessage {
  ProcessMessage() {
    header.msg_iov = &payload;
    header.msg_iovlen = 1;
    header.msg_control = control.data();
    header.msg_controllen = control.size();
  }

  std::array<std::uint64_t, 2> pid_and_position{};
  iovec payload{pid_and_position.data(), sizeof(pid_and_position)};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(DescriptorNumbers))> control{};
  msghdr header{};
};

}  // namespace

ProgramStreams::ProgramStreams() {
  for (std::size_t index = 0; index < stream_count; ++index) {
    std::tie(agent_ends[index], program_ends[index]) =
        index == output_stream || index == error_stream ? create_pipe() : create_socket_pair();
  }
}

void send_forked_process(int socket, const ForkedProcess& process) {
  ProcessMessage message;
  message.pid_and_position = {static_cast<std::uint64_t>(process.pid), process.position};
  DescriptorNumbers numbers{};
  for (std::size_t index = 0; index < stream_count; ++index) numbers[index] = process.agent_ends[index].get();
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  rights->cmsg_len = CMSG_LEN(sizeof(numbers));
  std::memcpy(CMSG_DATA(rights), numbers.data(), sizeof(numbers));
  check_system_call(TEMP_FAILURE_RETRY(sendmsg(socket, &message.header, MSG_NOSIGNAL)), "cannot reach the agent");
}

std::optional<ForkedProcess> receive_forked_process(int socket) {
  ProcessMessage message;
  if (TEMP_FAILURE_RETRY(recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC)) <= 0) return std::nullopt;
  const cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  DescriptorNumbers numbers{};
  if (rights == nullptr || rights->cmsg_len != CMSG_LEN(sizeof(numbers))) return std::nullopt;
  std::memcpy(numbers.data(), CMSG_DATA(rights), sizeof(numbers));
  ForkedProcess process{static_cast<pid_t>(message.pid_and_position[0]), message.pid_and_position[1], StreamEnds()};
  for (std::size_t index = 0; index < stream_count; ++index) process.agent_ends[index] = Descriptor(numbers[index]);
  return process;
}

}  // namespace reprise
