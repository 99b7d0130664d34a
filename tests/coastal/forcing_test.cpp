#include <cmath>

#include "coastal/fixtures.hpp"
#include "io/forcing_file.hpp"

namespace coastal::io {
namespace {

std::vector<ForcingRecord> parse_records(const std::string& text) { return parse_forcing(text, "tide.csv").records; }

void expect_records(const std::string& text, const std::vector<ForcingRecord>& expected) {
  SCOPED_TRACE(text);
  std::vector<ForcingRecord> records;
  ASSERT_NO_THROW(records = parse_records(text));
  ASSERT_EQ(records.size(), expected.size());
  for (std::size_t row = 0; row < records.size(); ++row) {
    for (const auto member :
         {&ForcingRecord::time, &ForcingRecord::elevation, &ForcingRecord::wind_x, &ForcingRecord::wind_y}) {
      EXPECT_NEAR(records[row].*member, expected[row].*member, 1e-12) << "row " << row;
    }
  }
}

TEST(Forcing, DefaultIsTheM2Tide) {
  for (double time = 0; time < 1e7; time = 1.7 * time + 1000) {
    EXPECT_NEAR(evaluate_forcing({}, time, 10).end_elevation, 0.5 * std::sin(1.405257e-4 * (time + 10)), 1e-12);
  }
}

TEST(Forcing, RecordsAreInterpolated) {
  const ForcingOptions options{
      .records = parse_records("time,elevation,u,v\r\n0,0,0,0\r\n100,1,0,-20\r\n\r\n300,-1D0,0,0 ! end\r\n")};
  const Forcing forcing = evaluate_forcing(options, 50, 200);
  EXPECT_DOUBLE_EQ(forcing.start_elevation, 0.5);
  EXPECT_DOUBLE_EQ(forcing.end_elevation, -0.5);
  EXPECT_EQ(forcing.stress_x, 0);
  EXPECT_NEAR(forcing.stress_y, -1.225 / 1025 * 1.42e-3 * 10 * 10, 1e-12);
}

TEST(Forcing, TimeOutsideTheRecordsIsAnError) {
  const ForcingOptions options{.records = parse_records("5 0\n100 1\n")};
  EXPECT_THAT([&] { evaluate_forcing(options, 90, 20); }, throws_input_error("the forcing ends at 100 s"));
  EXPECT_THAT([&] { evaluate_forcing(options, 0, 20); }, throws_input_error("the forcing starts at 5 s"));
}

TEST(Forcing, EquivalentFormsGiveTheSameRecords) {
  for (const char* text :
       {"0 0\n7200 0.762\n", "Tide at the north pier\n0,0\n7200,0.762",
        "\xEF\xBB\xBFtime,elevation\r0,0\r7200,0.762\r,\r",
        "\"time\",\"elevation\"\n\"0\",\"0\"\n\"7,200\",\"0.762\"\n", "time;elevation\n-;m\n0;0\n7 200;0,762\n",
        "sep=;\ntime;elevation\n0;0\n7.200;0,762\n",
        "Exported 2024,,\n\nElevation\tTime\tNote\n0\t0\t\"calm, \"\"clear\"\"\"\n0.762\t7200\n",
        ",time,elevation\n0,0,0\n1,7200,0.762\n", "# elevation time\n0.0e+00 0.0e+00\n7.62e-01 7.2e+03\n",
        "# the time and the tide\nelevation,time\n0,0\n0.762,7200\n", "time_h,water_level_cm\n0,0\n2,76.2\n",
        "minutes,Level [ft]\n0,0\n120,2.5\n",
        "time,sea_level\nUTC,mm\n2024-02-29T23:00:00Z,0\n2024-03-01T02:00:00+01:00,762\n",
        ("Date Time, Water Level, Sigma, O or I (for verified), F, R, L, Quality \n"
         "2024-03-01 00:00,0.000,0.030,0,0,0,0,v\n2024-03-01 02:00,0.762,,0,0,0,0,v\n"),
        ("Date,Time (GMT),Predicted (ft),Preliminary (ft),Verified (ft)\n"
         "2024/03/01,23:00,1,-,0\n2024/03/02,01:00,1,-,2.5\n"),
        "date,tide\n3/13/2024 0:00,0\n3/13/2024 2:00,0.762\n"}) {
    expect_records(text, {{0, 0}, {7200, 0.762}});
  }
}

TEST(Forcing, WindIsMatchedByNameAndConverted) {
  for (const char* text : {"time,wind_y,wind_x,elevation\n0,0,10,1\n60,-5,0,2\n",
                           "time,elevation,wind_speed,wind_direction\n0,1,10,270\n60,2,5,0\n",
                           "time,elevation,Wind Direction (deg),Wind Speed (km/h)\n0,1,270,36\n60,2,360,18\n"}) {
    expect_records(text, {{0, 1, 10, 0}, {60, 2, 0, -5}});
  }
}

TEST(Forcing, DatesCountFromTheStartDate) {
  const ForcingFile file = parse_forcing("time,elevation\n1970-01-02,0\n1970-01-03,1\n", "tide.csv");
  EXPECT_EQ(file.start_date, 86400);
  Simulation simulation(mesh::generate_lagoon(),
                        {.forcing = {.records = file.records, .start_date = file.start_date}, .start_date = 86000});
  EXPECT_THAT([&] { simulation.advance_steps(1); }, throws_input_error("the forcing starts at 400 s"));
}

TEST(Forcing, MalformedFileGivesLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "line 1: found neither a header nor a row of numbers"},
      {"0 0\n", "line 2: expected at least 2 records, found 1"},
      {"0 0\n9 1\n9 2\n", "line 3: time 9 does not follow time 9"},
      {"0 0\n9 high\n", "line 2: elevation \"high\" is not a finite number"},
      {"0 0 1 1\n9 1 4\n", "line 2: missing wind_y"},
      {"0 0\n9 1 4 4\n", "line 2: expected 2 columns, found 4"},
      {"0 0 0\n1 9 1\n", "line 1: expected 2 or 4 columns"},
      {"zeit,pegel\n0,0\n9,1\n", "line 1: \"zeit,pegel\" is neither a header nor a row of numbers"},
      {"time;elevation\n0;0\n3,600;1\n", "line 3: time \"3,600\" is ambiguous"},
      {"time,elevation\n0,0\n9,-99999\n", "line 3: elevation -99999 is outside the range -20 to 20 m"},
      {"time,elevation\n0,0\n9,-9.999\n", "line 3: elevation -9.999 is a fill value"},
      {"time,elevation\n0,0\n9,\n", "line 3: missing elevation"},
      {"time,elevation\n0,0\n9,NaN\n", "line 3: elevation \"NaN\" is not a finite number"},
      {"time,elevation,u,v\n0,0,1,1\n9,0,#N/A,#N/A\n", "line 3: u \"#N/A\" is not a finite number"},
      {"time,elevation,wspd,wdir\n0,0,99.0,10\n9,0,1,10\n", "line 2: wspd 99.0 is outside the range"},
      {"time,elevation,wspd,wdir\n0,0,1,999\n9,0,1,10\n", "line 2: wdir 999 is outside the range"},
      {"time,elevation,wind_speed\n0,0,1\n9,0,1\n", "line 1: the wind needs two columns"},
      {"time,elevation,wind_a,wind_b\n0,0,1,1\n9,0,1,1\n", "line 1: unknown column \"wind_a\""},
      {"time,elevaton,u,v\n0,0,1,1\n9,0,1,1\n", "line 1: unknown column \"elevaton\""},
      {"time,elevation,tide\n0,0,1\n9,0,1\n", "line 1: columns \"elevation\" and \"tide\" hold the same quantity"},
      {"time,elevation (fathoms)\n0,0\n9,1\n", "line 1: column \"elevation (fathoms)\" has an unknown unit"},
      {"time,elevation\n2024-02-28,0\n2024-02-30,1\n", "line 3: time \"2024-02-30\" is not a date"},
      {"time,elevation\n01/02/2024,0\n01/03/2024,1\n", "line 2: the order of day and month"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_records(test_case.first); }, throws_input_error(test_case.second));
  }
}

}  // namespace
}  // namespace coastal::io
