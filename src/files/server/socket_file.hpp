// The file of the socket through which a process in another network namespace reaches the server.
#pragma once

#include <string>

#include "platform/descriptor.hpp"

namespace reprise::files {

/// The start of a server's address: the mount namespace, the pid and a random number.
std::string generate_address_prefix();

class SocketFile {
 public:
  /// Makes `listener` listen at a new file, if the machine has a directory for it.
  SocketFile(const Descriptor& listener, const std::string& address_prefix);
  SocketFile(const SocketFile&) = delete;
  SocketFile& operator=(const SocketFile&) = delete;
  ~SocketFile();

  /// Negative if there is no file.
  [[nodiscard]] int get_descriptor() const { return file_.get(); }

 private:
  std::string path_;
  Descriptor file_;
};

/// Removes the socket files of this process and of those that have ended.
void remove_socket_files();

}  // namespace reprise::files
