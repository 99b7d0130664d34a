// Runs ChainProgram::run_phases with real outputs and commands, and prints what it observes.
// Usage: combination_program PROGRAM_SEED OPTION_SEED

#include <cstdio>
#include <cstdlib>
#include <fstream>

#include "runtime/chain_program.hpp"
#include "runtime/combination_options.hpp"

namespace reprise::testing {
namespace {

void write_totals(Read<Word> totals, OutputFile output) {
  std::ofstream file(output.staging_path);
  for (const Word total : totals) file << total << '\n';
}

void run_program(std::uint64_t program_seed, std::uint64_t option_seed) {
  NodeContext context = create_process_context();
  const bool are_launches_synchronous = context.options.are_launches_synchronous;
  choose_combination_options(option_seed, context.options);
  context.options.are_launches_synchronous = are_launches_synchronous;  // The file layer must know it too.
  Runtime runtime(std::move(context));
  Node node{runtime};
  const auto get_path = [](std::size_t iteration) { return "totals-" + std::to_string(iteration); };
  ChainProgram(node, program_seed, true)
      .run_phases([&](std::size_t iteration,
                      Access<Word> totals) { runtime.launch<write_totals>(totals, get_path(iteration)); },
                  [&](std::size_t iteration) {
                    if (std::system(("gzip -n " + get_path(iteration)).c_str()) != 0) throw Error("gzip has failed");
                  });
  for (const Word observation : node.observations) std::printf("%016lx\n", observation);
}

}  // namespace
}  // namespace reprise::testing

int main(int /*argument_count*/, char** arguments) {
  reprise::testing::run_program(std::stoull(arguments[1]), std::stoull(arguments[2]));
}
