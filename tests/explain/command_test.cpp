// `reprise explain`, --profile and --checked on real processes.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "support/reprise_run.hpp"

namespace reprise::testing {
namespace {

using ::testing::AllOf;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

std::string get_test_program(const std::string& name) { return REPRISE_BINARY_DIRECTORY "/test-bin/" + name; }

/// "NAME:LINE" of the first line of a source file that holds `text`.
std::string find_source_line(const std::string& path, const std::string& text) {
  const std::string source = read_file(REPRISE_SOURCE_DIRECTORY "/" + path);
  const std::string prefix = source.substr(0, source.find(text));
  return fmt::format("{}:{}", std::filesystem::path(path).filename().string(), 1 + std::ranges::count(prefix, '\n'));
}

std::string extract_section(const std::string& text, const std::string& title) {
  const std::size_t start = text.find("\n" + title + "\n");
  return start == std::string::npos ? "" : text.substr(start, text.find("\n\n", start) - start);
}

class Explain : public ::testing::Test {
 protected:
  [[nodiscard]] Arguments create_options(Arguments options) const {
    options.insert(options.end(), {"--run-directory", run_directory, "--workers", "1", "--option", "may_spin=false"});
    return options;
  }
  [[nodiscard]] CommandResult run_explain(Arguments options = {}) const {
    options.insert(options.begin(), {get_program_path("reprise"), "explain", "--run-directory", run_directory});
    return run_command(options);
  }

