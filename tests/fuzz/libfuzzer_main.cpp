// Runs the target that REPRISE_FUZZ_TARGET names, after writing its seeds to the corpus: the last argument.
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "fuzz/targets.hpp"
#include "support/temporary_directory.hpp"

namespace {
void (*parse_input)(std::string_view) = nullptr;
}

// NOLINTNEXTLINE(readability-identifier-naming, readability-non-const-parameter): libFuzzer's interface.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  const char* name = std::getenv("REPRISE_FUZZ_TARGET");
  const std::filesystem::path corpus = (*arguments)[*argument_count - 1];
  for (const auto& target : reprise::fuzzing::list_targets()) {
    if (name == nullptr) std::puts(target.name.c_str());
    if (name == nullptr || target.name != name) continue;
    parse_input = target.parse_input;
    for (std::size_t index = 0; is_directory(corpus) && index < target.seeds.size(); ++index) {
      reprise::testing::write_file(corpus / ("seed-" + std::to_string(index)), target.seeds[index]);
    }
  }
  if (parse_input == nullptr) std::exit(name == nullptr ? 0 : 2);
  return 0;
}

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's interface.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    parse_input({reinterpret_cast<const char*>(data), size});
  } catch (const reprise::fuzzing::PropertyViolation& violation) {
    std::fprintf(stderr, "violated property: %s\n", violation.property);
    std::abort();
  }
  return 0;
}
