#pragma once

#include <gmock/gmock.h>

#include "support/reprise_run.hpp"

namespace reprise::testing {

/// Installs the build and then moves the installed tree, so that every test also shows that it is relocatable.
class InstalledPackage : public ::testing::Test {
 protected:
  void SetUp() override { run_script("cmake --install \"$build\" --prefix original; mv original prefix"); }

  /// Runs `script` in the temporary directory, with the installed package on the search paths. Returns its output.
  std::string run_script(const std::string& script) {
    const std::string prefix = directory / "prefix";
    const CommandResult result =
        run_command({"env", "--unset=LD_LIBRARY_PATH", "PATH=" + prefix + "/bin:" + std::getenv("PATH"),
                     "PKG_CONFIG_PATH=" + prefix + "/lib/pkgconfig", "CMAKE_PREFIX_PATH=" + prefix,
                     std::string("source=") + REPRISE_SOURCE_DIRECTORY,
                     std::string("build=") + REPRISE_BINARY_DIRECTORY, "bash", "-euo", "pipefail", "-c",
                     "export PYTHONPATH=$(echo \"$CMAKE_PREFIX_PATH\"/lib/python3*/*-packages)\n" + script},
                    std::chrono::minutes(44), directory.get_path());
    EXPECT_EQ(result.exit_status, 0) << script << '\n' << result;
    return result.standard_output;
  }

  TemporaryDirectory directory;
};

}  // namespace reprise::testing
