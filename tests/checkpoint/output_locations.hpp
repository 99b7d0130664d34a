#pragma once

#include <gtest/gtest.h>

#include "output/output_service.hpp"

namespace reprise::testing {

inline constexpr std::array all_output_locations{OutputLocation::automatic, OutputLocation::shared,
                                                 OutputLocation::coordinator, OutputLocation::local};

inline std::string get_location_name(OutputLocation location) {
  return std::string(output_location_names[static_cast<int>(location)]);
}

}  // namespace reprise::testing

#define INSTANTIATE_FOR_ALL_LOCATIONS(Suite)                                   \
  INSTANTIATE_TEST_SUITE_P(, Suite, ::testing::ValuesIn(all_output_locations), \
                           [](const auto& test) { return get_location_name(test.param); })