  TemporaryDirectory directory;
  std::filesystem::path run_directory = directory / "run";
};

class ExplainWithPlacement : public Explain, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsStatic, ExplainWithPlacement, ::testing::Bool());

TEST_P(ExplainWithPlacement, NamesTheDumpOfCoastalWithoutAHint) {
  const bool is_static = GetParam();
  const Arguments options = is_static ? Arguments{"--nodes", "3", "--placement", "static"} : Arguments{"--nodes", "3"};
  const RunResult run = run_reprise(create_options(options), {get_program_path("coastal"), "--steps", "600"});
  ASSERT_EQ(run.exit_status, 0) << run;
  // Each migration adds mismatches that cost more than the dump's, and so precede it.
  const bool has_migrated = run.report.at("migrations").at("count") != 0;
  const CommandResult result = run_explain(has_migrated ? Arguments{"--rows", "1000"} : Arguments{});
  ASSERT_EQ(result.exit_status, 0) << result;
  const std::string& text = result.standard_output;
  const std::string dump_line =
      find_source_line("examples/coastal/diagnostics/diagnostics.cpp", "launch<format_transect>");
  // A row with a cost, for a mismatch that occurred once.
  EXPECT_THAT(extract_section(text, "Mismatches"),
              ContainsRegex("\n +[1-9][0-9]* +1 +1 +[0-9,]+  [a-z/]*" + dump_line));
  for (const std::string library : {"mesh", "solver", "tracers", "diagnostics"}) {
    EXPECT_THAT(extract_section(text, "Replay by library"), ContainsRegex("9[0-9.]+%  [a-z/]*" + library));
  }
  EXPECT_THAT(text, HasSubstr(fmt::format("Of {} tasks, {} were replayed",
                                          fmt::group_digits(run.report.at("tasks_issued").get<std::uint64_t>()),
                                          fmt::group_digits(run.report.at("tasks_replayed").get<std::uint64_t>()))));
  EXPECT_THAT(run_explain({"--timeline", directory / "timeline.json"}).standard_error,
              HasSubstr("not started with --profile"));
}

TEST_F(Explain, WorksWhileRunningAfterAStopAndAfterAResume) {
  const Arguments program{get_program_path("reprise-bench"),
                          "stencil",
                          "--tiles",
                          "8",
                          "--steps",
                          "100000000",
                          "--task-us",
                          "50:50",
                          "--task-mode",
                          "sleep"};
  for (const bool is_resume : {false, true}) {
    BackgroundRun run(create_options(is_resume ? Arguments{"--resume"} : Arguments{"--nodes", "2"}), program);
    const auto is_current = ::testing::Matches(AllOf(HasSubstr("latest data"), ContainsRegex("were replayed \\([89]"),
                                                     HasSubstr(is_resume ? "last resumed" : "2 nodes")));
    ASSERT_TRUE(wait_until([&] { return is_current(run_explain().standard_output); })) << run_explain();
    kill(run.get_command().get_pid(), SIGTERM);
    run.wait();
    EXPECT_THAT(run_explain().standard_output,
                ContainsRegex(is_resume ? "was stopped .* on 1 node\\." : "was stopped .* on 2 nodes"));
  }
  EXPECT_THAT(extract_section(run_explain().standard_output, "Nodes"), Not(ContainsRegex("\n +1 +1 ")));
}

TEST_F(Explain, WorksOnAFailedRunAndKeepsNamesAsText) {
  EXPECT_EQ(run_reprise(create_options({"--profile"}), {get_test_program("unusual_names"), "fail"}).exit_status, 1);
  const CommandResult result = run_explain({"--html", directory / "page.html"});
  EXPECT_THAT(result.standard_output, AllOf(HasSubstr("The run failed"), HasSubstr("uses field \"<img src=x"),
                                            Not(HasSubstr("\x1b")), Not(HasSubstr("\xff"))));
  const std::string page = read_file(directory / "page.html");
  EXPECT_THAT(page, AllOf(HasSubstr("<svg"), HasSubstr("&lt;img src=x onerror=&quot;"), HasSubstr("&amp;amp;"),
                          HasSubstr("&lt;i&gt;library")));
  for (const char* text : {"<img", "<i>", "<script", "http:", "https:", "\xff", "nan"})
    EXPECT_THAT(page, Not(HasSubstr(text)));
  EXPECT_TRUE(nlohmann::json::accept(read_file(run_directory / "diagnostics/timeline.json")));
}

TEST_F(Explain, ProfileShowsTheBusiestNodeTheCriticalPathAndCheckpoints) {
  const RunResult run =
      run_reprise(create_options({"--nodes", "2", "--profile"}),
                  {get_program_path("reprise-bench"), "stencil", "--tiles", "3", "--steps", "6", "--task-us",
                   "2000:2000", "--task-mode", "sleep", "--phases", "10", "--checkpoint-every", "3"});
  ASSERT_EQ(run.exit_status, 0) << run;
  EXPECT_THAT(run.standard_error, HasSubstr("timeline.json"));
  const std::string text = run_explain({"--timeline", directory / "copy.json"}).standard_output;
  EXPECT_THAT(text, HasSubstr("The busiest node is node 0"));  // It has two of the three tiles.
  EXPECT_THAT(extract_section(text, "Critical path"), HasSubstr("tasks that"));
  EXPECT_THAT(extract_section(text, "Waits"), ContainsRegex("\\.cpp:[0-9]+"));
  const std::string timeline = read_file(run_directory / "diagnostics/timeline.json");
  EXPECT_EQ(timeline, read_file(directory / "copy.json"));
  std::set<std::pair<int, std::string>> categories;
  const auto document = nlohmann::json::parse(timeline);
  for (const auto& event : document.at("traceEvents")) categories.emplace(event.at("pid"), event.value("cat", ""));
  for (const int process : {2, 3}) {
    for (const char* category : {"task", "transfer", "message", "wait", "checkpoint"})
      EXPECT_TRUE(categories.contains({process, category})) << category;
  }
}

TEST_F(Explain, RefusesWhatItCannotReadOrWrite) {
  const auto expect_error = [&](const Arguments& options, const std::string& message) {
    const CommandResult result = run_explain(options);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  };
  expect_error({}, "is not the directory of a run");
  ASSERT_EQ(run_reprise(create_options({"--sequential"}), {get_test_program("unusual_names")}).exit_status, 0);
  EXPECT_THAT(run_explain().standard_output, HasSubstr("It was sequential"));
  expect_error({"--html", directory / "missing" / "page.html"}, "cannot write");
  const std::filesystem::path document = run_directory / "diagnostics/stream/0";
  resize_file(document, 40);
  expect_error({}, "cannot read " + document.string());
}

TEST_F(Explain, CheckedCoastalGivesTheSameChecksumAndFiles) {
  const auto run_coastal = [&](const Arguments& options, const char* name) {
    return run_reprise(options, {get_program_path("coastal"), "--steps", "20", "--output-directory", directory / name})
        .parse_summary()
        .at("checksum");
  };
  EXPECT_EQ(run_coastal(create_options({"--checked", "--nodes", "2"}), "checked"),
            run_coastal({"--sequential"}, "sequential"));
  for (const auto& file : std::filesystem::directory_iterator(directory / "sequential")) {
    EXPECT_EQ(read_file(directory / "checked" / file.path().filename()), read_file(file)) << file;
  }
}

TEST(CheckedCommand, CatchesViolationsInCAndFortran) {
  for (const auto& [program, site] :
       {std::pair("overrun_in_c", find_source_line("tests/explain/overrun.c", "REPRISE_LAUNCH")),
        std::pair("overrun_in_fortran", find_source_line("tests/explain/overrun.f90", "call reprise_launch"))}) {
    const auto run_program = [path = get_test_program(program)](const char* access, const char* index) {
      return run_reprise({"--checked", "--workers", "1"}, {path, access, index});
    };
    EXPECT_EQ(run_program("1", "9").exit_status, 0) << program;
    for (const auto& [access, index, message] :
         {std::tuple("1", "10", "the 1st element past the end of its 2nd access"),
          std::tuple("1", "-1", "the 1st element before the start of its 2nd access"),
          std::tuple("0", "4", "wrote the 5th element of its 1st access")}) {
      const RunResult result = run_program(access, index);
      EXPECT_EQ(result.exit_status, 1) << result;
      EXPECT_THAT(result.standard_error,
                  AllOf(HasSubstr("task increment_element"), HasSubstr(site), HasSubstr(message)));
    }
  }
}

}  // namespace
}  // namespace reprise::testing
