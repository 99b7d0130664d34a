#include <cmath>
#include <random>

#include "coastal/fixtures.hpp"
#include "io/dates.hpp"
#include "io/forcing_file.hpp"

namespace coastal::io {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

/// Also throws for a gap, as a run over the whole file would.
std::vector<ForcingRecord> parse_records(const std::string& text, const ForcingFileOptions& options = {}) {
  const ForcingFile file = parse_forcing(text, "tide.csv", options);
  for (const ForcingRecord& record : file.records) evaluate_record({.series = {file}}, record.time);
  return file.records;
}

std::vector<std::string> parse_utc_dates(const std::string& text, const std::string& time_zone = "") {
  const ForcingFile file = parse_forcing(text, "tide.csv", {time_zone});
  std::vector<std::string> dates;
  dates.reserve(file.records.size());
  for (const ForcingRecord& record : file.records)
    dates.push_back(format_date(file.start_date.value_or(0) + record.time).substr(0, 16));
  return dates;
}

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

TEST(Forcing, ColumnsOfUnitsAndOffsetsApply) {
  EXPECT_DOUBLE_EQ(parse_records("time,level,uom,site\n0,0,ft,Dover\n9,1,ft,Dover\n").back().elevation, 0.3048);
  EXPECT_THAT(parse_utc_dates("time,utc_offset,level\n2024-03-01 01:00,+1,0\n2024-03-01 03:00,2,0\n"
                              "2024-03-01 01:00,-0330,0\n2024-03-01 01:00,-05:00,0\n"),
              ::testing::ElementsAre("2024-03-01 00:00", "2024-03-01 01:00", "2024-03-01 04:30", "2024-03-01 06:00"));
}

TEST(Forcing, DefaultIsTheM2Tide) {
  for (double time = 0; time < 1e7; time = 1.7 * time + 1000) {
    EXPECT_NEAR(evaluate_forcing({}, time, 10).end_elevation, 0.5 * std::sin(1.405257e-4 * (time + 10)), 1e-12);
  }
}

TEST(Forcing, RecordsAreInterpolated) {
  const ForcingOptions options{
      .series = {{parse_records("time,elevation,u,v\r\n0,0,0,0\r\n100,1,0,-20\r\n\r\n300,-1D0,0,0 ! end\r\n")}}};
  const Forcing forcing = evaluate_forcing(options, 50, 200);
  EXPECT_DOUBLE_EQ(forcing.start_elevation, 0.5);
  EXPECT_DOUBLE_EQ(forcing.end_elevation, -0.5);
  EXPECT_EQ(forcing.stress_x, 0);
  EXPECT_NEAR(forcing.stress_y, -1.225 / 1025 * 1.42e-3 * 10 * 10, 1e-12);
}

TEST(Forcing, TimeOutsideTheRecordsIsAnError) {
  const ForcingOptions options{.series = {{parse_records("5 0\n100 1\n")}}};
  EXPECT_THAT([&] { evaluate_forcing(options, 90, 20); }, throws_input_error("the forcing ends at 100 s"));
  EXPECT_THAT([&] { evaluate_forcing(options, 0, 20); }, throws_input_error("the forcing starts at 5 s"));
}

TEST(Forcing, EquivalentFormsGiveTheSameRecords) {
  for (const char* text : {"0 0\n7200 0.762\n",
                           "Tide at the north pier\n0,0\n7200,0.762",
                           "\xEF\xBB\xBFtime,elevation\r0,0\r7200,0.762\r,\r",
                           "\"time\",\"elevation\"\n\"0\",\"0\"\n\"7,200\",\"0.762\"\n",
                           "time;elevation\n-;m\n0;0\n7 200;0,762\n",
                           "sep=;\ntime;elevation\n0;0\n7.200;0,762\n",
                           "Exported 2024,,\n\nElevation\tTime\tNote\n0\t0\t\"calm, \"\"clear\"\"\"\n0.762\t7200\n",
                           ",time,elevation\n0,0,0\n1,7200,0.762\n",
                           "time,elevation,flag\n0,0,1,\n7200,0.762,1,\n",
                           "# elevation time\n0.0e+00 0.0e+00\n7.62e-01 7.2e+03\n",
                           "# the time and the tide\nelevation,time\n0,0\n0.762,7200\n",
                           "time_h,water_level_cm\n0,0\n2,76.2\n",
                           "Time [min]  Surge [ft]\n0 0\n120 2.5\n",
                           "time level\n[h] [in]\n0 0\n2 30\n",
                           "time,level\n# h,FT\n0,0\n2,2.5\n",
                           "Station: Three Mile Dam\nUnits: hours, feet\ntime,level\n0,0\n2,2.5\n",
                           "time,level\n# units = cm\n0,0\n7200,76.2\n",
                           "6 minute levels in feet\ntime,level (feet)\n0,0\n7200,2.5\n",
                           "time,level,unit\n0,0,ft\n7200,2.5,ft\n",
                           "time (days since 2024-01-01),level\n10,0\n10.0833333333333333,0.762\n",
                           "year,month,day,hour,level\n2024,3,1,2,0.762\n2024,3,1,0,0\n",
                           "Date (dd/mm/yyyy),Time (hh:mm),level\n01/02/2024,23:00,0\n02/02/2024,1:00 AM,0.762\n",
                           ("Date,Time (GMT),Predicted (m),Preliminary (m),Verified "
                            "(m)\n2024/03/01,00:00,1,-,0\n2024/03/01,02:00,1,0.762,-\n"),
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
                           "time,elevation,wind_speed,wind_direction,wind remarks\n0,1,10,270,gusty\n60,2,5,0\n",
                           "time,gust,eta,uwnd,vwnd\n0,10,1,10,0\n60,10,2,0,-5\n",
                           "time,elevation,Wind Direction (deg),Wind Speed (km/h)\n0,1,270,36\n60,2,360,18\n"}) {
    expect_records(text, {{0, 1, 10, 0}, {60, 2, 0, -5}});
  }
  expect_records("time,wind_speed,wind_direction,air_temperature,RH (%)\n0,10,270,9,80\n60,5,0,9,80\n",
                 {{0, 0, 10, 0}, {60, 0, 0, -5}});
}

TEST(Forcing, DatesCountFromTheStartDate) {
  const ForcingFile file = parse_forcing("time,elevation\n1970-01-02,0\n1970-01-03,1\n", "tide.csv");
  EXPECT_EQ(file.start_date, 86400);
  Simulation simulation(mesh::generate_lagoon(), {.forcing = {.series = {file}}, .start_date = 86000});
  EXPECT_THAT([&] { simulation.advance_steps(1); }, throws_input_error("the forcing starts at 400 s"));
}

TEST(Forcing, ZonesAreApplied) {
  const std::string rows = "2024-01-01 20:30,0\n2024-01-01 21:30,1\n";
  const std::vector<std::string> expected{"2024-01-02 00:00", "2024-01-02 01:00"};
  for (const char* header : {"time (UTC-03:30),level\n", "time (GMT-3:30),level\n", "time,level\nUTC-0330,m\n",
                             "Time zone: America/St_Johns\ntime,level\n"})
    EXPECT_EQ(parse_utc_dates(header + rows, "Asia/Tokyo"), expected) << header;
  for (const char* header : {"time,level\n", "time_local,level\n", "Time (NST),level\n", "Time (LST),level\n"})
    EXPECT_EQ(parse_utc_dates(header + rows, "America/St_Johns"), expected) << header;
}

TEST(Forcing, DaylightSavingTimeAddsAndRemovesNoHour) {
  const auto parse_clock = [](const std::string& zone, const std::string& day, const std::vector<std::string>& times) {
    std::string text = "Date,Time (" + zone + "),Verified (m)\n";
    for (const std::string& time : times) text += fmt::format("{},{},0\n", day, time);
    return parse_utc_dates(text, "America/New_York");
  };
  using ::testing::ElementsAre;
  EXPECT_THAT(parse_clock("LST/LDT", "2021/03/14", {"01:54", "03:00"}),
              ElementsAre("2021-03-14 06:54", "2021-03-14 07:00"));
  EXPECT_THAT(
      parse_clock("LST/LDT", "2021/11/07", {"01:00", "01:30", "01:00", "01:30", "02:00"}),
      ElementsAre("2021-11-07 05:00", "2021-11-07 05:30", "2021-11-07 06:00", "2021-11-07 06:30", "2021-11-07 07:00"));
  EXPECT_THAT([&] { parse_clock("LST/LDT", "2021/03/14", {"01:54", "02:00"}); }, throws_input_error("line 3: time"));
  for (const char* zone : {"LST", "EST"})
    EXPECT_THAT([&] { parse_clock(zone, "2021/07/01", {"01:00", "02:00"}); }, throws_input_error("does not occur"));
}

TEST(Forcing, AbbreviationMustHaveTheOffsetOfTheZone) {
  const auto parse_zones = [](const std::string& first, const std::string& second, const std::string& zone) {
    return parse_utc_dates(fmt::format("time,level\n2024-03-01 00:00 {},0\n2024-04-01 00:00 {},0\n", first, second),
                           zone);
  };
  using ::testing::ElementsAre;
  EXPECT_THAT(parse_zones("EST", "EDT", "America/New_York"), ElementsAre("2024-03-01 05:00", "2024-04-01 04:00"));
  EXPECT_THAT(parse_zones("MEZ", "MESZ", "Europe/Berlin"), ElementsAre("2024-02-29 23:00", "2024-03-31 22:00"));
  EXPECT_THAT(parse_zones("EDT", "EDT", "UTC-4"), ElementsAre("2024-03-01 04:00", "2024-04-01 04:00"));
  EXPECT_THAT(parse_zones("CST", "CST", "UTC+8"), ElementsAre("2024-02-29 16:00", "2024-03-31 16:00"));
  for (const char* zone : {"UTC-5", "UTC-4", "UTC", "America/Chicago"})
    EXPECT_THAT([&] { parse_zones("EST", "EDT", zone); }, throws_input_error("does not occur in the time zone"));
  EXPECT_THAT([&] { parse_zones("LST", "LDT", "UTC-5"); }, throws_input_error("both LST and LDT"));
}

TEST(Forcing, ColumnsOfTheClockAreJoined) {
  for (const char* text : {"Date,Time,AM/PM,elevation\n2024-03-01,12:30,AM,0\n2024-03-01,01:45,PM,1\n",
                           "Date,Time,,elevation\n2024-03-01,12:30,a.m.,0\n2024-03-01,1:45,p.m.,1\n",
                           "year,month,day,hour,mn,elevation\n2024,3,1,0,30,0\n2024,3,1,13,45,1\n",
                           "yr,mo,dy,hr,minutes,half,elevation\n2024,3,1,12,30,am,0\n2024,3,1,1,45,pm,1\n"}) {
    EXPECT_THAT(parse_utc_dates(text), ::testing::ElementsAre("2024-03-01 00:30", "2024-03-01 13:45")) << text;
  }
}

TEST(Forcing, PartsOfADateMayHaveAnyOrderAndAZone) {
  for (const char* text :
       {("day,month,year,hour,minute,level\ndays,months,years,(HH24),whole minutes,m\n"
         "1,3,2024,0,30,0\n1,3,2024,13,45,1\n"),
        "dd,mm,yyyy,hh,mm,level\n1,3,2024,0,30,0\n1,3,2024,13,45,1\n",
        "hour,minute,level,month,day,year\n0,30,0,3,1,2024\n13,45,1,3,1,2024\n",
        "year,month,day,hour,minute,level\n2.024e+03,3.0,1.0,0.0,30.0,0\n2024.0,3.0,1.0,13.0,45.0,1\n",
        "year,month,day,hour,minute,level\n,,,UTC+1,,m\n2024,3,1,1,30,0\n2024,3,1,14,45,1\n",
        "year,month,day,hour (UTC+1),minute,level\n2024,3,1,1,30,0\n2024,3,1,14,45,1\n",
        "note,time,level\nUTC+1,,m\na,2024-03-01 01:30,0\nb,2024-03-01 14:45,1\n",
        "date (UTC+1),time,level\n2024-03-01,2024-03-01 01:30,0\n2024-03-01,2024-03-01 14:45,1\n"}) {
    EXPECT_THAT(parse_utc_dates(text), ::testing::ElementsAre("2024-03-01 00:30", "2024-03-01 13:45")) << text;
  }
}

TEST(Forcing, AnExcerptOfTheNdbcIsReadAsUtcOrRefused) {
  const std::string titles = "YYYY,MM,DD,hh,WSPD,WDIR";
  const std::string rows = "\n2024,3,1,0,5,270\n2024,3,1,1,5,270\n";
  EXPECT_EQ(parse_utc_dates(titles + "\nyr,mo,dy,hr,m/s,degT" + rows, "UTC-5")[0], "2024-03-01 00:00");
  EXPECT_EQ(parse_utc_dates(titles + rows)[0], "2024-03-01 00:00");
  EXPECT_THAT([&] { parse_utc_dates(titles + rows, "UTC-5"); }, throws_input_error("--time-zone"));
  EXPECT_THAT([] { parse_records("YYYY,MM,DD,hh,TIDE,WSPD,WDIR\n2024,3,1,0,1,5,270\n2024,3,1,1,1,5,270\n"); },
              throws_input_error("TIDE is in feet if"));
}

TEST(Forcing, OneTitleOfTheNdbcImpliesNoUnitAndNoZone) {
  const std::string text = "YEAR,MONTH,DAY,HOUR,TIDE,WSPD,WDIR\n2024,3,1,1,0,0,0\n2024,3,1,2,1.2,0,0\n";
  EXPECT_EQ(parse_records(text).back().elevation, 1.2);
  EXPECT_EQ(parse_utc_dates(text, "UTC+1")[0], "2024-03-01 00:00");
}

TEST(Forcing, NoteThatNamesAZoneInAnotherLanguageIsRefused) {
  const std::string table = "\ntime,level\n2024-01-01,0\n2024-01-02,1\n";
  for (const char* note :
       {"# Zeit in MEZ", "# Alle Angaben in Ortszeit", "Tijd in MET", "# Heure locale", "Hora: WET", "# Heure d'hiver",
        "# Hor\u00e1rio de Bras\u00edlia", "# Heures en TU+1", "# \u5317\u4eac\u65f6\u95f4"}) {
    EXPECT_THAT([&] { parse_records(note + table); }, throws_input_error("mentions the time zone")) << note;
    EXPECT_EQ(parse_utc_dates(note + table, "UTC+1")[0], "2023-12-31 23:00");
  }
  for (const char* note : {"# Zeit in UTC", "# Times in GMT", "# TIME PLOT OF THE WEST PIER", "# Legal notice",
                           "# Station 8725520, Ft. Myers", "# time in Central harbour"})
    EXPECT_EQ(parse_utc_dates(note + table)[0], "2024-01-01 00:00") << note;
}

TEST(Forcing, ZoneOfANoteAppliesToAnOriginAndMustFitTheOption) {
  const std::string offsets = "\ntime (hours since 2024-03-01 00:00),level\n0,0\n1,1\n";
  EXPECT_EQ(parse_utc_dates("Time zone: America/New_York" + offsets)[0], "2024-03-01 05:00");
  EXPECT_THAT([&] { parse_records("All times are PST" + offsets); }, throws_input_error("mentions the time zone"));
  const std::string dates = "\ntime,level\n2024-07-01,0\n2024-07-02,1\n";
  for (const std::string& text : {"# All times are UTC" + dates, "# GMT" + offsets, "Clock of Europe/Oslo" + dates})
    EXPECT_THAT([&] { parse_utc_dates(text, "America/New_York"); }, throws_input_error("but --time-zone is")) << text;
  for (const char* note : {"# retrieved 2024-08-01 12:00 UTC", "# Times in UTC -5", "# From UTC to local time"})
    EXPECT_EQ(parse_utc_dates(note + dates, "America/New_York")[0], "2024-07-01 04:00") << note;
}

TEST(Forcing, QuotedFieldMayHaveLineBreaks) {
  for (const char* text : {"time,\"Water\r\nlevel\r\n(m)\"\r\n0,0\r\n9,1\r\n",
                           "time,note,level\n0,\"calm,\n\n\"\"clear\"\"\",0\n9,\"2 boats\n3 buoys\",1\n",
                           "time,level,note\n0,0,\"calm\n9,1,12\"\n"}) {
    expect_records(text, {{0, 0}, {9, 1}});
  }
}

TEST(Forcing, ReadsTheWindOfCoopsAndNdbc) {
  for (const char* text :
       {"Date Time, Speed, Direction, Direction, Gust, X, R \n1998-05-01 00:00,5.00,270.00,W,7.00,0,0\n1998-05-01 "
        "01:00,0.00,0.00,N,,0,0\n",
        ("Date,Time (GMT),Wind Speed (km/h),Wind Dir (deg),Wind Gust (km/h),Air Temp (°C),Baro (mb),Humidity (%)\n"
         "1998/05/01,00:00,18,270,20,9,1000,-\n1998/05/01,01:00,0,0,0,9,1000,-\n"),
        "YY MM DD hh WD WSPD GST BAR\n98 05 01 00 270 05.0 99.0 9999.0\n98 05 01 01 999 00.0 99.0 9999.0\n",
        ("#YY  MM DD hh mm WDIR WSPD GST TIDE\n#yr  mo dy hr mn degT m/s  m/s ft\n"
         "1998 05 01 01 00 MM 0.0 MM MM\n1998 05 01 00 00 270 5.0 MM MM\n")}) {
    expect_records(text, {{0, 0, 5, 0}, {3600, 0, 0, 0}});
    EXPECT_EQ(parse_utc_dates(text)[0], "1998-05-01 00:00");
  }
  expect_records("YYYY MM DD hh WD WSPD TIDE\n2003 05 01 00 0 0 0.00\n2003 05 01 01 0 0 2.50\n",
                 {{0, 0}, {3600, 0.762}});
}

TEST(Forcing, ReadsTheDischargeOfUsgs) {
  const std::string text =
      "# retrieved: 2021-12-01 12:00:00 EST\n# 7 00060 Discharge, cubic feet per second\n"
      "agency_cd\tsite_no\tdatetime\ttz_cd\t7_00060\t7_00060_cd\t8_00065\n5s\t15s\t20d\t6s\t14n\t10s\t14n\n"
      "USGS\t01\t2021-11-07 01:30\tCDT\t1000\tA\t3.1\nUSGS\t01\t2021-11-07 01:00\tCST\t999\tA:e\t3.1\n";
  EXPECT_THAT(parse_utc_dates(text), ::testing::ElementsAre("2021-11-07 06:30", "2021-11-07 07:00"));
  EXPECT_NEAR(parse_records(text)[0].discharges.at(0), 28.316846592, 1e-12);
  EXPECT_EQ(parse_records(text)[0].elevation, 0);
  EXPECT_THAT([&] { parse_records(text + "USGS\t01\t2021-11-08 01:00\tCST\tIce\tP\t\n"); },
              throws_input_error("line 7: 7_00060 Ice is a missing value"));
  const std::string daily_means =
      "agency_cd\tdatetime\t6_00060_00001\t7_00060_00003\n5s\t20d\t14n\t14n\nUSGS\t2021-01-01\t7\t5\nUSGS\t2021-01-"
      "02\t7\t6\n";
  EXPECT_EQ(parse_utc_dates(daily_means, "UTC-6")[0], "2021-01-01 18:00");
  EXPECT_THAT([&] { parse_records(daily_means); }, throws_input_error("--time-zone"));
}

TEST(Forcing, ReadsTheLevelsAndFlagsOfBodc) {
  const std::string text =
      "Site:              Pier, north\nDatum information: Chart datum\n  Cycle    Date      Time    ASLVBG02   "
      "Residual\n"
      " Number yyyy mm dd hh mi ssf         f          f\n 1) 2020/08/01 00:00:00 1.000 0.1\n"
      " 2) 2020/08/01 00:15:00 7.000M 6.0M\n 3) 2020/08/01 00:30:00 -99.000N -99.000N\n 4) 2020/08/01 00:45:00 1.750T "
      "0.1T\n";
  EXPECT_EQ(parse_utc_dates(text, "Europe/London")[0], "2020-08-01 00:00");
  EXPECT_THAT(parse_forcing(text, "pier.txt").warnings, Contains(HasSubstr("line 2 names a datum")));
  EXPECT_THAT([&] { parse_records(text, {.maximum_gap = 2699}); }, throws_input_error("line 6: ASLVBG02 with flag M"));
  EXPECT_EQ(parse_records(text, {.maximum_gap = 2700}),
            (std::vector<ForcingRecord>{{0, 1}, {900, 1.25}, {1800, 1.5}, {2700, 1.75}}));
}

TEST(Forcing, GapIsAnErrorOnlyWhereTheRunNeedsIt) {
  const ForcingFile file = parse_forcing("time,level\n0,0\n10,1\n20,\n30,3\n40,4\n", "tide.csv");
  EXPECT_THAT(file.warnings, Contains(HasSubstr("the first on line 4")));
  for (const double time : {5, 10, 30, 35}) EXPECT_EQ(evaluate_record({.series = {file}}, time).elevation, time / 10);
  for (const double time : {11, 20, 29})
    EXPECT_THAT([&] { evaluate_record({.series = {file}}, time); }, throws_input_error("line 4: missing level"));
}

TEST(Forcing, TideThatPassesThroughNinesHasNoFillValue) {
  std::mt19937 random(1);
  std::string text = "time,level (mm)\n";
  for (int time = 0; time < 2e7; time += 900) {
    const double level = 1100 * std::sin(m2_angular_frequency * time) + 300 * std::sin(1.4544e-4 * time);
    text += fmt::format("{},{}\n", time, std::lround(level) + static_cast<int>(random() % 21) - 10);
  }
  ASSERT_THAT(text, ::testing::AllOf(HasSubstr(",999\n"), HasSubstr(",-999\n")));
  EXPECT_THAT(parse_forcing(text, "tide.csv").warnings, ::testing::IsEmpty());
}

TEST(Forcing, MalformedFileGivesLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "line 1: found neither a header nor a row of numbers"},
      {"0 0\n", "line 2: expected at least 2 records, found 1"},
      {"0 0\n9 1\n9 2\n", "line 3: time 9 does not follow time 9"},
      {"0 0\n9 high\n", "line 2: elevation high is a missing value"},
      {"0 0\n9 1m\n", "line 2: elevation \"1m\" is not a finite number"},
      {"0 0 1 1\n9 1 4\n", "line 2: expected 4 columns, found 3"},
      {"0 0\n9 1 4 4\n", "line 2: expected 2 columns, found 4"},
      {"time,river,flag\n0,980,\n9,1,250,\n", "line 3: expected 3 columns, found 4; quote a number"},
      {"time,level\n0,0\n#N/A,1\n9,0\n", "line 3: time \"#N/A\" is not a finite number"},
      {"0 0 0\n1 9 1\n", "line 1: expected 2 or 4 columns"},
      {"zeit,pegel\n0,0\n9,1\n", "line 1: \"zeit,pegel\" is neither a header nor a row of numbers"},
      {"time;elevation\n0;0\n3,600;1\n", "line 3: time \"3,600\" is ambiguous"},
      {"time,elevation\n0,0\n9,-99999\n", "line 3: elevation -99999 is a fill value"},
      {"time,elevation\n0,0\n9,76\n", "line 3: elevation 76 is outside the range -20 to 20 m"},
      {"time,elevation\n0,0\n9,-9.999\n", "line 3: elevation -9.999 is a fill value"},
      {"time,elevation\n0,0\n9,\n", "line 3: missing elevation"},
      {"time,elevation\n0,0\n9,NaN\n", "line 3: elevation NaN is a missing value"},
      {"time,elevation,u,v\n0,0,1,1\n9,0,#N/A,#N/A\n", "line 3: u #N/A is a missing value"},
      {"time,elevation,wspd,wdir\n0,0,99.0,10\n9,0,1,10\n", "line 2: wspd 99.0 is a fill value"},
      {"time,elevation,wspd,wdir\n0,0,1,999\n9,0,1,10\n", "line 2: wdir 999 is a fill value"},
      {"time,elevation,wind_speed\n0,0,1\n9,0,1\n", "line 1: the wind needs two columns"},
      {"time,elevation,wind_a,wind_b\n0,0,1,1\n9,0,1,1\n", "line 1: unknown column \"wind_a\""},
      {"time,elevaton,u,v\n0,0,1,1\n9,0,1,1\n", "line 1: unknown column \"elevaton\""},
      {"time,elevation,tide\n0,0,1\n9,0,1\n", "line 1: columns \"elevation\" and \"tide\" hold the same quantity"},
      {"time,elevation (hPa)\n0,0\n9,1\n", "line 1: column \"elevation (hPa)\" has an unknown unit"},
      {"time,level (mm)\n0,0\n9,-999\n20,40\n", "line 3: level (mm) -999 is a fill value; --maximum-forcing-gap 20"},
      {"time,level (ft)\n0,0\n9,-9.99\n10,-9.99\n11,1\n", "line 3: level (ft) -9.99 is a fill value"},
      {"time,wspd (kn),wdir\n0,12,0\n9,99.9,0\n10,13,0\n", "line 3: wspd (kn) 99.9 is a fill value"},
      {"time,river\n0,40\n9,9999\n10,45\n", "line 3: river 9999 is a fill value"},
      {"# -88 marks missing data\ntime,level (mm)\n0,0\n9,-88\n", "line 4: level (mm) -88 is a fill value"},
      {"Direction: towards\ntime,wspd,wdir\n0,1,0\n9,1,0\n", "line 1: \"towards\" suggests a convention"},
      {"# positive: down\ntime,level\n0,0\n9,1\n", "line 1: \"down\" suggests a convention"},
      {"Times in UTC -5\ntime,level\n2024-01-01,0\n2024-01-02,1\n", "line 1: the text mentions the time zone"},
      {"All times Eastern\ntime,level\n2024-01-01,0\n2024-01-02,1\n", "line 1: the text mentions the time zone"},
      {"Pacific Time\ntime,level\n2024-01-01,0\n2024-01-02,1\n", "line 1: the text mentions the time zone"},
      {"time,level,clock\n2024-01-01,0,PST\n2024-01-02,1,PST\n", "line 2: the text mentions the time zone"},
      {"time,level,measure\n0,0,ft\n9,1,ft\n", "line 2: the text mentions the unit \"ft\""},
      {"Level in tenths of a metre\ntime,level\n0,0\n9,1\n", "line 1: \"tenths\" suggests a convention"},
      {"Missing value: -5\ntime,level\n0,0\n9,-5.0\n", "line 4: level -5.0 is a fill value"},
      {"# time_s abfluss\n0 0\n9 1\n", "line 1: \"# time_s abfluss\" is neither a header"},
      {"# time [s], Pegel [m NN]\n0 0\n9 1\n", "is neither a header"},
      {"Levels are in feet.\ntime,level\n0,0\n9,1\n", "line 1: the text mentions the unit \"feet\""},
      {"time,level # in English units\n0,0\n9,1\n", "line 1: the text mentions the unit"},
      {"# cubic feet per second\ntime,river\n0,0\n9,1\n", "line 1: the text mentions the unit"},
      {"Units: English\ntime,level\n0,0\n9,1\n", "line 1: \"English\" is not a unit of any column"},
      {"Units: ft\ntime,level (m)\n0,0\n9,1\n", "line 1: the unit \"ft\" contradicts"},
      {"time,level (m)\ns,ft\n0,0\n9,1\n", "line 2: the unit \"ft\" contradicts"},
      {"time,level,unit\n0,0,m\n9,1,ft\n", "line 3: the unit \"ft\" contradicts"},
      {"time (months),level\n0,0\n9,1\n", "has an unknown unit"},
      {"time (1/s),level\n1,0\n9,1\n", "unknown column \"time (1/s)\""},
      {"time (Hz),level\n1,0\n9,1\n", "has an unknown unit"},
      {"date,time,level\n2024-01-01,0,0\n2024-01-02,600,1\n", "may count from midnight"},
      {"All times are PST\ntime,level\n2024-01-01,0\n2024-01-02,1\n",
       "line 1: the text mentions the time zone \"PST\""},
      {"time (LST/LDT),level\n2024-01-01,0\n2024-01-02,1\n", "the time zone \"LST/LDT\" depends on the location"},
      {"time,level\n2024-01-01 00:00 CST,0\n2024-01-02 00:00 CST,1\n", "the time zone \"CST\" depends on the location"},
      {"time,height,u,v\n0,10,1,1\n9,10,1,1\n", "line 1: unknown column \"height\""},
      {"year,month,day,hour,minuto,level\n2024,1,1,0,30,0\n2024,1,1,1,30,1\n", "unknown column \"minuto\""},
      {"date,level,hour\n2024-01-01,0,6\n2024-01-02,1,7\n", "unknown column \"hour\""},
      {"year,month,day,hour,level,min\n2024,1,1,0,0,30\n2024,1,1,1,1,30\n", "unknown column \"min\""},
      {"date,time,AM/PM,level\n2024-01-01,1:00,AM,0\n2024-01-01,2:00,,1\n", "line 3: expected AM or PM"},
      {"time,level\n45352.0,0\n45352.25,1\n", "line 2: time 45352.0 may be a spreadsheet's serial date"},
      {"date,time,level\n45352,00:00,0\n45352,06:00,1\n", "line 2: date 45352 is a number"},
      {"# Missing value: -9,9\ntime;level\n0;0,5\n9;-9,9\n", "line 4: level -9,9 is a fill value"},
      {"# Missing value: -1,234\ntime,level (mm)\n0,0.5\n9,-1234\n", "line 4: level (mm) -1234 is a fill value"},
      {"time,tide_wl,u,v\n0,0,1,1\n9,0,1,1\n", "unknown column \"tide_wl\""},
      {"time,station_elevation,u,v\n0,0,1,1\n9,0,1,1\n", "unknown column \"station_elevation\""},
      {"# Missing values: -5,999\ntime,level\n0,0.5\n9,-5\n", "line 4: level -5 is a fill value"},
      {"time (ship),level\n2024-01-01,0\n2024-01-02,1\n", "unknown time zone \"ship\""},
      {"time,elevation\n2024-02-28,0\n2024-02-30,1\n", "line 3: time \"2024-02-30\" is not a date"},
      {"time,elevation\n01/02/2024,0\n01/03/2024,1\n", "line 2: the order of day and month"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_records(test_case.first); }, throws_input_error(test_case.second));
  }
}

}  // namespace
}  // namespace coastal::io
