#include "cluster/spare_admission.hpp"

#include <gtest/gtest.h>

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

TEST(Handover, IsDueOnceTheMissingCapacityHasCostAsMuchAsTheHandover) {
  EXPECT_FALSE(is_handover_due(2, 1, 1s));
  EXPECT_TRUE(is_handover_due(2, 1, 2s));
  EXPECT_FALSE(is_handover_due(700, 100, 27s));
  EXPECT_TRUE(is_handover_due(700, 100, 29s));
}

TEST(Handover, IsNeverDueForANegligibleCapacity) {
  EXPECT_FALSE(is_handover_due(799, 1, 1000h));
  EXPECT_FALSE(is_handover_due(2, 0, 1000h));
}

}  // namespace
}  // namespace reprise::cluster
