#include "simulation/cluster/workload.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <deque>
#include <utility>

#include "execution/invocation.hpp"
#include "stream/node_context.hpp"

namespace reprise::simulation {
namespace {

using Word = std::uint64_t;

Simulation* current_simulation = nullptr;
std::map<const Platform*, int> program_slowdowns;

/// Other nodes run on this thread while `operation` blocks, and they must not appear to be inside the calling task.
void call_platform(const std::function<void(Platform&)>& operation) {
  const ActiveTask task = std::exchange(active_task, {});
  operation(current_simulation->get_current_platform());
  active_task = task;
}

Word mix_words(Word first, Word second) {
  const Word product = (first ^ (first >> 29) ^ second) * 0x9e3779b97f4a7c15;
  return product + (product >> 31) + 1;
}

Word hash_words(Read<Word> words) {
  Word hash = 0;
  for (const Word word : words) hash = mix_words(hash, word);
  return hash;
}

void fill_words(Write<Word> output, Word value) {
  for (Word& word : output) word = value = mix_words(value, 0);
}

Word advance_tile(Write<Word> output, Read<Word> tile, Read<Word> halo, Read<Word> forcing, Read<Word> depth,
                  Word timestep, std::int64_t nanoseconds) {
  call_platform([&](Platform& platform) {
    platform.get_clock().sleep_for(Duration(nanoseconds) * program_slowdowns.at(&platform));
  });
  const Word boundary = mix_words(mix_words(hash_words(halo), hash_words(forcing)), timestep);
  for (std::size_t index = 0; index < tile.size(); ++index)
    output[index] = mix_words(tile[index] + depth[index], boundary);
  return output[0];
}

void scatter_flux(Read<Word> tile, Sum<double> neighbours) {
  for (std::size_t index = 0; index < neighbours.size(); ++index) {
    neighbours.accumulate(index, 1.0 / static_cast<double>(1 + tile[index] % 1000));
  }
}

void copy_hash(Write<Word> output, Read<Word> input) { fill_words(output, hash_words(input)); }

Word relax_tile(ReadWrite<Word> tile, Read<Word> correction) {
  return tile[0] = mix_words(tile[0], hash_words(correction));
}

void write_snapshot(Read<Word> words, OutputFile file) {
  call_platform([&](Platform& platform) {
    platform.get_disk()
        .open_file(file.staging_path, OpenMode::replace)
        ->write(0, fmt::format("{:x}\n", fmt::join(words, " ")));
  });
}

class Model {
 public:
  Model(Runtime& runtime, const Workload& workload)
      : runtime_(runtime),
        workload_(workload),
        tiles_(runtime.create_partition(workload.tile_count * workload.tile_size, workload.tile_count)),
        forcing_tiles_(runtime.create_partition(4, 1)),
        current_(runtime.create_field<Word>("current", tiles_)),
        next_(runtime.create_field<Word>("next", tiles_)),
        depth_(runtime.create_field<Word>("depth", tiles_)),
        forcing_(runtime.create_field<Word>("forcing", forcing_tiles_)),
        flux_(runtime.create_field<double>("flux", tiles_)) {
    const std::size_t element_count = tiles_.get_element_count();
    for (std::size_t tile = 0; tile < workload.tile_count; ++tile) {
      halos_.push_back(runtime.create_subset(std::array{(tiles_.get_offset(tile) + element_count - 1) % element_count,
                                                        tiles_.get_offset(tile + 1) % element_count}));
      runtime.launch<fill_words>(depth_[tiles_[tile]], Word{tile});
    }
    for (int count = 0; count < 2; ++count) {
      timesteps_.push_back(runtime.reduce(
          Reduction::min, runtime.launch_index<relax_tile>(workload.tile_count, current_[tiles_], depth_[tiles_])));
    }
  }

  void run(const std::function<void(std::string)>& print_line) {
    print_line("model initialized\n");
    for (Word step = 0; step < workload_.step_count; ++step) {
      if (workload_.has_loop_state) runtime_.register_loop_state(step, current_, next_, timesteps_);
      if (step % workload_.forcing_interval == 0) runtime_.launch<fill_words>(forcing_[forcing_tiles_[0]], step);
      advance_state();
      // An extension would print the lines again that follow the last call.
      if (workload_.first_step_count != 0 && step == workload_.first_step_count) return runtime_.finish();
      if (workload_.has_solver_loop && step % 3 == 0) solve_until_convergence();
      if (step % workload_.output_interval == 0) {
        const Subset tile = tiles_[step % workload_.tile_count];
        runtime_.launch<write_snapshot>(current_[tile],
                                        fmt::format("{}/step-{}.txt", workload_.output_directory, step));
        runtime_.launch<write_snapshot>(next_[tile], workload_.output_directory + "/latest.txt");
        if (workload_.has_stores) {
          runtime_.save_fields(fmt::format("{}/{}.zarr", workload_.output_directory, step / 40),
                               {{"current", current_}, {"flux", flux_}});
        }
        print_line(fmt::format("step {}: {:x}\n", step, runtime_.read(current_[tile])[0]));
      }
      if (workload_.checkpoint_interval != 0 && step % workload_.checkpoint_interval == 1) {
        const Future<std::uint64_t> task_count = workload_.has_named_checkpoints
                                                     ? runtime_.request_checkpoint(fmt::format("step-{}", step))
                                                     : runtime_.request_checkpoint();
        print_line(fmt::format("saved {} tasks\n", runtime_.wait(task_count)));
      }
    }
    print_line(fmt::format("checksum {:016x}\n", runtime_.compute_checksum()));
    runtime_.finish();
  }

