// Parks the threads of the system platform where they hold no lock of a library, so that the process can fork.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "platform/clock.hpp"

namespace reprise {

/// Keeps `object` until the process ends, without destroying it.
void abandon_object(std::shared_ptr<void> object);
/// Starts a background thread that is never joined.
void start_detached_thread(std::function<void()> body);

/// Counts a background thread that is about to start.
void add_background_thread();

/// Spans the body of a background thread.
class BackgroundThreadScope {
 public:
  BackgroundThreadScope();
  ~BackgroundThreadScope();
};

/// Spans a blocking call. A background thread does not leave it while the threads are paused.
class BlockingScope {
 public:
  BlockingScope();
  ~BlockingScope();
};

/// Returns true once all background threads are within a BlockingScope. After `timeout`, it resumes them and returns
/// false.
bool pause_background_threads(Duration timeout);
void resume_background_threads();
/// Call instead of resume_background_threads() in the child of a fork, which has none of the threads.
void forget_background_threads();
std::size_t count_background_threads();

}  // namespace reprise
