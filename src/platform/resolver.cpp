#include "platform/resolver.hpp"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

namespace reprise {
namespace {

constexpr Duration max_result_age = std::chrono::seconds(10);
constexpr Duration max_error_age = std::chrono::seconds(1);
constexpr Duration max_refresh_wait_time = std::chrono::milliseconds(50);
constexpr std::size_t max_prefetch_thread_count = 64;

class ResolverErrorCategory final : public std::error_category {
 public:
  [[nodiscard]] const char* name() const noexcept override { return "getaddrinfo"; }
  [[nodiscard]] std::string message(int code) const override { return ::gai_strerror(code); }
};

ResolvedHost query_addresses(const std::string& host) {
  static const auto& category = *new ResolverErrorCategory;
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* list = nullptr;
  ResolvedHost result{{}, {::getaddrinfo(host.c_str(), nullptr, &hints, &list), category}};
  if (result.error) return result;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
      if (entry->ai_family != family) continue;
      std::array<char, NI_MAXHOST> text{};
      ::getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
      result.addresses.emplace_back(text.data());
    }
  }
  ::freeaddrinfo(list);
  return result;
}

class HostCache {
 public:
  ResolvedHost resolve_name(const std::string& name) {
    std::unique_lock lock(mutex_);
    if (!entries_.contains(name)) update_entry(lock, name);
    Entry& entry = entries_[name];
    if (get_system_clock().get_time() >= entry.refresh_time) request_refresh(name);
    return entry.result;
  }

  void refresh_names(std::span<const Address> addresses) {
    std::unique_lock lock(mutex_);
    for (const Address& address : addresses) {
      if (entries_.contains(address.host)) request_refresh(address.host);
    }
    is_refreshed_.wait_for(lock, max_refresh_wait_time, [this] { return stale_names_.empty(); });
  }

 private:
  struct Entry {
    ResolvedHost result;
    Duration refresh_time{};
  };

  /// An outage of the name server does not remove known addresses.
  void update_entry(std::unique_lock<std::mutex>& lock, const std::string& name) {
    lock.unlock();
    ResolvedHost result = query_addresses(name);
    lock.lock();
    Entry& entry = entries_[name];
    entry.refresh_time = get_system_clock().get_time() + (result.error ? max_error_age : max_result_age);
    if (!result.error || entry.result.addresses.empty()) entry.result = std::move(result);
  }

  /// Requires the lock.
  void request_refresh(const std::string& name) {
    if (std::exchange(entries_[name].refresh_time, Duration::max()) == Duration::max()) return;
    stale_names_.push_back(name);
    if (stale_names_.size() == 1) std::thread([this] { refresh_stale_names(); }).detach();
  }

  void refresh_stale_names() {
    std::unique_lock lock(mutex_);
    for (; !stale_names_.empty(); stale_names_.pop_front()) update_entry(lock, stale_names_.front());
    is_refreshed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable is_refreshed_;
  std::map<std::string, Entry> entries_;
  std::deque<std::string> stale_names_;  ///< A thread runs as long as there are any.
};

HostCache& get_host_cache() {
  static HostCache& cache = *new HostCache;  // Never destroyed, since its thread may outlast exit().
  return cache;
}

}  // namespace

ResolvedHost resolve_host(const std::string& host) {
  in6_addr bytes{};
  if (::inet_pton(AF_INET, host.c_str(), &bytes) == 1 || ::inet_pton(AF_INET6, host.c_str(), &bytes) == 1)
    return {{host}, {}};
  return get_host_cache().resolve_name(host);
}

void refresh_hosts(std::span<const Address> addresses) { get_host_cache().refresh_names(addresses); }

void prefetch_hosts(std::span<const Address> addresses) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(addresses.size(), max_prefetch_thread_count));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next_index++; index < addresses.size(); index = next_index++)
        resolve_host(addresses[index].host);
    });
  }
}

std::string get_numeric_host(const std::string& host) {
  const ResolvedHost result = resolve_host(host);
  return result.error ? host : result.addresses.front();
}

}  // namespace reprise
