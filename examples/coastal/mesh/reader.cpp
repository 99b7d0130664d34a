#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "common/record_reader.hpp"
#include "mesh/boundary_types.hpp"
#include "mesh/source_mesh.hpp"

namespace coastal::mesh {
namespace {

constexpr double maximum_absolute_depth = 20'000;
constexpr double maximum_absolute_coordinate = 1e9;
constexpr double maximum_weir_coefficient = 10;

class MeshParser {
 public:
  MeshParser(std::istream& input, const std::string& name) : reader_(input, name) {
    mesh_.name = name;
    mesh_.is_from_file = true;
  }

  SourceMesh parse_sections() && {
    if (!reader_.read_line()) reader_.throw_error("the file is empty");
    reader_.require_record("the element and node counts");
    const std::size_t element_count = read_count("element count", 1);
    const std::size_t node_count = read_count("node count", 3);
    for (std::size_t index = 0; index < node_count; ++index) parse_node(node_count);
    for (std::size_t index = 0; index < element_count; ++index) parse_element(element_count);
    parse_boundary_section("open", &MeshParser::parse_open_segment);
    parse_boundary_section("land", &MeshParser::parse_land_segment);
    reject_further_segment();
    return std::move(mesh_);
  }

 private:
  /// Nothing is allocated from a count, so a false one costs no more than the size of the file.
  std::size_t read_count(std::string_view description, std::int64_t minimum) {
    const std::int64_t count = reader_.read_integer(description);
    if (count < minimum || count > static_cast<std::int64_t>(maximum_triangle_count)) {
      reader_.throw_error(
          fmt::format("{} {} is outside the range {} to {}", description, count, minimum, maximum_triangle_count));
    }
    return static_cast<std::size_t>(count);
  }

  double read_bounded_real(std::string_view description, double limit) {
    const double value = reader_.read_real(description);
    if (std::abs(value) > limit) {
      reader_.throw_error(fmt::format("{0} {1} is outside the range -{2} to {2}", description, value, limit));
    }
    return value;
  }

  std::uint32_t read_node_reference() {
    const std::int64_t id = reader_.read_integer("node id");
    if (id >= 1 && id <= consecutive_id_count_) return static_cast<std::uint32_t>(id - 1);
    const auto found = node_indices_.find(id);
    if (found == node_indices_.end()) reader_.throw_error(fmt::format("node id {} is not defined", id));
    return found->second;
  }

  void require_row(std::string_view description, std::size_t index, std::size_t count) {
    if (reader_.find_record()) return;
    reader_.throw_error(fmt::format("unexpected end of file: expected {} {} of {}", description, index + 1, count));
  }

  void parse_node(std::size_t node_count) {
    require_row("node", mesh_.nodes.size(), node_count);
    const std::int64_t id = reader_.read_integer("node id");
    if (node_indices_.empty() && id == consecutive_id_count_ + 1) {
      ++consecutive_id_count_;
    } else if ((id >= 1 && id <= consecutive_id_count_) || !node_indices_.emplace(id, mesh_.nodes.size()).second) {
      reader_.throw_error(fmt::format("duplicate node id {} in node {} of {}", id, mesh_.nodes.size() + 1, node_count));
    }
    SourceNode& node = mesh_.nodes.emplace_back();
    node.location.x = read_bounded_real("x coordinate", maximum_absolute_coordinate);
    node.location.y = read_bounded_real("y coordinate", maximum_absolute_coordinate);
    node.depth = read_bounded_real("depth", maximum_absolute_depth);
    if (node.depth == -999 || node.depth == -999.9 || std::trunc(node.depth) == -9999)
      reader_.throw_error(fmt::format("depth {} is a fill value", node.depth));
    reader_.reject_decimal_commas();
  }

  void parse_element(std::size_t element_count) {
    require_row("element", mesh_.elements.size(), element_count);
    reader_.read_integer("element id");
    const std::int64_t node_count = reader_.read_integer("element vertex count");
    if (node_count != 3 && node_count != 4) {
      reader_.throw_error(fmt::format("element vertex count {} is not 3 or 4", node_count));
    }
    SourceElement& element = mesh_.elements.emplace_back();
    element.node_count = static_cast<std::uint32_t>(node_count);
    element.line_number = reader_.get_line_number();
    for (std::uint32_t corner = 0; corner < element.node_count; ++corner) {
      element.nodes[corner] = read_node_reference();
      if (std::count(element.nodes.begin(), element.nodes.begin() + corner, element.nodes[corner]) != 0) {
        reader_.throw_error(fmt::format("element vertex {} repeats an earlier node", corner + 1));
      }
    }
  }

  /// The node total is not verified: tools disagree on whether weir pairs and closing island nodes count.
  void parse_boundary_section(std::string_view kind, void (MeshParser::*parse_segment)(std::size_t)) {
    if (!reader_.find_record()) return;
    const std::size_t segment_count = read_count(fmt::format("{} segment count", kind), 0);
    reject_other_record(kind);
    if (reader_.find_record()) read_count(fmt::format("{} node total", kind), 0);
    for (std::size_t index = 0; index < segment_count; ++index) {
      require_row(fmt::format("{} segment", kind), index, segment_count);
      (this->*parse_segment)(read_count("segment node count", 0));
    }
  }

