// A global object asks the Python library for its summary when the program ends. With "early", main does.
#include <reprise/python.h>
#include <reprise/reprise.h>

#include <string_view>

struct Diagnostics {
  bool is_open = true;
  void close() {
    if (is_open) reprise_call_python("diagnostics.print_summary", 0);
    is_open = false;
  }
  ~Diagnostics() { close(); }
} diagnostics;

int main(int, char** arguments) {
  reprise_initialize();
  for (int step = 1; step <= 10; ++step) reprise_call_python("diagnostics.record", step);
  reprise_finish();
  if (std::string_view(arguments[1]) == "early") diagnostics.close();
}
