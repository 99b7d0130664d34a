// The expected values are those of the package cftime.
#include "encoding/cf_time.hpp"

#include <gtest/gtest.h>

#include "reprise/error.hpp"

namespace reprise::cf {
namespace {

TEST(CfTimeTest, CalendarsHaveTheirOwnLeapDays) {
  for (const auto& [calendar, date] : {std::pair("standard", "2009-07-08T00:00:00"),
                                       {"julian", "2009-07-07T00:00:00"},
                                       {"noleap", "2009-08-04T00:00:00"},
                                       {"all_leap", "2009-04-16T00:00:00"},
                                       {"360_day", "2011-02-11T00:00:00"}}) {
    EXPECT_EQ(TimeUnits("days since 1900-01-01", parse_calendar(calendar)).format_date(40000), date) << calendar;
  }
}

TEST(CfTimeTest, TheStandardCalendarIsJulianBefore1582) {
  const TimeUnits model("hours since 1948-01-01", Calendar::proleptic_gregorian);
  EXPECT_EQ(model.convert_time(17067072, {"hours since 1-1-1 00:00:0.0", Calendar::standard}), 0);
  EXPECT_EQ(model.convert_time(17067072, {"hours since 1-1-1 00:00:0.0", Calendar::proleptic_gregorian}), 48);
  EXPECT_EQ(TimeUnits("days since 1582-10-04", Calendar::standard).format_date(1), "1582-10-15T00:00:00");
}

TEST(CfTimeTest, UnitsMayHaveAZoneAndAFraction) {
  const TimeUnits model("seconds since 2024-03-01", Calendar::standard);
  EXPECT_EQ(model.convert_time(90, {"Minutes since 2024-02-29T23:00:00.5Z", Calendar::standard}), 1800.5);
  EXPECT_EQ(model.convert_time(0, {"days since 2024-03-01 00:00:00 -06:30", Calendar::standard}), 23400);
  EXPECT_EQ(model.convert_time(3.6e12, {"nanoseconds since 2024-03-01", Calendar::standard}), 3600);
}

TEST(CfTimeTest, ADateKeepsItsNameInAnotherCalendar) {
  const TimeUnits model("hours since 2024-03-01", Calendar::proleptic_gregorian);
  EXPECT_EQ(model.convert_time(6, {"hours since 2024-03-01", Calendar::julian}), 6);
  EXPECT_EQ(model.convert_time(45351, {"days since 1900-01-01", Calendar::julian}), 0);
  EXPECT_THROW(std::ignore = model.convert_time(59, {"days since 1900-01-01", Calendar::julian}), Error);
}

TEST(CfTimeTest, AZoneOfZeroNeedsNoSign) {
  const TimeUnits model("hours since 1970-01-01", Calendar::standard);
  EXPECT_EQ(model.convert_time(3600, {"seconds since 1970-01-01 00:00:00.0 0:00", Calendar::standard}), 1);
  EXPECT_THROW(TimeUnits("seconds since 1970-01-01 00:00:00 6:00", Calendar::standard), Error);
}

TEST(CfTimeTest, AWholeSecondSurvivesTheRoundingOfDays) {
  const TimeUnits model("seconds since 2024-03-01", Calendar::standard);
  const TimeUnits file("days since 2000-01-01", Calendar::standard);
  for (int minute = 0; minute < 1440; minute += 10)
    EXPECT_EQ(model.convert_time((8826 * 1440 + minute) / 1440.0, file), 60 * minute);
}

TEST(CfTimeTest, RefusesWhatItDoesNotUnderstand) {
  for (const char* units : {"", "hours", "years since 2000-01-01", "days since 2000-13-01", "days since 1582-10-10",
                            "days since 2000-01-01 24:00", "days since 2000-01-01 00:00 EST", "days since 01/02/2000"})
    EXPECT_THROW(TimeUnits(units, Calendar::standard), Error) << units;
}

}  // namespace
}  // namespace reprise::cf
