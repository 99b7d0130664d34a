// Usage: model STEPS_PER_RECORD
// Appends 12 station variables of 64 values to a history.
#include <unistd.h>
#include <reprise/reprise.hpp>

#include <cstdlib>
#include <string>

void advance_values(reprise::ReadWrite<double> values) {
  for (std::size_t index = 0; index < values.size(); ++index) values[index] += index;
  usleep(100);
}

int main(int, char** arguments) {
  const long steps_per_record = std::atol(arguments[1]);
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(64, 2);
  std::vector<reprise::Field<double>> fields;
  std::vector<reprise::NamedField> variables;
  for (int index = 0; index < 12; ++index) {
    const std::string name = "variable_" + std::to_string(index);
    variables.emplace_back(name, fields.emplace_back(runtime.create_field<double>(name, tiles)));
  }
  for (long step = 1;; ++step) {
    runtime.register_loop_state(step);
    for (const auto field : fields) runtime.launch_index<advance_values>(2, field[tiles]);
    if (step % steps_per_record == 0) runtime.append_fields("history.zarr", variables, step);
    runtime.report_progress(step);
  }
}
