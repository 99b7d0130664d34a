// Run directories that released versions wrote on two nodes, until SIGTERM stopped them. create-fixtures.sh made them.
// tests/packaging/documentation_test.cpp runs the programs of their manuals.
#include <gmock/gmock.h>

#include <map>

#include "cluster/run_observer.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::Combine;
using ::testing::HasSubstr;
using ::testing::Values;

/// ring_program.py has tiles of 3 bytes, whose hashes collided up to 0.7.0. Only a new run has the new ones.
std::string update_checksum(std::string output) {
  const std::string_view released_checksum = "14100688725043736873";
  if (const std::size_t offset = output.find(released_checksum); offset != std::string::npos)
    output.replace(offset, released_checksum.size(), "13836468358781411381");
  return output;
}

/// The parameters are the version, and the name of the program in create-fixtures.sh.
class ReleasedRun : public ::testing::TestWithParam<std::tuple<std::string, std::string>> {
 protected:
  ReleasedRun() {
    copy(fixtures / ("run-" + name), directory / "run", fs::copy_options::recursive);
    if (name == "grid") copy(fixtures / "early.zarr", directory / "early.zarr", fs::copy_options::recursive);
    if (name == "cpp" && version != "0.2.0") copy(fixtures / "2.txt", directory.get_path());
    if (name == "py") copy(sources / "ring_program.py", directory.get_path());
  }

  CommandResult run_subcommand(const std::string& subcommand, const Arguments& arguments = {}) {
    CommandResult result = run_command(concatenate({"env", ("PYTHONPATH=" REPRISE_PYTHON_PATH),
                                                    get_program_path("reprise"), subcommand, "--run-directory", "run"},
                                                   arguments),
                                       default_timeout, directory.get_path());
    EXPECT_EQ(result.exit_status, 0) << result;
    return result;
  }

  CommandResult run_program(Arguments options) {
    if (name == "c") options = concatenate(options, {"--checkpoint-directory", "run"});
    const std::string file_name = name == "grid" ? "grid_program_cpp" : "ring_program_" + name;
    const Arguments program = name == "py" ? Arguments{REPRISE_PYTHON, "-B", "ring_program.py"}
                                           : Arguments{REPRISE_BINARY_DIRECTORY "/test-bin/" + file_name};
    return run_subcommand("run", concatenate(concatenate(options, {"--nodes", "3", "--"}), program));
  }

  [[nodiscard]] std::string get_output_after(int line_count) const {
    std::size_t offset = 0;
    for (; line_count > 0; --line_count) offset = expected_output.find('\n', offset) + 1;
    return expected_output.substr(offset);
  }

  const std::string version = std::get<0>(GetParam());
  const std::string name = std::get<1>(GetParam());
  const fs::path sources = REPRISE_SOURCE_DIRECTORY "/tests/compatibility";
  const fs::path fixtures = sources / version;
  const std::string expected_output = read_file(fixtures / ("expected-" + name + ".txt"));
  TemporaryDirectory directory;
};

std::string get_program_name(const ::testing::TestParamInfo<ReleasedRun::ParamType>& info) {
  return std::get<1>(info.param);
}

std::vector<std::string> list_programs_of_version_0_3() {
  std::vector<std::string> names{"cpp", "c", "f90", "grid"};
  if (!std::string_view(REPRISE_PYTHON).empty()) names.emplace_back("py");
  return names;
}

INSTANTIATE_TEST_SUITE_P(Version02, ReleasedRun, Combine(Values("0.2.0"), Values("cpp", "c", "f90")), get_program_name);
INSTANTIATE_TEST_SUITE_P(Version03, ReleasedRun,
                         Combine(Values("0.3.0"), ::testing::ValuesIn(list_programs_of_version_0_3())),
                         get_program_name);

TEST_P(ReleasedRun, ProgramPrintsTheSameValues) {
  EXPECT_EQ(run_program({"--overwrite", "--workers", "2"}).standard_output, update_checksum(expected_output));
}

TEST_P(ReleasedRun, ResumePrintsExactlyTheRemainingLines) {
  const int printed_line_count = std::stoi(read_file(directory / "run/printed-lines"));
  const std::string position = read_status(directory / "run").at("last_acknowledged_position").dump();
  Arguments options{"--resume", "--workers", "1"};
  if (version != "0.2.0") options.emplace_back("--accept-changed-program");
  const CommandResult result = run_program(options);
  EXPECT_EQ(result.standard_output, get_output_after(printed_line_count));
  EXPECT_THAT(result.standard_error, HasSubstr("from the checkpoint at task " + position));
}

TEST_P(ReleasedRun, OtherCommandsReadIt) {
  EXPECT_THAT(run_subcommand("status").standard_output, HasSubstr("stopped"));
  EXPECT_THAT(run_subcommand("explain").standard_output, HasSubstr("tasks"));
  EXPECT_THAT(run_subcommand("checkpoints").standard_output, HasSubstr("automatic"));
  EXPECT_THAT(run_subcommand("export", {"state.zarr"}).standard_error, HasSubstr("may lie inside a step"));
  const std::map<std::string, std::pair<std::string, std::size_t>> first_fields{{"cpp", {"current", 120}},
                                                                                {"c", {"level", 120}},
                                                                                {"f90", {"tracer 1", 240}},
                                                                                {"grid", {"cells", 192}},
                                                                                {"py", {"current", 120}}};
  const auto& [field_name, byte_count] = first_fields.at(name);
  std::size_t exported_byte_count = 0;
  for (const auto& entry :
       fs::directory_iterator(directory / "state.zarr" / (version == "0.2.0" ? "field_0" : field_name))) {
    if (!entry.path().filename().string().starts_with('.')) exported_byte_count += entry.file_size();
  }
  EXPECT_EQ(exported_byte_count, byte_count);
}