 private:
  void advance_state() {
    std::vector<Future<Word>> estimates;
    for (std::size_t tile = 0; tile < workload_.tile_count; ++tile) {
      estimates.push_back(runtime_.launch<advance_tile>(
          next_[tiles_[tile]], current_[tiles_[tile]], current_[halos_[tile]], forcing_[forcing_tiles_[0]],
          depth_[tiles_[tile]], timesteps_.front(), workload_.task_time.count()));
      runtime_.launch<scatter_flux>(next_[tiles_[tile]], flux_[halos_[tile]]);
    }
    std::swap(current_, next_);
    timesteps_.pop_front();
    timesteps_.push_back(runtime_.reduce(Reduction::min, estimates));
  }

  void solve_until_convergence() {
    const auto correction = runtime_.create_field<Word>("correction", tiles_);
    Word residual = 0;
    do {
      for (std::size_t tile = 0; tile < workload_.tile_count; ++tile) {
        runtime_.launch<copy_hash>(correction[tiles_[tile]], current_[halos_[tile]]);
      }
      residual = runtime_.wait(runtime_.reduce(
          Reduction::sum,
          runtime_.launch_index<relax_tile>(workload_.tile_count, current_[tiles_], correction[tiles_])));
    } while (residual % 2 != 0);
    runtime_.destroy(correction);
  }

  Runtime& runtime_;
  const Workload& workload_;
  Partition tiles_;
  Partition forcing_tiles_;
  Field<Word> current_;
  Field<Word> next_;
  Field<Word> depth_;    ///< Constant, so checkpoints share its tiles.
  Field<Word> forcing_;  ///< Rarely written, so remote copies stay valid for several steps.
  Field<double> flux_;
  std::vector<Subset> halos_;
  std::deque<Future<Word>> timesteps_;  ///< Live across every checkpoint.
};

class RecordingOutputService final : public OutputService {
 public:
  RecordingOutputService(Disk& disk, WorkloadResult& result) : disk_(disk), result_(result) {}
  std::string create_staging_path(std::uint64_t /*position*/, const std::string& /*final_path*/) override {
    return "/staging";
  }
  void stage_output(std::uint64_t /*position*/, const std::string& staging_path,
                    const std::string& final_path) override {
    result_.files[final_path] = read_file(disk_, staging_path);
  }
  void stage_directory_part(std::uint64_t /*position*/, const std::string& final_path,
                            const DirectoryPart& part) override {
    for (const DirectoryPart::File& file : part.files) {
      result_.files[Path(final_path) / file.name] = std::string(file.bytes) + std::string(file.padding_bytes, '\0');
    }
  }
  void confirm_outputs(std::uint64_t /*position*/) override {}
  void finish_outputs() override {}

 private:
  Disk& disk_;
  WorkloadResult& result_;
};

}  // namespace

Workload generate_workload(Random& random, std::size_t node_count, Duration duration) {
  Workload workload;
  workload.tile_count = 3 + random.draw_integer(2 * node_count);
  workload.tile_size = std::size_t{2} << random.draw_integer(9);
  workload.step_count = 60 + random.draw_integer(100);
  workload.task_time = duration / workload.step_count / ((workload.tile_count + node_count - 1) / node_count);
  workload.forcing_interval = 2 + random.draw_integer(20);
  workload.output_interval = 3 + random.draw_integer(20);
  workload.checkpoint_interval = random.draw_chance(0.3) ? 10 + random.draw_integer(30) : 0;
  workload.has_loop_state = random.draw_chance(0.3);
  workload.has_solver_loop = random.draw_chance(0.5);
  workload.output_directory = random.draw_chance(0.5) ? "/shared/output" : "/output";
  return workload;
}

void run_workload(Simulation& simulation, const Workload& workload, int slowdown, Runtime& runtime,
                  const std::function<void(std::string)>& print_line) {
  current_simulation = &simulation;
  program_slowdowns[&simulation.get_current_platform()] = slowdown;
  Model(runtime, workload).run(print_line);
}

WorkloadResult compute_sequential_result(const Workload& workload) {
  WorkloadResult result;
  Simulation simulation(0);
  const Process& process = simulation.add_machine("oracle").start_process([&](Process& platform) {
    NodeContext context;
    context.options.is_sequential = true;
    context.clock = &platform.get_clock();
    context.outputs = std::make_shared<RecordingOutputService>(platform.get_disk(), result);
    Runtime runtime(std::move(context));
    run_workload(simulation, workload, 1, runtime, [&](std::string line) { result.lines.push_back(std::move(line)); });
  });
  simulation.run_until([&] { return !process.is_running(); }, no_timeout);
  return result;
}

}  // namespace reprise::simulation
