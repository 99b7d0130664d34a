#pragma once

#include <map>
#include <string>
#include <vector>

#include "platform/network.hpp"

namespace reprise::cli {

/// Returns the first word of each line. Blank lines and text after `#` are ignored.
std::vector<std::string> read_host_file(const std::string& path);

/// Returns the NAME of each host that has a word `domain=NAME` in the host file. Throws std::invalid_argument if a NAME
/// is empty, or if a host has two.
std::map<std::string, std::string> read_failure_domains(const std::string& path);

/// Parses entries of the form HOST or HOST:PORT. A host that recurs without a port gets the next block of ports.
/// Throws std::invalid_argument.
std::vector<Address> parse_hosts(const std::vector<std::string>& entries, std::uint16_t default_port);

bool is_loopback_host(const std::string& host);

/// The address on which a node named `host` listens: only `host` if that is a loopback address, and else all addresses.
std::string get_listen_host(const std::string& host);

}  // namespace reprise::cli
