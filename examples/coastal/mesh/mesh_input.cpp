#include "mesh/mesh_input.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <optional>
#include <sstream>
#include <utility>

#include "common/record_reader.hpp"
#include "mesh/digest.hpp"

namespace coastal::mesh {
namespace {

constexpr std::size_t chunk_size = std::size_t{1} << 18;
constexpr std::size_t maximum_small_size = std::size_t{16} << 20;

std::uint64_t hash_stream(std::istream&& input) {
  std::uint64_t digest = 0;
  std::vector<char> chunk(chunk_size);
  while (input.read(chunk.data(), chunk_size).gcount() > 0) {
    digest = extend_digest(digest, std::span(chunk).first(input.gcount()));
  }
  return digest;
}

/// SCHISM lists rivers as open segments, and distinguishes them from the sea in another file.
void assign_open_boundaries(SourceMesh& source, const std::vector<OpenBoundary>& kinds) {
  const std::size_t segment_count = source.open_segments.size();
  if (kinds.empty() && segment_count > 1 && !source.has_adcirc_types) {
    throw InputError(fmt::format(
        "{}: any of the {} open boundaries may be a river, which SCHISM also lists as open; say what each is, as in "
        "--open-boundaries tide,river",
        source.name, segment_count));
  }
  if (kinds.empty() && segment_count > 1) {
    source.warnings.push_back(
        fmt::format("{}: all {} open boundaries get the tide; if one is a river, say so with --open-boundaries",
                    source.name, segment_count));
  }
  if (kinds.empty()) return;
  if (kinds.size() != segment_count) {
    throw InputError(fmt::format("{}: the mesh has {} open boundaries, but --open-boundaries names {}", source.name,
                                 segment_count, kinds.size()));
  }
  std::vector<SourceSegment> segments = std::exchange(source.open_segments, {});
  std::vector<SourceStructureSegment> rivers;
  for (std::size_t index = 0; index < segment_count; ++index) {
    if (kinds[index] == OpenBoundary::tide) {
      source.open_segments.push_back(std::move(segments[index]));
    } else {
      rivers.push_back({segments[index], {}, std::vector<Structure>(segments[index].nodes.size())});
    }
  }
  source.structure_segments.insert(source.structure_segments.begin(), rivers.begin(), rivers.end());
}

}  // namespace

MeshInput open_mesh_file(const std::string& path, const FileOptions& options) {
  std::optional<std::string> piped_text;
  if (!std::filesystem::is_regular_file(path)) piped_text = read_text_file(path);
  const std::uint64_t file_digest =
      piped_text ? hash_stream(std::istringstream(*piped_text)) : hash_stream(open_file(path));
  const bool is_small = (piped_text ? piped_text->size() : std::filesystem::file_size(path)) <= maximum_small_size;
  auto load = [=, piped_text = std::move(piped_text)] {
    SourceMesh source = piped_text ? parse_mesh(*piped_text, path) : read_mesh(path);
    if (!piped_text && hash_stream(open_file(path)) != file_digest) {
      throw InputError(fmt::format("{}: the file changed while it was being read", path));
    }
    if (!source.unsupported_segment_error.empty() && !options.should_close_flux_boundaries) {
      throw InputError(source.unsupported_segment_error +
                       "; --close-flux-boundaries makes walls of it and of all rivers and weirs");
    }
    assign_open_boundaries(source, options.open_boundaries);
    if (options.should_close_flux_boundaries) source.structure_segments.clear();
    source.coordinates = options.coordinates;
    return source;
  };
  std::vector settings{static_cast<int>(options.coordinates), static_cast<int>(options.should_close_flux_boundaries)};
  for (int index = 0; index < std::ssize(options.open_boundaries); ++index) {
    if (options.open_boundaries[index] == OpenBoundary::river) settings.push_back(index);
  }
  return {path, extend_digest(file_digest, settings), std::move(load), is_small};
}

MeshInput create_mesh_input(SourceMesh source) {
  std::uint64_t digest = extend_digest(0, std::array{source.coordinates});
  digest = extend_digest(extend_digest(digest, source.nodes), source.elements);
  for (const SourceSegment& segment : source.open_segments) digest = extend_digest(digest, segment.nodes);
  for (const SourceSegment& segment : source.wall_segments) digest = extend_digest(digest, segment.nodes);
  for (const SourceStructureSegment& segment : source.structure_segments) {
    digest =
        extend_digest(extend_digest(extend_digest(digest, segment.nodes), segment.partner_nodes), segment.structures);
  }
  return {source.name, digest, [source = std::move(source)] { return source; }};
}

}  // namespace coastal::mesh
