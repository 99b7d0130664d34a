#include <algorithm>
#include <random>
#include <regex>

#include "coastal/fixtures.hpp"
#include "mesh/mesh_plan.hpp"
#include "mesh/triangles.hpp"
#include "support/reprise_run.hpp"

namespace coastal::mesh {
namespace {

const std::string header = "two squares\n4 6\n";
const std::string node_rows = "1 0 0 5\n2 1000 0 6\n3 2000 0 7.5\n4 0 1000 2\n5 1000 1000 -1\n6 2000 1000 3\n";
const std::string element_rows = "1 3 1 2 5\n2 3 1 5 4\n3 3 2 3 6\n4 3 2 6 5\n";
const std::string open_rows = "1\n3\n3\n1\n2\n3\n";
const std::string land_rows = "1\n5\n5 0\n3\n6\n5\n4\n1\n";
const std::string clean_text = header + node_rows + element_rows + open_rows + land_rows;

std::string replace_pattern(const std::string& pattern, const std::string& replacement) {
  return std::regex_replace(clean_text, std::regex(pattern), replacement);
}

/// For each triangle, in a canonical order: centroid, depth, signed area, and counts of open sides and walls.
std::vector<std::array<double, 6>> describe_triangles(const std::string& text) {
  const SourceMesh source = parse_mesh(text, "mesh.14");
  const Surface surface(source);
  std::vector<std::array<double, 6>> descriptions;
  const TriangleMesh mesh = connect_triangles(source, surface);
  for (std::uint32_t index = 0; index < mesh.get_triangle_count(); ++index) {
    const Corners corners = mesh.get_corners(mesh.corners[index]);
    const Vertex sum = interpolate_vertex(corners, 1, 1, 1);
    const auto count_sides = [&](std::uint32_t kind) {
      return static_cast<double>(
          std::ranges::count(mesh.neighbors[index], kind, [](Neighbor neighbor) { return neighbor.triangle; }));
    };
    descriptions.push_back({sum.x / 3, sum.y / 3, sum.depth / 3, surface.compute_area(corners),
                            count_sides(Neighbor::open_boundary), count_sides(Neighbor::wall)});
  }
  std::ranges::sort(descriptions);
  return descriptions;
}

TEST(MeshReader, ReadsGeometryAndBoundaries) {
  const std::vector<std::array<double, 6>> expected{{1000.0 / 3, 2000.0 / 3, 2, 5e5, 0, 2},
                                                    {2000.0 / 3, 1000.0 / 3, 10.0 / 3, 5e5, 1, 0},
                                                    {4000.0 / 3, 2000.0 / 3, 8.0 / 3, 5e5, 0, 1},
                                                    {5000.0 / 3, 1000.0 / 3, 5.5, 5e5, 1, 1}};
  EXPECT_EQ(describe_triangles(clean_text), expected);
}

TEST(MeshReader, EquivalentFormsGiveTheSameMesh) {
  const std::string without_land = header + node_rows + element_rows + open_rows;
  const std::map<std::string, std::string> forms{
      {"byte order mark", "\xEF\xBB\xBF" + clean_text},
      {"CRLF", replace_pattern("\n", "\r\n")},
      {"CR", replace_pattern("\n", "\r")},
      {"no final newline", clean_text.substr(0, clean_text.size() - 1)},
      {"blank lines", replace_pattern("\n", "\n \n")},
      {"blank title", replace_pattern("two squares", "")},
      {"tabs", replace_pattern(" ", "\t")},
      {"commas", replace_pattern(" ", ",")},
      {"commas and blanks", replace_pattern(" ", " , ")},
      {"trailing comments", replace_pattern("\n", "! 1 2\n")},
      {"trailing text", replace_pattern("\n", " = Number of nodes for boundary 1\n")},
      {"comment lines", replace_pattern("\n", "\n# 7 8\n")},
      {"D exponents", replace_pattern("1000", "1.D+03")},
      {"exponents without a letter", replace_pattern("1000", "+.1+004")},
      {"ids with gaps, out of order",
       header + "90 2000 1000 3\n7 0 0 5\n20 1000 0 6\n3 2000 0 7.5\n0 0 1000 2\n55 1000 1000 -1\n" +
           "9 3 7 20 55\n2 3 7 55 0\n30 3 20 3 90\n4 3 20 90 55\n1\n3\n3\n7\n20\n3\n"},
      {"clockwise elements", replace_pattern("1 3 1 2 5", "1 3 5 2 1")},
      {"reversed open boundary", header + node_rows + element_rows + "1\n3\n3 0\n3\n2\n1\n"},
      {"quadrilaterals", "title\n2 6\n" + node_rows + "1 4 1 2 5 4\n2 4 2 5 6 3\n" + open_rows},
      {"no land section", without_land},
      {"land section without types", without_land + "1\n2\n2\n3\n6\n"},
      {"weirs", without_land + "2\n6\n2 3\n3 2 1\n6 2 1\n2 25\n4 5 1 1 1 1 1 1\n1 2 1 1 1 1 1 1\n"},
      {"rows filled with zeros", without_land + "1\n2\n2 20\n3 0 0.0\n6 0 0.0\n"},
      {"generic boundaries", clean_text + "1 = Number of generic boundaries\n2\n2\n1\n2\n"}};
  for (const auto& [name, text] : forms) EXPECT_EQ(describe_triangles(text), describe_triangles(clean_text)) << name;
}

TEST(MeshReader, MeshWithoutBoundarySectionsIsClosed) {
  const auto descriptions = describe_triangles(header + node_rows + element_rows);
  ASSERT_EQ(descriptions.size(), 4U);
  for (const auto& description : descriptions) EXPECT_EQ(description[4], 0);
}

TEST(MeshReader, NamesTheTypeOfAnUnsupportedSegment) {
  for (const int type : {-1, 1, 10, 20, 21, 2, 22, 122})
    EXPECT_EQ(parse_mesh(replace_pattern("5 0\n", fmt::format("5 {}\n", type)), "mesh.14").unsupported_segment_error,
              "");
  for (const int type : {5, 25, 30, 32, 40, 41, 52, 94, 152}) {
    const SourceMesh source = parse_mesh(replace_pattern("5 0\n3\n", fmt::format("5 {}\n3 1\n", type)), "mesh.14");
    EXPECT_THAT(source.unsupported_segment_error,
                ::testing::HasSubstr(fmt::format("line 21: boundary type {} is a", type)));
    EXPECT_TRUE(source.structure_segments.empty());
  }
}

TEST(MeshReader, ReadsAVerticalWall) {
  const std::string text = header + node_rows + element_rows + "0\n0\n1\n4\n2 64\n1 3 -2 0.5 0.75\n4 6 -2 0.5 0.75\n";
  EXPECT_THAT(parse_mesh(text, "mesh.14").structure_segments.at(0).structures.at(1),
              ::testing::FieldsAre(StructureKind::vertical_wall, 0, 0, -2, 0.5, 0.75));
}

TEST(MeshReader, OpenBoundaryIsNotClosedAcrossALandBoundary) {
  const auto count_open_sides = [](const std::string& land_section) {
    double count = 0;
    const std::string text = header + node_rows + element_rows + "1\n6\n6\n1\n2\n3\n6\n5\n4\n" + land_section;
    for (const auto& triangle : describe_triangles(text)) count += triangle[4];
    return count;
  };
  EXPECT_EQ(count_open_sides(""), 6);
  EXPECT_EQ(count_open_sides("1\n2\n2 0\n4\n1\n"), 5);
  EXPECT_EQ(count_open_sides("1\n2\n2 22\n4\n1\n"), 5);
}

TEST(MeshReader, SplitsConcaveQuadrilateralAlongItsInnerDiagonal) {
  const auto triangles = describe_triangles("dart\n1 4\n1 0 0 1\n2 100 900 1\n3 200 0 1\n4 100 2000 1\n1 4 1 2 3 4\n");
  ASSERT_EQ(triangles.size(), 2U);
  EXPECT_EQ(triangles[0][3] + triangles[1][3], 200 * (2000 - 900) / 2);
}

TEST(MeshReader, MalformedFileGivesLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "line 1: the file is empty"},
      {std::string("t\0i\0t\0", 6), "line 1: the file is binary or UTF-16"},
      {"title\n", "line 2: unexpected end of file: expected the element and node counts"},
      {replace_pattern("4 6", "4"), "line 2: missing node count"},
      {replace_pattern("4 6", "-4 6"), "line 2: element count -4 is outside the range"},
      {replace_pattern("4 6", "4 99999999999"), "line 2: node count 99999999999 is outside the range"},
      {replace_pattern("4 6", "4 99999999999999999999"), "line 2: node count \"99999999999999999999\" is not a"},
      {"title\n200000000 200000000\n" + node_rows, "line 9: unexpected end of file: expected node 7 of 200000000"},
      {replace_pattern("4 6", "4 7"), "line 9: duplicate node id 1 in node 7 of 7"},
      {replace_pattern("4 6", "3 6"), "line 12: expected a boundary segment count, found an element"},
      {replace_pattern("7.5", "deep"), "line 5: depth \"deep\" is not a finite number"},
      {replace_pattern("7.5", "NaN"), "line 5: depth \"NaN\" is not a finite number"},
      {replace_pattern("7.5", "-99999"), "line 5: depth -99999 is outside the range"},
      {replace_pattern("7.5", "-9999.0"), "line 5: depth -9999 is a fill value"},
      {replace_pattern("7.5", "-999"), "line 5: depth -999 is a fill value"},
      {replace_pattern("7.5", "7,5"), "line 5: a comma between digits is ambiguous"},
      {replace_pattern(" 7.5", ""), "line 5: missing depth"},
      {replace_pattern("3 3 2 3 6", "3 5 2 3 6"), "line 11: element vertex count 5 is not 3 or 4"},
      {replace_pattern("3 3 2 3 6", "3 3 2 3 9"), "line 11: node id 9 is not defined"},
      {replace_pattern("3 3 2 3 6", "3 3 2 3 2"), "line 11: element vertex 3 repeats an earlier node"},
      {replace_pattern("3 3 2 3 6", "3 3 1 2 3"), "line 11: the element has zero area"},
      {replace_pattern("3 3 2 3 6", "3 3 2 5 1"), "line 11: the element overlaps the element on line 9"},
      {replace_pattern("3 3 2 3 6\n4 3 2 6 5", "3 3 2 5 1\n4 3 1 2 3"), "line 11: the element overlaps"},
      {replace_pattern("4 0 1000 2\n5", "9 0 1000 2\n2"), "line 7: duplicate node id 2"},
      {replace_pattern("3 3 2 3 6", "3 4 2 3 5 6"), "line 11: the quadrilateral is self-intersecting"},
      {header + node_rows + element_rows + "1\n3\n3\n1\n2\n5\n", "line 18: no boundary edge joins"},
      {header + node_rows + element_rows + "1\n3\n3\n1\n", "line 17: unexpected end of file: expected open boundary"},
      {replace_pattern("5 0\n", "5 24\n"), "line 22: missing node id"},
      {replace_pattern("5 0\n", "5 42\n"), "line 21: boundary type 42 is unknown"},
      {replace_pattern("3\n3\n1\n", "3\n3 22\n1\n"), "line 15: open boundary type 22 is unknown"},
      {replace_pattern("5 0\n3\n", "5 0\n3 1.5 1\n"),
       "line 22: the value 1.5 is one more than the row of boundary type 0"},
      {clean_text + "2 22\n3\n6\n", "line 27: found a row after the last land segment"},
      {header + node_rows + element_rows + "0\n0\n2 0\n1\n2\n", "line 15: expected the land segment count"},
      {header + node_rows + element_rows + "0\n0\n1\n1\n1 22\n1\n", "line 18: the segment has no edge"},
      {header + node_rows + element_rows + "0\n0\n1\n2\n2 22\n2\n5\n",
       "line 19: no boundary edge joins this river or weir node to the previous one: their edge is interior"},
      {header + node_rows + element_rows + open_rows + "1\n2\n2 22\n1\n2\n",
       "line 23: the edge from the previous node is also part of an open boundary"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { describe_triangles(test_case.first); }, throws_input_error("mesh.14: " + test_case.second));
  }
}

