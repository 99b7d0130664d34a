// Advances a tracer with the scheme of the command line.
// Usage: scheme_model additive|doubling STEP_COUNT
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>

void launch_doubling_step(reprise::Runtime& runtime, reprise::Field<double> tracer, reprise::Subset cells);

static void advance_tracer(reprise::ReadWrite<double> tracer) { tracer[0] += 1; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto tracer = runtime.create_field<double>("tracer", tiles);
  for (int step = 0; step < std::atoi(arguments[2]); ++step) {
    if (std::string(arguments[1]) == "additive") {
      runtime.launch<advance_tracer>(tracer[tiles[0]]);
    } else {
      launch_doubling_step(runtime, tracer, tiles[0]);
    }
  }
  runtime.request_checkpoint();
  std::printf("tracer %g\n", runtime.read(tracer[tiles[0]])[0]);
}