  /// Follows the segment count of the section `kind`.
  void reject_other_record(std::string_view kind) {
    int number_count = 0;
    for (; number_count < 4 && reader_.has_number(); ++number_count) reader_.read_real("value");
    if (number_count == 4) {
      reader_.throw_error(fmt::format(
          "expected a boundary segment count, found an element; element count {} is too low", mesh_.elements.size()));
    }
    if (number_count > 0 && kind == "land")
      reader_.throw_error("expected the land segment count, found a segment; the open segment count is too low");
  }

  /// A single count may follow: it starts the generic boundaries of SMS, which have no boundary condition.
  void reject_further_segment() {
    if (!reader_.find_record() || !reader_.has_number()) return;
    reader_.read_real("value");
    if (reader_.has_number())
      reader_.throw_error(
          "found a row after the last land segment; the land segment count or its node count is too low");
  }

  void read_segment_node(SourceSegment& segment, std::string_view description, std::size_t node_count) {
    require_row(description, segment.nodes.size(), node_count);
    segment.nodes.push_back(read_node_reference());
    segment.line_numbers.push_back(reader_.get_line_number());
  }

  /// Some tools fill every row with zeros up to the length of a weir's.
  void reject_further_values(std::string_view description) {
    while (reader_.has_number()) {
      if (const double value = reader_.read_real("value"); value != 0)
        reader_.throw_error(fmt::format("the value {} is one more than the row of {} has", value, description));
    }
  }

  void parse_open_segment(std::size_t node_count) {
    if (const std::int64_t number = reader_.has_number() ? reader_.read_integer("open segment type") : 0; number > 0)
      reader_.throw_error(
          fmt::format("open boundary type {} is unknown; the only one is 0, a specified elevation", number));
    SourceSegment& segment = mesh_.open_segments.emplace_back();
    for (std::size_t index = 0; index < node_count; ++index) {
      read_segment_node(segment, "open boundary node", node_count);
      reject_further_values("an open boundary");
    }
  }

  void parse_land_segment(std::size_t node_count) {
    const std::int64_t number = reader_.has_number() ? reader_.read_integer("land segment type") : 0;
    const std::optional<BoundaryType> type = find_boundary_type(number);
    const std::string description = fmt::format("boundary type {}", number);
    if (!type) reader_.throw_error(description + " is unknown");
    mesh_.has_adcirc_types |= number > 1;
    if (type->is_no_slip)
      mesh_.add_warning(
          reader_.get_line_number(),
          description + " has no slip, but this model has no lateral viscosity, so the flow slips along it");
    if (type->unsupported_name != nullptr && mesh_.unsupported_segment_error.empty()) {
      mesh_.unsupported_segment_error =
          InputError(mesh_.name, reader_.get_line_number(),
                     fmt::format("{} is {}, which this model does not simulate", description, type->unsupported_name))
              .what();
    }
    SourceStructureSegment segment;
    for (std::size_t index = 0; index < node_count; ++index) {
      read_segment_node(segment, "land boundary node", node_count);
      if (type->has_node_pairs && (type->kind || reader_.has_number()))
        segment.partner_nodes.push_back(read_node_reference());
      if (type->kind) segment.structures.push_back(parse_structure(*type->kind));
      if (type->unsupported_name == nullptr) reject_further_values(description);
    }
    add_land_edges(segment.nodes, type->is_island);
    add_land_edges(segment.partner_nodes, false);
    if (type->kind) {
      mesh_.structure_segments.push_back(std::move(segment));
    } else if (type->unsupported_name == nullptr) {
      mesh_.wall_segments.push_back(std::move(segment));
    }
  }

  void add_land_edges(const std::vector<std::uint32_t>& nodes, bool is_closed) {
    for (std::size_t index = is_closed ? 0 : 1; index < nodes.size(); ++index)
      mesh_.land_edges.emplace_back(std::minmax(nodes[(index == 0 ? nodes.size() : index) - 1], nodes[index]));
  }

  Structure parse_structure(StructureKind kind) {
    const auto read_coefficient = [this] {
      const double value = read_bounded_real("weir coefficient", maximum_weir_coefficient);
      if (value < 0) reader_.throw_error(fmt::format("weir coefficient {} is negative", value));
      return static_cast<float>(value);
    };
    Structure structure{kind};
    if (kind == StructureKind::river) return structure;
    structure.crest = static_cast<float>(read_bounded_real("weir height", maximum_absolute_depth));
    if (structure.has_partner()) structure.subcritical_coefficient = read_coefficient();
    structure.supercritical_coefficient = read_coefficient();
    return structure;
  }

  RecordReader reader_;
  SourceMesh mesh_;
  std::int64_t consecutive_id_count_ = 0;  ///< The first nodes, whose ids are 1, 2, ..., as most files have them.
  absl::flat_hash_map<std::int64_t, std::uint32_t> node_indices_;  ///< The other nodes, by id.
};

}  // namespace

void SourceMesh::add_warning(std::size_t line_number, const std::string& cause) {
  if (std::ranges::none_of(warnings, [&](const std::string& warning) { return warning.ends_with(cause); }))
    warnings.emplace_back(InputError(name, line_number, cause).what());
}

SourceMesh parse_mesh(std::string_view text, const std::string& name) {
  std::istringstream input{std::string(text)};
  return MeshParser(input, name).parse_sections();
}

SourceMesh read_mesh(const std::string& path) {
  std::ifstream file = open_file(path);
  return MeshParser(file, path).parse_sections();
}

}  // namespace coastal::mesh
