// The second scheme of scheme_model.cpp. The compiler's command line defines TASK_NAME.
#include <reprise/reprise.hpp>

static void TASK_NAME(reprise::ReadWrite<double> tracer) { tracer[0] = 2 * tracer[0] + 1; }

void launch_doubling_step(reprise::Runtime& runtime, reprise::Field<double> tracer, reprise::Subset cells) {
  runtime.launch<TASK_NAME>(tracer[cells]);
}
