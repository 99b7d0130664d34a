#pragma once

#include <boost/context/fiber.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>
#include <functional>
#include <memory>

namespace reprise::simulation {

/// A coroutine whose destructor frees its stack without unwinding it.
class Coroutine {
 public:
  /// `body` must not throw.
  explicit Coroutine(std::function<void()> body);
  Coroutine(const Coroutine&) = delete;
  Coroutine& operator=(const Coroutine&) = delete;
  ~Coroutine();

  /// Runs the body until it suspends or returns.
  void resume();
  /// Called from the body.
  void suspend();

 private:
  /// The layout of __cxa_eh_globals in the Itanium C++ ABI, which a thread's coroutines would otherwise share.
  struct ExceptionState {
    void* caught_exceptions = nullptr;
    unsigned uncaught_count = 0;
  };

  void enter_body();

  boost::context::stack_context stack_;
  union {  // The destructor of a fiber would unwind it.
    boost::context::fiber context_;
  };
  boost::context::fiber caller_;
  ExceptionState exception_state_;
  [[maybe_unused]] void* sanitizer_state_ = nullptr;
  [[maybe_unused]] const void* caller_stack_bottom_ = nullptr;
  [[maybe_unused]] std::size_t caller_stack_size_ = 0;
};

}  // namespace reprise::simulation