TEST(MeshReader, MutatedFileIsAcceptedOrRefusedWithALineNumber) {
  const std::string alphabet = "0123456789 \n,-.eD!";
  std::mt19937 random(1);
  int refusal_count = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    std::string text = clean_text;
    for (int edit = 0; edit <= trial % 3; ++edit) text[random() % text.size()] = alphabet[random() % alphabet.size()];
    try {
      EXPECT_FALSE(describe_triangles(text).empty());
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), ::testing::StartsWith("mesh.14: line "));
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 1000);
}

TEST(MeshReader, LinesMayCrossChunkBoundaries) {
  const std::string text = replace_pattern("\n", "\r\n");
  const std::string malformed_text = text.substr(0, text.rfind("1\r\n")) + "9\r\n";
  const auto expected = describe_triangles(clean_text);
  for (std::size_t size = 0; size <= text.size(); ++size) {
    const std::string title((std::size_t{1} << 16) - size, 't');
    ASSERT_EQ(describe_triangles(title + text), expected) << size;
    ASSERT_THAT([&] { parse_mesh(title + malformed_text, "mesh.14"); }, throws_input_error("line 26: node id 9"));
  }
  EXPECT_EQ(describe_triangles(std::string(1'000'000, 't') + text), expected);
}

TEST(MeshReader, FileThatChangesAfterItIsHashedIsRefused) {
  const reprise::testing::TemporaryDirectory directory;
  reprise::testing::write_file(directory / "mesh.14", clean_text);
  const MeshInput input = open_mesh_file(directory / "mesh.14", {});
  EXPECT_EQ(input.load().elements.size(), 4U);
  reprise::testing::write_file(directory / "mesh.14", replace_pattern("7.5", "7.6"));
  EXPECT_THAT(input.load, throws_input_error("mesh.14: the file changed while it was being read"));
}

TEST(MeshReader, UnreadablePathIsNamed) {
  EXPECT_THAT([] { read_mesh("absent.14"); }, throws_input_error("absent.14: No such file"));
  EXPECT_THAT([] { read_mesh("."); }, throws_input_error("is a directory"));
}

TEST(MeshReader, ReadsAGeographicMesh) {
  const SourceMesh source = parse_mesh(format_inlet_mesh(), "inlet.14");
  const Summary summary = MeshPlan(source, {}).get_summary();
  EXPECT_EQ(summary.node_count, 61U * 49);
  EXPECT_EQ(summary.triangle_count, 5760U);
  EXPECT_EQ(summary.maximum_depth, 54);
  EXPECT_TRUE(Surface(source).is_geographic());
}

}  // namespace
}  // namespace coastal::mesh
