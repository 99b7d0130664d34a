#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace reprise {

/// Owns a POSIX file descriptor. A negative value means none.
class Descriptor {
 public:
  explicit Descriptor(int value = -1) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor() {
    if (value_ >= 0) ::close(value_);
  }

  [[nodiscard]] int get() const { return value_; }
  /// Returns the result of close(2), which the destructor discards.
  [[nodiscard]] int close() { return ::close(std::exchange(value_, -1)); }

 private:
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
