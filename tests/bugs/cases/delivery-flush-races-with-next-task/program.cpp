// Independent tasks share one std::ofstream under a mutex. With the argument "open", each leaves it for the next to
// close.
#include <fstream>
#include <mutex>
#include <reprise/reprise.hpp>
#include <string>
#include <vector>

void write_report(bool should_close, reprise::OutputFile file) {
  static std::mutex mutex;
  static std::vector<char> buffer(1 << 20);
  static std::ofstream report;
  const std::scoped_lock lock(mutex);
  if (report.is_open()) report.close();
  report.rdbuf()->pubsetbuf(buffer.data(), std::ssize(buffer));
  report.open(file.staging_path);
  for (int row = 0; row < 1000; ++row) report << std::string(99, '.') << '\n';
  if (should_close) report.close();
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  runtime.launch_index<write_report>(300, std::string(arguments[1]) != "open", "report-{}.txt");
}
