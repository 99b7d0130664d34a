// Applies two operators in each step. After the first step, the command line gives their order.
// Usage: split_model trigger|control source-first|growth-first STEP_COUNT
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>

namespace {

constexpr auto add_source = [](reprise::ReadWrite<double> tracer) { tracer[0] += 1; };
constexpr auto double_tracer = [](reprise::ReadWrite<double> tracer) { tracer[0] *= 2; };

void call_add_source(reprise::ReadWrite<double> tracer) { add_source(tracer); }
void call_double_tracer(reprise::ReadWrite<double> tracer) { double_tracer(tracer); }

template <auto SourceTask, auto GrowthTask>
void run_model(bool is_source_first, int step_count) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto tracer = runtime.create_field<double>("tracer", tiles);
  for (int stage = 0; stage < 2 * step_count; ++stage) {
    if ((stage % 2 == 0) == (stage < 2 || is_source_first)) {
      runtime.launch<SourceTask>(tracer[tiles[0]]);
    } else {
      runtime.launch<GrowthTask>(tracer[tiles[0]]);
    }
  }
  runtime.request_checkpoint();
  std::printf("tracer %g\n", runtime.read(tracer[tiles[0]])[0]);
}

}  // namespace

int main(int, char** arguments) {
  const auto run = std::string(arguments[1]) == "trigger" ? run_model<add_source, double_tracer>
                                                          : run_model<call_add_source, call_double_tracer>;
  run(std::string(arguments[2]) == "source-first", std::atoi(arguments[3]));
}