using ReleasedNamedCheckpoint = ReleasedRun;
INSTANTIATE_TEST_SUITE_P(Version03, ReleasedNamedCheckpoint, Combine(Values("0.3.0"), Values("grid")),
                         get_program_name);

TEST_P(ReleasedNamedCheckpoint, ResumeFromItGivesTheSameValues) {
  const CommandResult result = run_program({"--resume-from", "spin-up", "--accept-changed-program", "--workers", "1"});
  EXPECT_THAT(result.standard_output, ::testing::EndsWith(get_output_after(20)));
  EXPECT_THAT(get_output_after(19), ::testing::EndsWith(result.standard_output));
}

TEST(ReleasedStoreRun, ResumesTwiceAndSavesLaterStoresWithTheirTypes) {
  if (std::string_view(REPRISE_PYTHON).empty()) GTEST_SKIP() << "the Python package is not built";
  const fs::path sources = REPRISE_SOURCE_DIRECTORY "/tests/compatibility";
  const TemporaryDirectory directory;
  ASSERT_EQ(run_command({"tar", "xf", sources / "0.3.0/stores.tar.xz", "-C", directory.get_path()}).exit_status, 0);
  copy(sources / "store_program.py", directory.get_path());
  const std::string expected_output = read_file(directory / "expected.txt");
  // The first run saves the checkpoint "late", whose digest covers the calls of both versions.
  for (const std::string option : {"--resume", "--resume-from=late"}) {
    const CommandResult result = run_command(
        {"env", ("PYTHONPATH=" REPRISE_PYTHON_PATH), get_program_path("reprise"), "run", "--run-directory=run", option,
         "--accept-changed-program", "--nodes=3", "--workers=1", "--", REPRISE_PYTHON, "-B", "store_program.py"},
        default_timeout, directory.get_path());
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_output, HasSubstr("\n150 "));
    EXPECT_THAT(expected_output, ::testing::EndsWith(result.standard_output));
  }
  EXPECT_THAT(read_file(directory / "types_150.zarr/int16/.zarray"), HasSubstr(R"("dtype": "<i2")"));
  EXPECT_THAT(read_file(directory / "types_150.zarr/int64/.zarray"), HasSubstr(R"("fill_value": -32768,)"));
  // Only the attributes with which libnetcdf masks the fill value are new.
  auto expected_metadata = nlohmann::json::parse(read_file(directory / "bytes_30.zarr/.zmetadata"));
  expected_metadata["metadata"]["int8/.zattrs"].update({{"_FillValue", 255}, {"reprise_writer", "save_fields"}});
  EXPECT_EQ(read_file(directory / "bytes_150.zarr/.zmetadata"), expected_metadata.dump(2) + '\n');
}

// create-python-fixture.sh made this run, of 20000 steps.
TEST(ReleasedSharedLoop, ResumesTwiceWithTheSharingOfItsVariables) {
  if (std::string_view(REPRISE_PYTHON).empty()) GTEST_SKIP() << "the Python package is not built";
  const fs::path sources = REPRISE_SOURCE_DIRECTORY "/tests/compatibility";
  const TemporaryDirectory directory;
  ASSERT_EQ(run_command({"tar", "xf", sources / "0.4.0/shared-loop.tar.xz", "-C", directory.get_path()}).exit_status,
            0);
  copy(sources / "shared_loop_program.py", directory.get_path());
  for (const auto& [step_count, output] : {std::pair("20010", "20010 40020.0\n"), {"20020", "20020 40040.0\n"}}) {
    const CommandResult result =
        run_command({"env", ("PYTHONPATH=" REPRISE_PYTHON_PATH), get_program_path("reprise"), "run",
                     "--run-directory=run", "--resume", "--accept-changed-program", "--nodes=2", "--workers=1", "--",
                     REPRISE_PYTHON, "-B", "shared_loop_program.py", step_count},
                    default_timeout, directory.get_path());
    EXPECT_EQ(result.standard_output, output) << result;
  }
}

// create-python-fixture.sh made this run, of 1 step.
TEST(ReleasedStoreRun, ResumesTwiceWithItsNetcdfExtension) {
  if (std::string_view(REPRISE_PYTHON).empty()) GTEST_SKIP() << "the Python package is not built";
  const fs::path sources = REPRISE_SOURCE_DIRECTORY "/tests/compatibility";
  const TemporaryDirectory directory;
  const fs::path archive = sources / "0.5.0/netcdf-extension.tar.xz";
  ASSERT_EQ(run_command({"tar", "xf", archive, "-C", directory.get_path()}).exit_status, 0);
  copy(sources / "netcdf_extension_program.py", directory.get_path());
  for (const char* step_count : {"2", "3"}) {
    const CommandResult result =
        run_command({"env", ("PYTHONPATH=" REPRISE_PYTHON_PATH), get_program_path("reprise"), "run",
                     "--run-directory=run", "--resume", "--accept-changed-program", "--nodes=2", "--workers=1", "--",
                     REPRISE_PYTHON, "-B", "netcdf_extension_program.py", step_count},
                    default_timeout, directory.get_path());
    ASSERT_EQ(result.exit_status, 0) << result;
  }
  EXPECT_TRUE(exists(directory / "state_2.nc/level/0"));
}

}  // namespace
}  // namespace reprise::testing
