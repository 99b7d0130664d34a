#include "cluster/spare_admission.hpp"

#include <gtest/gtest.h>

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

TEST(Handover, IsDueOnceTheMissingCapacityHasCostAsMuchAsTheHandover) {
  EXPECT_FALSE(is_handover_due(2, 1, 1s, 0s));
  EXPECT_TRUE(is_handover_due(2, 1, 2s, 0s));
  EXPECT_FALSE(is_handover_due(700, 100, 27s, 0s));
  EXPECT_TRUE(is_handover_due(700, 100, 29s, 0s));
}

TEST(Handover, CostsASaveAndALoadOfALargeState) {
  EXPECT_FALSE(is_handover_due(6, 2, 44s, 10s));
  EXPECT_TRUE(is_handover_due(6, 2, 46s, 10s));
}

TEST(Handover, IsNeverDueForANegligibleCapacity) {
  EXPECT_FALSE(is_handover_due(799, 1, 1000h, 0s));
  EXPECT_FALSE(is_handover_due(2, 0, 1000h, 0s));
}

}  // namespace
}  // namespace reprise::cluster
