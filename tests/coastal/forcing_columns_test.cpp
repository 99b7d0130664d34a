// Which column drives the model, and in which unit.
#include "coastal/fixtures.hpp"
#include "io/forcing_file.hpp"

namespace coastal::io {
namespace {

ForcingRecord parse_last_record(const std::string& text, const std::vector<std::string>& columns = {},
                                char decimal_separator = 0) {
  ForcingFileOptions options{.decimal_separator = decimal_separator};
  for (const std::string& column : columns) options.columns.push_back(parse_column_override(column));
  return parse_forcing(text, "tide.csv", options).records.back();
}

TEST(ForcingColumns, TitleThatIsOnlyPartlyUnderstoodIsRefusedByName) {
  for (const char* title :
       {"Level (m) [2]", "Level (m) 2", "Level (2 m)", "Level (m 2)", "Level (m*2)", "Level (m/2)", "Level (m) (%)",
        "Level (ft) (percent)", "level_m_2", "Level*", "Level %", "-level", "Discharge (ft3/s) (00060)",
        "Discharge (m3/s 60)", "discharge/1", "height", "sea_surface_height_above_sea_level"}) {
    for (const char* other_title : {"salinity", "discharge_1"}) {
      const std::string rows = "\n2024-03-01 00:00,0,0\n2024-03-01 01:00,1,1\n";
      const bool is_duplicate = std::string_view(title).starts_with("Discharge (m3") && other_title[0] == 'd';
      EXPECT_THAT([&] { parse_last_record(fmt::format("Date Time,{},{}{}", title, other_title, rows)); },
                  throws_input_error(fmt::format("{} \"{}\"", is_duplicate ? "columns" : "column", title)));
    }
  }
  EXPECT_THAT([] { parse_last_record("time,level\ns,(m) [2]\n0,0\n9,1\n"); }, throws_input_error("unknown unit"));
  EXPECT_THAT([] { parse_last_record("time (UTC+1) [0],level\n2024-03-01,0\n2024-03-02,1\n"); },
              throws_input_error("unknown column \"time (UTC+1) [0]\""));
}

TEST(ForcingColumns, SpellingsOfAUnitAgree) {
  for (const char* unit : {"ft3/s", "ft^3/s", "ft3 s-1", "ft**3 s**-1", "ft\u00b3\u00b7s\u207b\u00b9", "ft3.s-1",
                           "cubic feet per second", "FT3/S", "cfs"}) {
    EXPECT_NEAR(parse_last_record(fmt::format("time,river ({})\n0,0\n9,1000\n", unit)).discharges.at(0), 28.316846592,
                1e-12)
        << unit;
  }
  EXPECT_EQ(
      parse_last_record("Date Time,Water Level \uff08cm\uff09\n2024-03-01 00:00,0\n2024-03-01 01:00,50\n").elevation,
      0.5);
  EXPECT_NEAR(
      parse_last_record("valid_time,wind_speed_10m (km/h),wind_direction_10m (\u00b0)\n0,0,0\n9,36,270\n").wind_x, 10,
      1e-12);
}

TEST(ForcingColumns, CompetingColumnsAreRefused) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"time,Observed (m),Predicted (m),Surge (m)\n0,0,0,0\n9,3,2,1\n", "unknown column \"Observed (m)\""},
      {"time,Predicted (m),Surge (m)\n0,0,0\n9,2,1\n", "hold the same quantity"},
      {"time,Preliminary (m),Surge (m)\n0,0,0\n9,2,\n", "hold the same quantity"},
      {"time,height,surge\n0,0,0\n9,2,1\n", "unknown column \"height\""},
      {"time,,level\n0,0,0\n9,2,1\n", "unknown column \"\""},
      {"time,u,v,wind_speed,wind_direction\n0,0,0,0,0\n9,1,1,9,9\n", "column \"u\" may be a current"},
      {"STATION,DATE,ELEVATION,u,v\nA1,2024-03-01,3.4,0,0\nA1,2024-03-02,3.5,1,1\n", "\"ELEVATION\" may be the height"},
      {"time,elev (m),air_temp_c,u,v\n0,3.4,9,0,0\n9,3.4,9,1,1\n", "\"elev (m)\" may be the height"}};
  for (const auto& test_case : cases)
    EXPECT_THAT([&] { parse_last_record(test_case.first); }, throws_input_error(test_case.second));
  EXPECT_EQ(parse_last_record("station,time,elevation\n8518750,0,0.5\n8518750,9,1\n").elevation, 1);
  EXPECT_EQ(parse_last_record("time,Water Level (m),Predicted (m)\n0,0,0\n9,2,1\n").elevation, 2);
}

