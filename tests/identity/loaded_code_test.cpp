#include "identity/loaded_code.hpp"

#include <dlfcn.h>
#include <gtest/gtest.h>

#include <fstream>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

TEST(LoadedCode, FindsALibraryThatWasOverwrittenBetweenTheScanAndTheLease) {
  const TemporaryDirectory directory;
  const Path library = directory / "libplugin.so";
  std::filesystem::copy_file(REPRISE_BINARY_DIRECTORY "/test-bin/identity-1/libplugin.so", library);
  last_write_time(library, last_write_time(library) - std::chrono::hours(1));
  ASSERT_NE(dlopen(library.c_str(), RTLD_NOW), nullptr);
  LoadedCode code(directory / "pinned-code");
  code.scan_objects();
  EXPECT_EQ(code.find_overwritten_file(), std::nullopt);

  std::ofstream(library, std::ios::app) << "other code";
  code.pin_objects();
  EXPECT_EQ(code.find_overwritten_file(), library);
}

}  // namespace
}  // namespace reprise::testing
