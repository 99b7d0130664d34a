// A driver that runs the model on a thread of its own. With the argument "main", it uses the main thread.
#include <reprise/python.h>
#include <reprise/reprise.h>

#include <string_view>
#include <thread>

void run_model() {
  reprise_initialize();
  reprise_call_python("diagnostics.report", 1);
  reprise_finish();
}

int main(int, char** arguments) {
  if (std::string_view(arguments[1]) == "main") {
    run_model();
  } else {
    std::thread(run_model).join();
  }
}
