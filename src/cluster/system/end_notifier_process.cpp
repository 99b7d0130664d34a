#include "cluster/system/end_notifier_process.hpp"

#include <unistd.h>

#include "cluster/codec.hpp"
#include "cluster/end_notifier.hpp"
#include "cluster/system/child_process.hpp"
#include "supervision/line_stream.hpp"

namespace reprise::cluster {

void start_end_notifier(const ProcessConfig& config, const EndNotice& notice) {
  auto [child_input, input] = create_pipe();
  auto [output, child_output] = create_pipe();
  ChildProcess::Options options;
  options.executable = "/proc/self/exe";
  options.arguments = {"reprise", end_notifier_command};
  options.descriptors = {{child_input.get(), STDIN_FILENO}, {child_output.get(), STDOUT_FILENO}};
  const ChildProcess process(std::move(options));
  child_input = Descriptor();
  child_output = Descriptor();
  write_all(input.get(), encode_line(config) + encode_line(notice));
  LineReader(output.get()).read_line();  // daemon() closes the pipe.
}

int run_end_notifier() {
  LineReader reader(STDIN_FILENO);
  const auto read_line = [&] {
    const auto line = reader.read_line();
    if (!line) throw std::invalid_argument("expected the agent's configuration and a notice on standard input");
    return std::string(*line);
  };
  const AgentConfig config = decode_line<ProcessConfig>(read_line()).agent;
  const auto notice = decode_line<EndNotice>(read_line());
  const Path marker_path = std::filesystem::absolute(config.directory) / exit_marker_name;
  closefrom(STDERR_FILENO + 1);
  check_system_call(daemon(0, 0), "cannot start a background process");
  // The next agent of this node removes the marker.
  notify_absent_nodes(get_system_platform(), config, notice, [&] { return !exists(marker_path); });
  return 0;
}

}  // namespace reprise::cluster
