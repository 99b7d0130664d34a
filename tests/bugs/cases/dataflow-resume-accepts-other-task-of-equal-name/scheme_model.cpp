// Advances a tracer with the scheme of the command line.
// Usage: scheme_model trigger|control additive|doubling STEP_COUNT
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>

namespace {

constexpr auto add_source = [](reprise::ReadWrite<double> tracer) { tracer[0] += 1; };
constexpr auto double_tracer = [](reprise::ReadWrite<double> tracer) { tracer[0] = 2 * tracer[0] + 1; };

void call_add_source(reprise::ReadWrite<double> tracer) { add_source(tracer); }
void call_double_tracer(reprise::ReadWrite<double> tracer) { double_tracer(tracer); }

template <auto AdditiveTask, auto DoublingTask>
void run_model(bool is_additive, int step_count) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto tracer = runtime.create_field<double>("tracer", tiles);
  for (int step = 0; step < step_count; ++step)
    is_additive ? runtime.launch<AdditiveTask>(tracer[tiles[0]]) : runtime.launch<DoublingTask>(tracer[tiles[0]]);
  runtime.request_checkpoint();
  std::printf("tracer %g\n", runtime.read(tracer[tiles[0]])[0]);
}

}  // namespace

int main(int, char** arguments) {
  const auto run = std::string(arguments[1]) == "trigger" ? run_model<add_source, double_tracer>
                                                          : run_model<call_add_source, call_double_tracer>;
  run(std::string(arguments[2]) == "additive", std::atoi(arguments[3]));
}
