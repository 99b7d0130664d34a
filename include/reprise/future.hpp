#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

namespace reprise {

namespace detail {

/// The part of a future that the inline launch path uses.
struct FutureHeader {
  std::uint64_t position = 0;  ///< Stream position of the producer; the same on every node.
  std::uint64_t handle_count = 0;
  bool is_list = false;        ///< The results of an index launch.
  bool is_replicated = false;  ///< Every node receives the value.
  bool is_used = false;        ///< A launch or a wait has taken it.
};
void release_future(FutureHeader* future) noexcept;

}  // namespace detail

/// A reference-counted result of any type. Use it only on the thread that issues tasks.
class DynamicFuture {
 public:
  DynamicFuture() = default;
  explicit DynamicFuture(detail::FutureHeader* header) : header_(header) {
    if (header_ != nullptr) ++header_->handle_count;
  }
  DynamicFuture(const DynamicFuture& other) : DynamicFuture(other.header_) {}
  DynamicFuture(DynamicFuture&& other) noexcept : header_(std::exchange(other.header_, nullptr)) {}
  DynamicFuture& operator=(DynamicFuture other) noexcept {
    std::swap(header_, other.header_);
    return *this;
  }
  ~DynamicFuture() { reset(); }

  /// Destroys this reference. Using an empty future is an error.
  void reset() noexcept {
    detail::FutureHeader* header = std::exchange(header_, nullptr);
    if (header != nullptr && --header->handle_count == 0) detail::release_future(header);
  }
  [[nodiscard]] bool is_empty() const { return header_ == nullptr; }
  [[nodiscard]] detail::FutureHeader* get_header() const { return header_; }

 private:
  detail::FutureHeader* header_ = nullptr;
};

/// The result of a task or a reduction. Pass it to a task in place of a `T`, or wait for it.
template <class T>
struct Future : DynamicFuture {
  Future() = default;
  explicit Future(DynamicFuture future) : DynamicFuture(std::move(future)) {}
};

/// The results of an index launch, one for each point. Reduce or gather them.
template <class T>
struct FutureList : DynamicFuture {
  FutureList() = default;
  explicit FutureList(DynamicFuture future) : DynamicFuture(std::move(future)) {}
};

}  // namespace reprise
