#include "cli/host_list.hpp"

#include <fmt/format.h>

#include <iterator>
#include <regex>
#include <set>
#include <sstream>

#include "cli/network_interface.hpp"
#include "cluster/agent_config.hpp"
#include "platform/disk.hpp"
#include "platform/resolver.hpp"

namespace reprise::cli {

namespace {

/// Returns the words of each line that has any.
std::vector<std::vector<std::string>> read_host_lines(const std::string& path) {
  std::string text = read_file(get_system_disk(), path);
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  std::istringstream stream(text);
  std::vector<std::vector<std::string>> lines;
  for (std::string line; std::getline(stream, line);) {
    std::istringstream line_stream(line.substr(0, line.find('#')));
    std::vector<std::string> words(std::istream_iterator<std::string>(line_stream), {});
    if (!words.empty()) lines.push_back(std::move(words));
  }
  return lines;
}

}  // namespace

std::vector<std::string> read_host_file(const std::string& path) {
  std::vector<std::string> entries;
  for (const auto& words : read_host_lines(path)) entries.push_back(words.front());
  return entries;
}

std::map<std::string, std::string> read_failure_domains(const std::string& path) {
  constexpr std::string_view prefix = "domain=";
  std::map<std::string, std::string> domains;
  for (const auto& words : read_host_lines(path)) {
    for (const std::string& word : words) {
      if (!word.starts_with(prefix)) continue;
      const std::string host = parse_hosts({words.front()}, 1).front().host;
      const std::string name = word.substr(prefix.size());
      if (name.empty()) throw std::invalid_argument(fmt::format("{}: domain= of host \"{}\" has no name", path, host));
      if (const std::string& first_name = domains.emplace(host, name).first->second; first_name != name) {
        throw std::invalid_argument(
            fmt::format("{}: host \"{}\" has both domain={} and domain={}", path, host, first_name, name));
      }
    }
  }
  return domains;
}

std::vector<Address> parse_hosts(const std::vector<std::string>& entries, std::uint16_t default_port) {
  static const std::regex pattern(
      R"((?:(\w[\w.-]*)|\[([0-9A-Fa-f:.]+)\])(?::(\d{1,5}))?|([0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]*))");
  constexpr std::size_t max_entry_length = 300;  // std::regex recurses for each character.
  std::vector<Address> nodes;
  std::map<std::string, std::uint32_t> block_counts;
  std::set<Address> used_ports;
  for (const std::string& entry : entries) {
    std::smatch match;
    if (entry.size() > max_entry_length || !std::regex_match(entry, match, pattern)) {
      throw std::invalid_argument(fmt::format("invalid host \"{}\": expected HOST, HOST:PORT or [IPV6]:PORT", entry));
    }
    const std::string host = match.str(1) + match.str(2) + match.str(4);
    const std::uint32_t port =
        match[3].matched ? std::stoul(match.str(3)) : default_port + cluster::ports_per_node * block_counts[host]++;
    for (std::uint32_t next = port; next < port + cluster::ports_per_node; ++next) {
      if (next == 0 || next > 65535 || !used_ports.insert({host, static_cast<std::uint16_t>(next)}).second) {
        throw std::invalid_argument(
            fmt::format("host \"{}\" needs {} ports from {}, but port {} is invalid or repeated", entry,
                        cluster::ports_per_node, port, next));
      }
    }
    nodes.push_back({host, static_cast<std::uint16_t>(port)});
  }
  return nodes;
}

bool is_loopback_host(const std::string& host) {
  return host == "localhost" || host.starts_with("127.") || host == "::1";
}

std::string get_listen_host(const std::string& host) {
  if (host == "localhost") return "127.0.0.1";
  if (is_loopback_host(host)) return host;
  // A machine's own name often resolves to a loopback address there, so the family that others use may be unknown.
  const std::string address = get_numeric_host(host);
  return address.find(':') != std::string::npos || (address != host && has_ipv6_address()) ? "::" : "0.0.0.0";
}

}  // namespace reprise::cli
