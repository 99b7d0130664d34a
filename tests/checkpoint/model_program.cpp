#include "checkpoint/model_program.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "reprise/error.hpp"

namespace reprise::testing {
namespace {

// The committed format fixture depends on these values.
std::string generate_bytes(std::uint64_t kind, std::uint64_t index, std::uint64_t step, std::size_t size) {
  std::mt19937_64 random((kind << 56) + (index << 32) + step);
  std::string bytes(size, '\0');
  std::uint64_t word = 0;
  for (std::size_t offset = 0; offset < size; ++offset, word >>= 8) {
    if (offset % 8 == 0) word = random();
    bytes[offset] = static_cast<char>(word);
  }
  return bytes;
}

std::string generate_tile(const Workload& workload, TileKey key, std::uint64_t step) {
  if (key.field == 0) return generate_bytes(0, key.tile, 0, workload.constant_tile_bytes);
  const std::uint64_t version = workload.is_one_tile_changed_per_step ? std::uint64_t{step >= key.tile} : step;
  return generate_bytes(1, key.tile, version, key.field == 1 ? workload.changing_tile_bytes : 0);
}

std::string generate_log(const Workload& workload, std::uint64_t step) {
  return generate_bytes(2, 0, step, workload.log_bytes_per_step);
}

std::string format_metadata(std::uint64_t step) { return fmt::format("metadata of step {}", step); }

std::string get_member_name(std::uint32_t tile) { return tile == 0 ? ".zgroup" : fmt::format("array/{}", tile); }

}  // namespace

std::map<Path, std::string> get_expected_store(const Workload& workload, std::uint64_t step) {
  std::map<Path, std::string> files;
  for (std::uint32_t tile = 0; tile < workload.tile_count; ++tile) {
    files[workload.output_directory / "store" / get_member_name(tile)] = generate_bytes(4, tile, step, 100);
  }
  return files;
}

std::map<Path, std::string> get_expected_outputs(const Workload& workload, std::uint64_t step) {
  std::map<Path, std::string> files;
  for (std::uint64_t index = 1; index <= step && workload.output_bytes != 0; ++index) {
    files[workload.output_directory / fmt::format("step-{}", index)] =
        generate_bytes(3, 0, index, workload.output_bytes);
    files[workload.output_directory / "latest"] = fmt::format("last version of step {}", index);
  }
  return files;
}

std::vector<TileKey> ModelProgram::get_own_tiles() const {
  std::vector<TileKey> keys;
  for (std::uint32_t tile = 0; tile < workload_.tile_count; ++tile) {
    if (tile * node_count_ / workload_.tile_count != node_index_) continue;
    for (std::uint32_t field = 0; field < 3; ++field) keys.push_back({field, tile});
  }
  return keys;
}

std::uint64_t ModelProgram::resume_program() {
  const auto point = client_.get_resume_point();
  if (!point) return 0;
  const std::uint64_t step = point->id.task_count;
  EXPECT_EQ(point->id.position, step * positions_per_step);
  EXPECT_EQ(point->metadata, format_metadata(step));
  const std::size_t size = workload_.log_bytes_per_step;
  for (std::uint64_t index = 1; index <= step; ++index) {
    EXPECT_TRUE(client_.read_log((index - 1) * size, size) == generate_log(workload_, index))
        << "log of step " << index;
  }
  EXPECT_THROW(client_.read_log(step * size, 1), std::runtime_error);

  const auto keys = get_own_tiles();
  std::map<TileKey, std::string> tiles;
  client_.load_tiles(keys, [&](TileKey key, std::size_t size) {
    const auto [tile, is_new] = tiles.emplace(key, std::string(size, '\0'));
    EXPECT_TRUE(is_new);
    return std::as_writable_bytes(std::span(tile->second));
  });
  EXPECT_EQ(tiles.size(), keys.size());
  for (const TileKey key : keys) {
    EXPECT_TRUE(tiles.at(key) == generate_tile(workload_, key, step))
        << "tile " << key.tile << " of field " << key.field;
  }
  client_.finish_resume();
  return step;
}

void ModelProgram::run_step(std::uint64_t step) {
  const std::uint64_t position = step * positions_per_step;
  if (workload_.has_store) write_store(position - positions_per_step / 2, step);
  if (workload_.output_bytes != 0) {
    const auto files = get_expected_outputs(workload_, step);
    const Path step_path = workload_.output_directory / fmt::format("step-{}", step);
    const Path latest_path = workload_.output_directory / "latest";
    const auto rank = static_cast<std::uint32_t>((node_index_ + step) % node_count_);
    if (rank == 0) write_output(position - node_count_ - 1, step_path, files.at(step_path));
    write_output(position - 1 - rank, latest_path, rank == 0 ? files.at(latest_path) : "superseded");
  }
  if (node_index_ == 0) client_.append_log(generate_log(workload_, step));
  client_.begin_checkpoint({position, step});
  for (const TileKey key : get_own_tiles()) client_.save_tile(key, generate_tile(workload_, key, step));
  outputs_.confirm_outputs(position);
  client_.finish_checkpoint(node_index_ == 0 ? format_metadata(step) : "");
}

void ModelProgram::write_output(std::uint64_t position, const Path& path, const std::string& content) {
  const std::string staging_path = outputs_.create_staging_path(position, path);
  std::string failure;
  try {
    disk_.open_file(staging_path, OpenMode::replace)->write(0, content);
  } catch (const std::system_error& error) {
    failure = error.what();
  }
  if (failure.empty()) return outputs_.stage_output(position, staging_path, path);
  outputs_.handle_task_failure(position);
  throw Error(failure);
}

void ModelProgram::write_store(std::uint64_t position, std::uint64_t step) {
  const Path path = workload_.output_directory / "store";
  const auto files = get_expected_store(workload_, step);
  for (const TileKey key : get_own_tiles()) {
    const std::string name = get_member_name(key.tile);
    if (key.field == 0)
      outputs_.stage_directory_part(position, path, {workload_.tile_count, {{name, files.at(path / name)}}});
  }
}

}  // namespace reprise::testing
