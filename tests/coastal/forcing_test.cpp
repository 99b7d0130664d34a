#include <cmath>

#include "coastal/fixtures.hpp"

namespace coastal::io {
namespace {

Forcing evaluate_forcing(const ForcingOptions& options, Clock clock) {
  Simulation simulation(create_grid(1, 1,
                                    [](double x, double y) {
                                      return mesh::SourceNode{{900 * x, 900 * y}, 5};
                                    }),
                        {.mesh = {.tile_count = 1}});
  const reprise::Subset tile = simulation.mesh.tile_elements[0];
  const reprise::Field<Clock> clocks = simulation.model.get_flow().clocks;
  simulation.runtime.write(clocks[tile], std::vector{clock});
  ForcingInput input(simulation.runtime, simulation.mesh, options);
  return simulation.runtime.read(input.update_forcing(clocks)[tile]).at(0);
}

TEST(Forcing, DefaultIsTheM2Tide) {
  for (double time = 0; time < 1e7; time = 1.7 * time + 1000) {
    EXPECT_NEAR(evaluate_forcing({}, {time, 10}).end_elevation, 0.5 * std::sin(1.405257e-4 * (time + 10)), 1e-12);
  }
}

TEST(Forcing, RecordsAreInterpolated) {
  const ForcingOptions options{
      .records =
          parse_forcing("time,elevation,u,v\r\n0,0,0,0\r\n100,1,0,-20\r\n\r\n300,-1D0,0,0 ! end\r\n", "tide.csv")};
  const Forcing forcing = evaluate_forcing(options, {50, 200});
  EXPECT_DOUBLE_EQ(forcing.start_elevation, 0.5);
  EXPECT_DOUBLE_EQ(forcing.end_elevation, -0.5);
  EXPECT_EQ(forcing.stress_x, 0);
  EXPECT_NEAR(forcing.stress_y, -1.225 / 1025 * 1.42e-3 * 10 * 10, 1e-12);
}

TEST(Forcing, TimeBeyondTheLastRecordIsAnError) {
  const ForcingOptions options{.records = parse_forcing("0 0\n100 1\n", "tide.txt")};
  EXPECT_THAT(
      [&] {
        evaluate_forcing(options, {90, 20});
      },
      ::testing::ThrowsMessage<std::exception>(::testing::HasSubstr("the forcing ends at 100 s")));
}

TEST(Forcing, MalformedFileGivesLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"0 0\n", "line 2: expected at least 2 records, found 1"},
      {"5 0\n9 1\n", "line 1: the first time is 5 s"},
      {"0 0\n9 1\n9 2\n", "line 3: time 9 s does not follow time 9 s"},
      {"0 0\n9 high\n", "line 2: elevation \"high\" is not a finite number"},
      {"0 0\n9 1 4\n", "line 2: missing northward wind"},
      {"0 0\n9 1 4 4 4\n", "line 2: expected 2 or 4 columns"},
      {"0,0 0,5\n9,0 1,5\n", "line 1: a comma between digits is ambiguous"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_forcing(test_case.first, "tide.txt"); }, throws_input_error(test_case.second));
  }
}

}  // namespace
}  // namespace coastal::io
