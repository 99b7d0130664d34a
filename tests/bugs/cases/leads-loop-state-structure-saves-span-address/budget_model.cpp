// Accumulates a budget in a structure, which it registers as loop state.
// Usage: budget_model trigger|control
#include <array>
#include <chrono>
#include <cstdio>
#include <optional>
#include <reprise/reprise.hpp>
#include <span>
#include <string>
#include <thread>

namespace {

constexpr int step_count = 150, checkpoint_step = 20;

template <class Values>
struct Budget {
  double weights[100]{};
  struct {
    int count = 0;
    Values values;
  } sums;
};

template <class T>
constexpr bool has_address = reprise::detail::has_address_member<T, reprise::detail::IsViewOrPointer>();
static_assert(has_address<Budget<const char*>> && has_address<Budget<std::array<std::string_view, 2>>>);
static_assert(!has_address<Budget<std::array<double, 2000>>> && !has_address<Budget<std::optional<int>>> &&
              !has_address<Budget<reprise::Field<double>>> && !has_address<Budget<std::chrono::seconds>>);

double raise_level(reprise::ReadWrite<double> level) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return level[0] += 1;
}

template <class Values>
void run_model(Values values) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<double>("level", tiles);
  Budget<Values> budget{.sums = {.values = values}};
  for (int step = 0; step < step_count; ++step) {
    runtime.register_loop_state(step, budget);
    budget.sums.values[step % 2] += runtime.wait(runtime.launch<raise_level>(level[tiles[step % 2]]));
    if (step == checkpoint_step) runtime.request_checkpoint("spin-up");
  }
  std::printf("budget %g %g\n", budget.sums.values[0], budget.sums.values[1]);
}

}  // namespace

int main(int, char** arguments) {
  std::array<double, 2> values{};
  std::string(arguments[1]) == "trigger" ? run_model(std::span<double>(values)) : run_model(values);
}
