#include "simulation/simulator/coroutine.hpp"

#include <cxxabi.h>

#include <utility>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

namespace reprise::simulation {
namespace {

constexpr std::size_t stack_bytes = std::size_t{1} << 20;

struct BorrowedStack {
  void deallocate(boost::context::stack_context& /*stack*/) {}
};

}  // namespace

Coroutine::Coroutine(std::function<void()> body)
    : stack_(boost::context::protected_fixedsize_stack(stack_bytes).allocate()),
      context_(std::allocator_arg, boost::context::preallocated(stack_.sp, stack_.size, stack_), BorrowedStack(),
               [this, body = std::move(body)](boost::context::fiber&& caller) mutable {
                 caller_ = std::move(caller);
                 enter_body();
                 std::exchange(body, nullptr)();
                 suspend();
                 return std::move(caller_);
               }) {
#ifdef __SANITIZE_THREAD__
  sanitizer_state_ = __tsan_create_fiber(0);
#endif
}

Coroutine::~Coroutine() {
#ifdef __SANITIZE_ADDRESS__
  __asan_unpoison_memory_region(static_cast<char*>(stack_.sp) - stack_.size, stack_.size);
#endif
#ifdef __SANITIZE_THREAD__
  __tsan_destroy_fiber(sanitizer_state_);
#endif
  boost::context::protected_fixedsize_stack().deallocate(stack_);
}

void Coroutine::resume() {
  auto& thread_exception_state = *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals());
  std::swap(thread_exception_state, exception_state_);
#ifdef __SANITIZE_ADDRESS__
  void* caller_state = nullptr;
  __sanitizer_start_switch_fiber(&caller_state, static_cast<char*>(stack_.sp) - stack_.size, stack_.size);
#endif
#ifdef __SANITIZE_THREAD__
  void* caller_state = __tsan_get_current_fiber();
  __tsan_switch_to_fiber(sanitizer_state_, 0);
#endif
  context_ = std::move(context_).resume();
#ifdef __SANITIZE_THREAD__
  __tsan_switch_to_fiber(caller_state, 0);
#endif
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(caller_state, nullptr, nullptr);
#endif
  std::swap(thread_exception_state, exception_state_);
}

void Coroutine::suspend() {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_start_switch_fiber(&sanitizer_state_, caller_stack_bottom_, caller_stack_size_);
#endif
  caller_ = std::move(caller_).resume();
  enter_body();
}

void Coroutine::enter_body() {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(sanitizer_state_, &caller_stack_bottom_, &caller_stack_size_);
#endif
}

}  // namespace reprise::simulation
