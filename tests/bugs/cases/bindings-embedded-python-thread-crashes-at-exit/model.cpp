#include <reprise/python.h>
#include <reprise/reprise.h>

#include <string_view>
#include <thread>

void run_model() {
  reprise_initialize();
  reprise_call_python("builtins.print", 7);
  reprise_finish();
}

int main(int, char** arguments) {
  if (std::string_view(arguments[1]) == "thread") {
    std::thread(run_model).join();
  } else {
    run_model();
  }
}