TEST(ForcingColumns, OverrideNamesAColumnAndItsUnit) {
  const std::string gauge = "Zeit (h);Pegel [2];Surge;Sensor\n0;0;0;7\n2;50;1;7\n";
  for (const char* other : {"*=ignore", "Sensor=ignore"}) {
    EXPECT_EQ(parse_last_record(gauge, {"Zeit (h)=time", "Pegel [2]=elevation (cm)", "Surge=ignore", other}),
              (ForcingRecord{7200, 0.5}));
  }
  EXPECT_EQ(parse_last_record(",level\n2024-03-01,0\n2024-03-02,1\n", {"=time"}), (ForcingRecord{86400, 1}));
  EXPECT_EQ(parse_last_record("0 0\n9 50\n", {"elevation=discharge (m3/s)"}), (ForcingRecord{9, 0, 0, 0, {50}}));
  EXPECT_EQ(parse_last_record("J,M,T,level\n2024,3,1,0\n2024,3,2,1\n", {"J=year", "M=month", "T=day"}).time, 86400);
  EXPECT_EQ(parse_last_record("time,H\ns,cm NAP\n0,0\n9,50\n", {"H=elevation (cm)"}).elevation, 0.5);
  EXPECT_EQ(parse_last_record("id,time,elevation,u,v\n1,0,1,0,0\n1,9,1,0,0\n", {"elevation=elevation (m)"}).elevation,
            1);
  EXPECT_THAT([] { parse_last_record("time,H\ns,ft\n0,0\n9,50\n", {"H=elevation (cm)"}); },
              throws_input_error("contradicts"));
}

TEST(ForcingColumns, MalformedOverrideIsRefused) {
  const std::vector<std::pair<std::string, std::string>> cases{{"Pegel", "is not of the form"},
                                                               {"Pegel=stage (m)", "unknown name \"stage (m)\""},
                                                               {"Pegel=elevation", "expected a unit"},
                                                               {"Pegel=elevation (knots)", "converts to m"},
                                                               {"*=elevation (m)", "can only be ignored"}};
  for (const auto& test_case : cases)
    EXPECT_THAT([&] { parse_column_override(test_case.first); }, throws_input_error(test_case.second));
}

TEST(ForcingColumns, PointThatMaySeparateThousandsNeedsTheOption) {
  for (const char* text : {"time;river\n0;980\n9;1.250\n", "time;river\n0;1.310\n9;1.250\n",
                           "time\triver\n0\t1.310\n9\t1.250\n", "time,river\n0,980\n9,1.250\n"}) {
    EXPECT_THAT([&] { parse_last_record(text); }, throws_input_error("is ambiguous; pass --decimal-separator")) << text;
    EXPECT_EQ(parse_last_record(text, {}, '.').discharges.at(0), 1.25);
    EXPECT_EQ(parse_last_record(text, {}, ',').discharges.at(0), 1250);
  }
  EXPECT_THAT([] { parse_last_record("time;level\n0;0\n3.600;1\n"); },
              throws_input_error("time \"3.600\" is ambiguous"));
  EXPECT_THAT([] { parse_last_record("time;river\n0;0,5\n9;1.2e3\n"); }, throws_input_error("is ambiguous"));
  for (const char* text : {"time;river\n0;0.5\n9;1.250\n", "time,river\n0,1.310\n9,1.250\n"})
    EXPECT_EQ(parse_last_record(text, {}, 0).discharges.at(0), 1.25) << text;
  EXPECT_EQ(parse_last_record("time;level\n0;1\n9;1.250\n").elevation, 1.25) << "1250 m is no level";
}

}  // namespace
}  // namespace coastal::io
