// The reprise-detectors command: runs one detector on one token file, and prints a line of JSON.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "common/options.hpp"
#include "detectors/evaluation.hpp"
#include "encoding/serialization.hpp"
#include "stream/node_context.hpp"

namespace bench {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Evaluation, task_count, replayed_fraction, steady_replayed_fraction,
                                   warmup_task_count, mean_replayed_length, inline_ns_per_token,
                                   background_ns_per_token, half_way_bytes, peak_bytes, mismatch_costs)
}

int main(int argc, char** argv) {
  CLI::App application("Runs a repeat detector on the tokens from `reprise-bench --token-file FILE`.",
                       "reprise-detectors");
  application.require_subcommand(1);
  application.option_defaults()->always_capture_default();
  std::string token_path;
  std::size_t change_count = 0;
  application.add_option("--tokens", token_path, "The token file")->required()->check(CLI::ExistingFile);
  application.add_option("--changes", change_count, "Tokens to replace, to measure the cost of a mismatch");
  const auto print_evaluation = [&](const std::function<std::unique_ptr<bench::Detector>()>& create_detector) {
    fmt::print("{}\n", nlohmann::json(
                           bench::evaluate_detector(create_detector, bench::read_token_file(token_path), change_count))
                           .dump());
  };

  std::uint32_t mean_length = reprise::RuntimeOptions().mean_fragment_length;
  CLI::App& chunking = *application.add_subcommand("chunking", "The runtime's content-defined chunking");
  chunking.add_option("--mean-length", mean_length)->check(CLI::Range(1, 1 << 16));
  chunking.callback([&] { print_evaluation([&] { return bench::create_chunking_detector(mean_length); }); });

  bench::SuffixArrayOptions options;
  const CLI::Range length_range(1, 1 << 26);
  CLI::App& mining = *application.add_subcommand("suffix-array", "Apophenia's suffix-array mining with trie matching");
  mining.add_option("--window", options.window_size)->check(length_range);
  mining.add_option("--block", options.block_size)->check(length_range);
  mining.add_option("--min-length", options.min_trace_length)->check(length_range);
  mining.add_option("--max-length", options.max_trace_length)->check(length_range);
  mining.add_option("--visits", options.visit_threshold)->check(length_range);
  mining.add_flag("--earliest", options.prefers_earliest_match, "Select matches by position, not by score");
  mining.callback([&] { print_evaluation([&] { return bench::create_suffix_array_detector(options); }); });
  return bench::run_command(application, argc, argv);
}
