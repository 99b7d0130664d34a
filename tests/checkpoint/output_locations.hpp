#pragma once

#include <gtest/gtest.h>

#include "output/output_service.hpp"

#define INSTANTIATE_FOR_ALL_LOCATIONS(Suite)                                                            \
  INSTANTIATE_TEST_SUITE_P(                                                                             \
      , Suite,                                                                                          \
      ::testing::Values(OutputLocation::automatic, OutputLocation::shared, OutputLocation::coordinator, \
                        OutputLocation::local),                                                         \
      [](const auto& test) { return std::string(output_location_names[static_cast<int>(test.param)]); })
