#pragma once

#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace reprise {

/// Owns a POSIX file descriptor. A negative value means none.
class Descriptor {
 public:
  explicit Descriptor(int value = -1) : value_(value) { set_owned(true); }
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor() {
    set_owned(false);
    if (value_ >= 0) ::close(value_);
  }

  [[nodiscard]] int get() const { return value_; }
  /// Returns the result of close(2), which the destructor discards.
  [[nodiscard]] int close() {
    set_owned(false);
    return ::close(std::exchange(value_, -1));
  }
  /// A standby process gets a copy of this descriptor, as it does of the program's.
  void keep_in_standby() const { set_owned(false); }
  /// Whether a Descriptor of this library owns `value`, as opposed to the program or another library.
  static bool is_owned(int value) { return value < std::ssize(owned_flags) && owned_flags[value]; }
  /// In the child of a fork, closes `value`, whose owner is never destroyed.
  static void close_abandoned(int value) { const Descriptor owner(value); }

 private:
  void set_owned(bool is_owned) const {
    if (value_ >= 0 && value_ < std::ssize(owned_flags)) owned_flags[value_] = is_owned;
  }

  static inline std::array<std::atomic<bool>, 1 << 16> owned_flags{};
  int value_;
};

/// Returns `result`, or throws errno as std::system_error("`action` `subject`") if it is negative.
template <typename Result>
Result check_system_call(Result result, const char* action, const std::string& subject = "") {
  if (result >= 0) return result;
  const int error = errno;
  throw std::system_error(error, std::generic_category(), subject.empty() ? action : action + (" " + subject));
}

}  // namespace reprise
