#include <fmt/ranges.h>

#include "coastal/fixtures.hpp"
#include "mesh/triangles.hpp"

namespace coastal::mesh {
namespace {

/// Builds a mesh file from coordinates in units of about 500 m. The parameter selects degrees, at the antimeridian.
class Conformity : public ::testing::TestWithParam<bool> {
 protected:
  int add_node(double x, double y) {
    nodes_ += GetParam() ? fmt::format("{} {:.7f} {:.7f} 8\n", ++node_count_, 179.99 + 0.009 * x, 60 + 0.0045 * y)
                         : fmt::format("{} {} {} 8\n", ++node_count_, 500 * x, 500 * y);
    return node_count_;
  }

  void add_element(const std::vector<int>& nodes) {
    elements_ += fmt::format("{} {} {}\n", ++element_count_, nodes.size(), fmt::join(nodes, " "));
  }

  /// Adds a square of `count` by `count` quadrilaterals. Its node ids count along the rows.
  void add_square(double x, double y, double width, int count) {
    for (int row = 0; row <= count; ++row) {
      for (int column = 0; column <= count; ++column) {
        const int id = add_node(x + width * column / count, y + width * row / count);
        if (row > 0 && column > 0) add_element({id - count - 2, id - count - 1, id, id - 1});
      }
    }
  }

  /// Returns the error, or an empty string.
  std::string check_mesh(const std::string& land_section = "") const {
    try {
      const SourceMesh source = parse_mesh(
          fmt::format("title\n{} {}\n{}{}0\n0\n{}", element_count_, node_count_, nodes_, elements_, land_section),
          "mesh.14");
      connect_triangles(source, Surface(source));
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  }

 private:
  std::string nodes_;
  std::string elements_;
  int node_count_ = 0;
  int element_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Coastal, Conformity, ::testing::Bool(),
                         [](const auto& info) { return info.param ? "Degrees" : "Metres"; });

using ::testing::HasSubstr;

TEST_P(Conformity, CoincidentNodesAreRefused) {
  add_square(0, 0, 1, 1);
  add_square(1, 0, 1, 1);
  const std::string nodes = GetParam() ? "(179.999, 60) and (179.999, 60.0045)" : "(500, 0) and (500, 500)";
  const std::string reversed_nodes = GetParam() ? "(179.999, 60.0045) and (179.999, 60)" : "(500, 500) and (500, 0)";
  EXPECT_THAT(check_mesh(),
              ::testing::AllOf(::testing::ContainsRegex("line 1[12]: the element touches the element on line 1[12]"),
                               ::testing::AnyOf(HasSubstr(nodes), HasSubstr(reversed_nodes)),
                               HasSubstr("merge duplicate nodes")));
}

TEST_P(Conformity, NearlyCoincidentNodesAreRefused) {
  add_square(0, 0, 2, 2);
  add_square(2.001, 0.001, 2, 2);
  EXPECT_THAT(check_mesh(), HasSubstr("merge duplicate nodes"));
}

TEST_P(Conformity, HangingNodeIsRefused) {
  add_square(0, 0, 100, 1);
  const int middle = add_node(50, 100);
  const int apex = add_node(50, 150);
  add_element({3, middle, apex});
  add_element({middle, 4, apex});
  EXPECT_THAT(check_mesh(), HasSubstr("hanging node"));
}

TEST_P(Conformity, SliverAtAHangingNodeIsRefused) {
  add_square(0, 0, 1, 1);
  add_element({3, 4, add_node(0.5, 1.00004)});
  EXPECT_THAT(check_mesh(), HasSubstr("line 9: the element has zero area, or nearly so"));
}

TEST_P(Conformity, DuplicateElementWithOtherNodesIsRefused) {
  add_square(0, 0, 3, 3);
  add_element({6, add_node(2, 1), add_node(2, 2)});
  EXPECT_THAT(check_mesh(), HasSubstr("line 30: the element overlaps the element on line 25"));
}

TEST_P(Conformity, NestedPartIsRefusedEvenAsALandBoundary) {
  add_square(0, 0, 4, 1);
  add_square(2.5, 0.5, 0.1, 1);
  EXPECT_THAT(check_mesh("1\n4\n4 1\n5\n6\n8\n7\n"), HasSubstr("line 12: the element overlaps the element on line 11"));
}

TEST_P(Conformity, CrossingPartsAreRefused) {
  add_element({add_node(0, 0), add_node(10, 0), add_node(10, 0.5)});
  add_element({add_node(9, -9), add_node(9.5, -9), add_node(9, 1)});
  EXPECT_THAT(check_mesh(), HasSubstr("the element overlaps"));
}

TEST_P(Conformity, ThirdElementOfAnEdgeIsRefused) {
  add_square(0, 0, 2, 2);
  add_element({2, 5, add_node(1.5, 0.5)});
  EXPECT_THAT(check_mesh(), HasSubstr("with which it shares an edge"));
}

TEST_P(Conformity, LandBoundariesAndWeirsMayCoincide) {
  add_square(0, 0, 1, 1);
  add_square(1, 0, 1, 1);
  for (const char* section : {"2\n4\n2 0\n2\n4\n2 20\n7\n5\n", "2\n8\n4 1\n4\n3\n1\n2\n4 21\n5\n6\n8\n7\n",
                              "1\n4\n2 24\n2 5 1 1 1\n4 7 1 1 1\n", "1\n4\n2 64\n2 5 1 1 1\n4 7 1 1 1\n",
                              "1\n4\n2 25\n2 5 1 1 1 1 1 1\n4 7 1 1 1 1 1 1\n"})
    EXPECT_EQ(check_mesh(section), "") << section;
  EXPECT_THAT(check_mesh("2\n8\n4 0\n4\n3\n1\n2\n4 0\n5\n6\n8\n7\n"), HasSubstr("merge duplicate nodes"));
}

TEST_P(Conformity, ThinBarrierAndContactAtACornerAreAccepted) {
  add_square(0, 0, 2, 2);
  add_square(2.004, 0, 2, 3);
  add_square(-1, -1, 1, 1);
  EXPECT_EQ(check_mesh(), "");
}

}  // namespace
}  // namespace coastal::mesh
