#include <netcdf.h>
#include <reprise/python.h>
#include <reprise/reprise.h>

#include <cstdlib>
#include <string_view>
#include <thread>

std::string_view mode;

struct LastRecord {
  ~LastRecord() {
    if (mode == "destructor") reprise_call_python("diagnostics.record", 2);
  }
} last_record;

void run_model() {
  reprise_initialize();
  if (int file = 0; mode == "model-netcdf" && nc_create("model.nc", NC_NETCDF4, &file) == 0) nc_close(file);
  reprise_call_python("diagnostics.record", 1);
  if (mode != "destructor") reprise_call_python("diagnostics.record", 2);
  reprise_finish();
  if (mode == "thread-exit") std::exit(0);
}

int main(int, char** arguments) {
  mode = arguments[1];
  if (mode.starts_with("thread")) {
    std::thread(run_model).join();
  } else {
    run_model();
  }
}
