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

}  // namespace

MeshInput open_mesh_file(const std::string& path, Coordinates coordinates, bool should_close_flux_boundaries) {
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
    if (source.unsupported_segment_count > 0 && !should_close_flux_boundaries) {
      throw InputError(fmt::format(
          "{}: {} boundary segments are radiation boundaries or weirs with pipes, which this model does not "
          "simulate; pass --close-flux-boundaries to treat them as walls",
          path, source.unsupported_segment_count));
    }
    if (should_close_flux_boundaries) source.structure_segments.clear();
    source.coordinates = coordinates;
    return source;
  };
  return {path,
          extend_digest(file_digest,
                        std::array{static_cast<int>(coordinates), static_cast<int>(should_close_flux_boundaries)}),
          std::move(load), is_small};
}

MeshInput create_mesh_input(SourceMesh source) {
  std::uint64_t digest = extend_digest(0, std::array{source.coordinates});
  digest = extend_digest(extend_digest(digest, source.nodes), source.elements);
  for (const SourceSegment& segment : source.open_segments) digest = extend_digest(digest, segment.nodes);
  for (const SourceStructureSegment& segment : source.structure_segments) {
    digest =
        extend_digest(extend_digest(extend_digest(digest, segment.nodes), segment.partner_nodes), segment.structures);
  }
  return {source.name, digest, [source = std::move(source)] { return source; }};
}

}  // namespace coastal::mesh
