// process_program MODE FAULT_DIRECTORY [loop-state]: a program that keeps state of one kind outside its tasks. It takes
// a checkpoint after step 40. In step 50, the task of tile N removes the file FAULT_DIRECTORY/program-N or agent-N, if
// there is one, and half a second later kills that process.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <functional>
#include <future>
#include <map>
#include <reprise/reprise.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;

constexpr std::size_t tile_count = 3;
std::string fault_directory;
bool has_loop_state = false;

int increment_tile(reprise::ReadWrite<int> tile, reprise::PointIndex point) {
  if (++tile[0] != 50) return tile[0];
  for (const auto& [name, pid] : {std::pair("/program-", getpid()), std::pair("/agent-", getppid())}) {
    if (unlink((fault_directory + name + std::to_string(point.value)).c_str()) != 0) continue;
    std::this_thread::sleep_for(500ms);
    kill(pid, SIGKILL);
    pause();
  }
  return tile[0];
}

void throw_error(reprise::ReadWrite<int> /*tile*/) {
  std::this_thread::sleep_for(100ms);
  throw std::runtime_error("the set-up task has failed");
}

void run_steps(reprise::Runtime& runtime, const std::function<void(int step, int sum)>& end_step) {
  const auto tiles = runtime.create_partition(tile_count, tile_count);
  const auto field = runtime.create_field<int>("field", tiles);
  for (int step = 1; step <= 60; ++step) {
    if (has_loop_state) runtime.register_loop_state(step);
    const auto values = runtime.launch_index<increment_tile>(tile_count, field[tiles], reprise::point_index);
    end_step(step, runtime.wait(runtime.reduce(reprise::Reduction::sum, values)));
    if (step == 40) runtime.wait(runtime.request_checkpoint());
  }
}

void use_thread(reprise::Runtime& runtime) {
  std::promise<int> last_sum;
  auto square = std::async(std::launch::async, [sum = last_sum.get_future().share()] { return sum.get() * sum.get(); });
  run_steps(runtime, [&](int step, int sum) {
    if (step == 60) last_sum.set_value(sum);
  });
  std::printf("square %d\n", square.get());
}

void use_scratch_file(reprise::Runtime& runtime) {
  std::FILE* file = std::tmpfile();
  run_steps(runtime, [&](int /*step*/, int sum) { std::fputc(sum, file); });
  std::rewind(file);
  for (int sum = 0; (sum = std::fgetc(file)) != EOF;) std::printf("sum %d\n", sum);
  std::fclose(file);
}

void use_child_process(reprise::Runtime& runtime) {
  std::FILE* input = popen("read status; exit $status", "w");
  run_steps(runtime, [](int /*step*/, int /*sum*/) {});
  std::fputs("3\n", input);
  const int status = pclose(input);
  std::printf("status %d\n", WEXITSTATUS(status));
}

void print_to_c_stream(reprise::Runtime& runtime) {
  std::FILE* log = fdopen(STDOUT_FILENO, "w");
  run_steps(runtime, [&](int step, int sum) {
    std::printf("step %d\n", step);
    std::fprintf(log, "sum %150d\n", sum);
  });
  std::fflush(log);
}

void print_to_file_stream(reprise::Runtime& runtime) {
  std::ofstream log;
  run_steps(runtime, [&](int step, int sum) {
    if (!log.is_open()) log.open("/dev/stdout", std::ios::app);
    log << "sum " << sum << '\n';
    if (step % 15 == 0) log.flush();
  });
}

void print_measurements(reprise::Runtime& runtime) {
  std::vector<double> marks;
  std::vector<std::uint64_t> task_counts;
  run_steps(runtime, [&](int step, int /*sum*/) {
    runtime.mark_time();
    if (step % 30 != 0) return;
    for (const double mark : runtime.collect_times()) marks.push_back(mark);
    task_counts.push_back(runtime.collect_statistics().tasks_issued);
  });
  const auto format_list = [](const auto& values) {
    std::string text;
    for (const auto value : values) text.append(text.empty() ? "" : ",").append(std::to_string(value));
    return text;
  };
  std::printf("{\"marks\":[%s],\"task_counts\":[%s]}\n", format_list(marks).c_str(), format_list(task_counts).c_str());
}

void compute_forever() {
  std::puts("computing");
  for (;;) pause();
}

void compute_in_loop(reprise::Runtime& runtime) {
  run_steps(runtime, [](int step, int /*sum*/) {
    if (step == 45) compute_forever();
  });
}

void compute_after_finish(reprise::Runtime& runtime) {
  run_steps(runtime, [](int /*step*/, int /*sum*/) {});
  runtime.finish();
  compute_forever();
}

void sleep_briefly() { std::this_thread::sleep_for(20ms); }

void launch_many_tasks(reprise::Runtime& runtime) {
  runtime.wait(runtime.request_checkpoint());
  std::puts("launching");
  std::fflush(stdout);
  runtime.launch_index<sleep_briefly>(100'000);
}

void write_result(reprise::OutputFile file) { std::ofstream(file.staging_path) << "result"; }
void print_result() { std::puts("result"); }

void exit_with_pending_tasks(reprise::Runtime& runtime) {
  runtime.launch<write_result>(fault_directory + "/result.txt");
  runtime.launch<print_result>();
  std::exit(0);
}

void fail_in_set_up(reprise::Runtime& runtime) {
  const auto tiles = runtime.create_partition(1, 1);
  runtime.launch<throw_error>(runtime.create_field<int>("depth", tiles)[tiles[0]]);
  runtime.flush_launches();
  std::this_thread::sleep_for(50ms);
  run_steps(runtime, [](int /*step*/, int /*sum*/) {});
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::map<std::string, void (*)(reprise::Runtime&)> modes{{"thread", use_thread},
                                                                 {"scratch_file", use_scratch_file},
                                                                 {"child_process", use_child_process},
                                                                 {"c_stream", print_to_c_stream},
                                                                 {"file_stream", print_to_file_stream},
                                                                 {"measurements", print_measurements},
                                                                 {"compute_in_loop", compute_in_loop},
                                                                 {"compute_after_finish", compute_after_finish},
                                                                 {"large_launch", launch_many_tasks},
                                                                 {"exit", exit_with_pending_tasks},
                                                                 {"exception", fail_in_set_up}};
  fault_directory = arguments[2];
  has_loop_state = argument_count > 3;
  reprise::Runtime runtime;
  modes.at(arguments[1])(runtime);
}
