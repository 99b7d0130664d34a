// The messages between a program and its reprise-netcdf-reader, on a stream socket. Each is a header and a body.
//
// A request has the descriptor of the file, and a JSON object: empty for the file's description, or with the
// `variable`, `start` and `count` of a box to read. The reply is JSON, the values, or the text of an error.
// A message with the reader's process id precedes all replies.
#pragma once

#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "platform/descriptor.hpp"

namespace reprise::netcdf {

inline constexpr const char* reader_name = "reprise-netcdf-reader";
/// The attribute in which a description has the values of a coordinate of text.
inline constexpr const char* labels_attribute = "reprise_labels";

struct Message {
  bool is_error = false;
  std::string body;
  Descriptor file{};
};

struct MessageHeader {
  std::uint64_t is_error = 0;
  std::uint64_t body_size = 0;
};

/// Sends or receives all of `bytes`, and a descriptor in `control` with the first. Returns false if the peer has ended.
/// The system calls are direct, because the file layer would take them for a task's messages to a child of the program.
/// Each timeout of `socket` sends SIGCONT to `peer_pid`, since no agent notices that a reader is suspended.
inline bool transfer_bytes(long system_call, int socket, iovec bytes, iovec control = {}, pid_t peer_pid = 0) {
  while (bytes.iov_len != 0) {
    msghdr message{};
    message.msg_iov = &bytes;
    message.msg_iovlen = 1;
    message.msg_control = control.iov_base;
    message.msg_controllen = control.iov_len;
    const long size =
        syscall(system_call, socket, &message, system_call == SYS_sendmsg ? MSG_NOSIGNAL : MSG_CMSG_CLOEXEC);
    if (size < 0 && errno == EINTR) continue;
    if (size < 0 && errno == EAGAIN && peer_pid > 0 && syscall(SYS_kill, peer_pid, SIGCONT) == 0) continue;
    if (size <= 0) return false;
    bytes = {static_cast<char*>(bytes.iov_base) + size, bytes.iov_len - size};
    control = {};
  }
  return true;
}

struct alignas(cmsghdr) DescriptorControl {
  std::size_t length = CMSG_LEN(sizeof(int));
  int level = SOL_SOCKET;
  int type = SCM_RIGHTS;
  int descriptor = -1;
  int padding = 0;
};
static_assert(sizeof(DescriptorControl) == CMSG_SPACE(sizeof(int)));

inline bool send_message(int socket, bool is_error, std::string_view body, int file = -1) {
  MessageHeader header{is_error ? 1U : 0U, body.size()};
  DescriptorControl control{.descriptor = file};
  return transfer_bytes(SYS_sendmsg, socket, {&header, sizeof(header)},
                        file < 0 ? iovec{} : iovec{&control, sizeof(control)}) &&
         transfer_bytes(SYS_sendmsg, socket, {const_cast<char*>(body.data()), body.size()});
}

inline std::optional<Message> receive_message(int socket, pid_t peer_pid = 0) {
  MessageHeader header;
  DescriptorControl control;
  if (!transfer_bytes(SYS_recvmsg, socket, {&header, sizeof(header)}, {&control, sizeof(control)}, peer_pid))
    return std::nullopt;
  Message message{header.is_error != 0, std::string(header.body_size, '\0'), Descriptor(control.descriptor)};
  if (!transfer_bytes(SYS_recvmsg, socket, {message.body.data(), message.body.size()}, {}, peer_pid))
    return std::nullopt;
  return message;
}

}  // namespace reprise::netcdf
