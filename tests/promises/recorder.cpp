// Issues a seeded stream through the public API, and records every call and every value that it or a task receives.
#include <CLI/CLI.hpp>
#include <bit>
#include <cmath>
#include <cstring>
#include <fstream>
#include <iostream>
#include <thread>

#include "event_log.hpp"
#include "launch_table.hpp"

namespace promises {
namespace {

using Json = nlohmann::json;
using reprise::Privilege;

struct Options {
  std::string record_directory;
  std::string forcing_pattern;
  std::string spin_up_history_path = "history.zarr";
  std::string history_path = "history.zarr";
  std::size_t tile_count = 16;
  std::uint64_t job = 0;
  std::uint64_t first_step = 0;
  std::uint64_t branch = 0;
  std::uint64_t step_count = 1000;
  std::uint64_t statistics_step_count = UINT64_MAX;
  std::uint64_t seed = 1;
  std::uint64_t task_microseconds = 500;
  bool has_loop_state = false;
  bool has_grid = false;
  bool has_large_field = false;
  bool has_history = false;
  bool has_series = false;
  bool has_named_checkpoint = false;
  bool has_output_changes = false;
  bool has_history_renames = false;
  bool has_saved_state = false;
  bool has_last_checkpoint = false;
};

struct TaskEnvironment {
  EventLog log;
  std::chrono::microseconds duration;
};

std::uint64_t mix_word(std::uint64_t digest, std::uint64_t word) {
  const std::uint64_t product = (digest + word + 1) * 0x9e3779b97f4a7c15;
  return product ^ (product >> 29);
}

/// The magnitudes differ by up to 2^63, so a sum depends on its order.
double derive_value(std::uint64_t digest) {
  return std::ldexp(static_cast<double>(digest >> 32) - 2147483648.5, static_cast<int>(digest % 64) - 32);
}

template <class T>
T load_value(std::span<const std::byte> bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof(value));
  return value;
}

std::span<double> get_elements(const reprise::TaskContext& task, std::size_t access) {
  return {static_cast<double*>(task.views[access].data), task.views[access].size};
}

/// Records a digest of all inputs, and derives all outputs from it. The argument is the position of the first point.
template <std::uint64_t Function>
void run_task(const reprise::TaskContext& task) {
  const auto& environment = *static_cast<const TaskEnvironment*>(task.user_data);
  const std::uint64_t position = load_value<std::uint64_t>(task.get_arguments()) + task.point;
  std::uint64_t digest = mix_word(Function, position);
  if (task.get_future_count() != 0) digest = mix_word(digest, load_value<std::uint64_t>(task.get_future_value(0)));
  for (std::size_t access = 0; access < task.views.size(); ++access) {
    const Privilege privilege = task.access_types[access].privilege;
    if (privilege != Privilege::read && privilege != Privilege::read_write) continue;
    for (const double value : get_elements(task, access))
      digest = mix_word(digest, std::bit_cast<std::uint64_t>(value));
  }
  environment.log.append_event({"task", position, digest, get_unix_time()});
  // Uneven durations vary the completion order.
  std::this_thread::sleep_for(environment.duration * (digest % 3));
  if (task.staging_path != nullptr) {
    std::ofstream file(task.staging_path);
    for (int line = 0; line < 1000; ++line) file << position << ' ' << digest << '\n';
    if (!file.flush()) throw std::runtime_error(std::string("cannot write ") + task.staging_path);
  }
  for (std::size_t access = 0; access < task.views.size(); ++access) {
    const Privilege privilege = task.access_types[access].privilege;
    if (privilege == Privilege::read) continue;
    for (double& element : get_elements(task, access)) {
      digest = mix_word(digest, 0);
      // A quarter of the elements keep their value, or the identity of the reduction.
      if ((digest >> 8) % 4 != 0) element = derive_value(digest);
    }
  }
  const double result = derive_value(digest);
  task.set_result(std::as_bytes(std::span(&result, 1)));
}

struct GridArguments {
  std::uint64_t position = 0;  ///< Of the first point.
  std::uint64_t first_costly_point = 0;
  std::uint64_t costly_point_count = 0;
};

/// Records a digest of a padded tile and a plain tile, and derives an interior from it.
void run_grid_task(const reprise::TaskContext& task) {
  const auto& environment = *static_cast<const TaskEnvironment*>(task.user_data);
  const auto arguments = load_value<GridArguments>(task.get_arguments());
  const std::uint64_t position = arguments.position + task.point;
  std::uint64_t digest = mix_word(2, position);
  for (const std::size_t access : {0, 1}) {
    for (const double value : get_elements(task, access))
      digest = mix_word(digest, std::bit_cast<std::uint64_t>(value));
  }
  environment.log.append_event({"task", position, digest, get_unix_time()});
  if (task.point - arguments.first_costly_point < arguments.costly_point_count)
    std::this_thread::sleep_for(10 * environment.duration);
  const reprise::WriteGrid<double> output(get_elements(task, 2).data(), *task.access_types[2].shape);
  for (std::int64_t y = output.get_begin(1); y < output.get_end(1); ++y) {
    for (std::int64_t x = output.get_begin(0); x < output.get_end(0); ++x) {
      digest = mix_word(digest, 0);
      if ((digest >> 8) % 4 != 0) output(x, y) = derive_value(digest);
    }
  }
}

class Recorder {
 public:
  explicit Recorder(const Options& options)
      : options_(options),
        table_(create_launch_table(options.tile_count, options.seed)),
        environment_{EventLog(options.record_directory, options.job),
                     std::chrono::microseconds(options.task_microseconds)} {
    const std::size_t element_count = options.tile_count * tile_size;
    environment_.log.append_event({"program", options.step_count, element_count, describe_launches(table_)});
    environment_.log.append_event({"lineage", options.first_step, options.branch, get_branch_step()});
    tiles_ = runtime_.create_partition(element_count, options.tile_count);
    const reprise::Partition unaligned_tiles = runtime_.create_partition(element_count, options.tile_count - 1);
    for (std::size_t field = 0; field < temporary_field; ++field) {
      fields_.at(field) = runtime_.create_field<double>(std::to_string(field), field == 2 ? unaligned_tiles : tiles_);
    }
    functions_ = {&runtime_.define_task("first", run_task<0>, &environment_, reprise::element_type_of<double>),
                  &runtime_.define_task("second", run_task<1>, &environment_, reprise::element_type_of<double>)};
    for (const LaunchDescription& launch : table_.launches) subsets_.push_back(create_subsets(launch));
    if (options.has_grid) create_grid();
    if (options.has_history) mean_ = runtime_.create_mean("mean", tiles_);
    if (!options.forcing_pattern.empty()) fields_[forcing_field] = runtime_.create_field<double>("wind", tiles_);
    if (!options.has_large_field) return;
    large_tiles_ = runtime_.create_partition(element_count * large_field_stride, options.tile_count);
    fields_[large_field] = runtime_.create_field<double>("large", large_tiles_);
  }

  void run_steps() {
    for (std::uint64_t step = options_.first_step; step < options_.step_count; ++step) {
      if (options_.has_loop_state) runtime_.register_loop_state(step, position_, total_, acknowledgement_);
      update_step_count();
      begin_step(step);
      issue_step(step);
      environment_.log.append_event({"step", step, calls_, values_});
      if (step % 50 == 49 && step < options_.statistics_step_count) {
        const reprise::Statistics statistics = runtime_.collect_statistics();
        environment_.log.append_event({"statistics", statistics.tasks_replayed, statistics.mismatch_count});
      }
    }
    begin_step(options_.step_count);
    issue_final_calls();
    environment_.log.append_event({"step", options_.step_count, calls_, values_});
    runtime_.finish();
    environment_.log.append_event({"finish", get_unix_time()});
  }

 private:
  void begin_step(std::uint64_t step) {
    step_ = step;
    calls_ = values_ = Json::array();
  }

  /// The file may appear although a stop keeps this process from finishing the step.
  void record_file_call(Json call) {
    calls_.push_back(std::move(call));
    if (options_.job != 0) environment_.log.append_event({"partial_step", step_, calls_});
  }

  /// The step of the run's first requested checkpoint. Branches differ after it.
  [[nodiscard]] std::uint64_t get_branch_step() const { return (options_.first_step + 22) / 40 * 40 + 17; }

  /// A driver ends the job with the file `step-count-JOB`, which it writes long before any process reaches that step.
  void update_step_count() {
    // Through the C library, the file would be an input of the run.
    const std::string path = options_.record_directory + "/step-count-" + std::to_string(options_.job);
    const int descriptor = syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return;
    std::array<char, 32> text{};
    const ssize_t size = read(descriptor, text.data(), text.size() - 1);
    close(descriptor);
    if (size <= 0 || std::stoull(text.data()) == options_.step_count) return;
    options_.step_count = std::stoull(text.data());
    environment_.log.append_event({"step_count", options_.step_count});
  }

  std::vector<reprise::Handle> create_subsets(const LaunchDescription& launch) {
    std::vector<reprise::Handle> handles;
    for (const AccessDescription& access : launch.accesses) {
      std::vector<reprise::Subset> subsets;
      for (const Indices& indices : access.subsets) subsets.push_back(runtime_.create_subset(indices));
      handles.push_back(launch.is_index_launch ? runtime_.create_subset_list(subsets).handle : subsets[0].handle);
    }
    return handles;
  }

  /// Two columns of tiles with 3 by 2 cells. Only the first axis is periodic.
  void create_grid() {
    if (options_.tile_count % 2 != 0) throw std::invalid_argument("--grid needs an even value of --tiles");
    grid_ = runtime_.create_grid({{6, 2, 1, true}, {options_.tile_count, options_.tile_count / 2, 1, false}});
    for (auto& field : grid_fields_) field = runtime_.create_field<double>("grid", grid_);
    grid_function_ = &runtime_.define_task("grid", run_grid_task, &environment_);
  }

  /// Another quarter of the tiles is costly every 150 steps.
  void launch_on_grid(std::uint64_t step) {
    constexpr double threshold = 0x1p55;
    const std::size_t source = step % 2;
    const std::uint64_t quarter_size = options_.tile_count / 4;
    const GridArguments arguments{position_, step / 150 % 4 * quarter_size, quarter_size};
    const std::vector<reprise::DynamicAccess> accesses{
        {grid_fields_.at(source).handle, grid_.get_padded_tiles().handle, Privilege::read},
        {fields_[3].handle, tiles_.get_tiles().handle, Privilege::read},
        {grid_fields_.at(1 - source).handle, grid_.get_interiors().handle, Privilege::write}};
    calls_.push_back({"launch_on_grid", source, threshold});
    runtime_.launch_dynamic(*grid_function_, {.accesses = accesses,
                                              .arguments = std::as_bytes(std::span(&arguments, 1)),
                                              .point_count = options_.tile_count,
                                              .predicate = reprise::Predicate(total_, threshold)});
    position_ += options_.tile_count;
  }

  void save_store(std::uint64_t step) {
    const std::string path = "outputs/" + (step % 3 == 0 ? std::to_string(step) : "latest") + ".zarr";
    record_file_call({"save_fields", path});
    runtime_.save_fields(path, {{"grid", grid_fields_[0]}, {"unaligned", fields_[2]}},
                         {{"step", static_cast<std::int64_t>(step)}});
  }

  /// The model's time is the step, in seconds.
  void launch_with_forcing(std::uint64_t step) {
    calls_.push_back({"load_forcing", forcing_field});
    runtime_.load_forcing(options_.forcing_pattern, {{"wind", fields_[forcing_field]}}, tiles_,
                          static_cast<double>(step));
    position_ += options_.tile_count;
    launch_range(table_.forcing);
  }

  /// The interval between records is coprime to that between requested checkpoints, so those hold partial means.
  void update_history(std::uint64_t step) {
    calls_.push_back({"add_to_mean", 1});
    runtime_.add_to_mean(mean_, fields_[1], tiles_, 1);
    position_ += options_.tile_count;
    if (step % 7 != 6) return;
    const std::string& path = step >= get_branch_step() ? options_.history_path : options_.spin_up_history_path;
    record_file_call({"append_fields", 0, path});
    runtime_.append_fields(path, {{"value", fields_[0]}, {"mean", mean_}}, static_cast<double>(step + 1));
    if (options_.has_history_renames && step % 140 == 139)
      rename_path(path, std::filesystem::path(path).stem().string() + "-to-" + std::to_string(step) + ".zarr");
  }

  void rename_path(const std::string& source, const std::string& target) {
    record_file_call({"rename", source, target});
    std::filesystem::rename(source, target);
  }

  void remove_output(const std::string& path) {
    record_file_call({"remove", path});
    std::filesystem::remove_all(path);
  }

  /// Renames or removes the output file that `step` has written, or sets its mode.
  void change_output_file(std::uint64_t step) {
    if (step % 2 == 0) return rename_path("outputs/latest", "outputs/previous");
    const std::string path = "outputs/step-" + std::to_string(step);
    if (step % 3 == 0) return rename_path(path, "outputs/renamed-" + std::to_string(step));
    if (step % 3 == 1) return remove_output(path);
    calls_.push_back({"make_private", path});
    std::filesystem::permissions(path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  }

  /// Renames or removes the store that `step` has saved, or leaves it.
  void change_store(std::uint64_t step) {
    if (step % 6 == 3) remove_output("outputs/" + std::to_string(step) + ".zarr");
    if (step % 3 != 1) return;
    remove_output("outputs/previous.zarr");
    rename_path("outputs/latest.zarr", "outputs/previous.zarr");
  }

  /// A hot start at `step` loads these fields from this path.
  static std::string get_state_path(std::uint64_t step) { return "state-" + std::to_string(step) + ".zarr"; }
  [[nodiscard]] std::vector<reprise::NamedField> list_state_fields() const {
    std::vector<reprise::NamedField> named_fields;
    for (std::size_t field = 0; field < temporary_field; ++field)
      named_fields.push_back({"field_" + std::to_string(field), fields_.at(field)});
    if (options_.has_history) named_fields.push_back({"mean", mean_});
    if (options_.has_grid)
      named_fields.insert(named_fields.end(), {{"even", grid_fields_[0]}, {"odd", grid_fields_[1]}});
    return named_fields;
  }

  void initialize_fields() {
    if (options_.first_step != 0) {
      calls_.push_back({"load_state", get_state_path(options_.first_step)});
      runtime_.load_fields(get_state_path(options_.first_step), list_state_fields());
    }
    launch_and_reduce(table_.update, reprise::Reduction::sum);
  }

  /// An extension does not make these calls at this step.
  void issue_final_calls() {
    if (options_.has_last_checkpoint) request_checkpoint(false);
    for (std::size_t field = 0; field < temporary_field; ++field) read_range(field, 0, tiles_.get_element_count());
    if (!options_.has_saved_state) return;
    calls_.push_back({"save_state", get_state_path(options_.step_count)});
    runtime_.save_fields(get_state_path(options_.step_count), list_state_fields());
  }

  /// Between two checkpoints, a few tiles are written, and each mostly in only one way.
  void use_large_field(std::uint64_t step, std::uint64_t choice) {
    const std::size_t tile = (choice >> 24) % options_.tile_count;
    if (step % 211 == 0) {
      runtime_.destroy(fields_[large_field]);
      create_field(large_field, "large", large_tiles_);
    }
    // Every second write is one of three, which recur often enough to be replayed.
    if (step % 13 == 0) launch_range({table_.large_writes.first + (step % 2 == 0 ? tile : tile % 3), 1});
    if (step % 47 == 0) {
      const std::vector values(tile_size * large_field_stride, derive_value(choice));
      calls_.push_back({"write", large_field, large_tiles_.get_offset(tile), values});
      runtime_.write(fields_[large_field][large_tiles_[tile]], values);
    }
    if (step % 7 == 0) launch_range(table_.large_reads);
  }

  void create_field(std::size_t field, const char* name, const reprise::Partition& tiles) {
    calls_.push_back({"create", field, tiles.get_element_count()});
    fields_.at(field) = runtime_.create_field<double>(name, tiles);
  }

  void issue_step(std::uint64_t step) {
    const std::uint64_t choice =
        mix_word(mix_word(options_.seed, step), step > get_branch_step() ? options_.branch : 0);
    if (step == options_.first_step) initialize_fields();
    launch_with_mutation(table_.stencil.at(step % 2), choice);
    launch_range(table_.unaligned);
    if (step % 40 == 17) request_checkpoint(options_.has_named_checkpoint && step == get_branch_step());
    launch_with_mutation(table_.scatter, choice);
    if (step % 5 == 0) launch_with_temporary();
    launch_with_mutation(table_.update, choice);
    reduce_results(step % 3 == 0 ? reprise::Reduction::max : reprise::Reduction::sum);
    if (options_.has_grid) launch_on_grid(step);
    if (options_.has_grid && step % 29 == 28) save_store(step);
    if (options_.has_large_field) use_large_field(step, choice);
    if (!options_.forcing_pattern.empty()) launch_with_forcing(step);
    if (options_.has_history) update_history(step);
    if (step % 10 == 9) run_data_dependent_loop(step);
    if (step % 23 == 22) exchange_tile(choice % temporary_field, (choice >> 8) % options_.tile_count);
    if (step % 19 == 18) {
      const LaunchRange writer{table_.output.first + choice % options_.tile_count, 1};
      launch_range(writer, step % 2 == 0 ? "outputs/latest" : "outputs/step-" + std::to_string(step));
    }
    if (options_.has_output_changes && step % 19 == 9 && step >= std::max<std::uint64_t>(options_.first_step, 18) + 10)
      change_output_file(step - 10);
    if (options_.has_output_changes && options_.has_grid && step % 29 == 10 &&
        step >= std::max<std::uint64_t>(options_.first_step, 28) + 11)
      change_store(step - 11);
    if (step % 40 == 17 + (step / 40) % 5 && step >= get_branch_step()) wait_for_acknowledgement();
  }

  void launch_range(LaunchRange range, const std::string& output_path = "") {
    Json call{"launch", range.first, range.count, output_path};
    output_path.empty() ? calls_.push_back(std::move(call)) : record_file_call(std::move(call));
    for (std::size_t index = range.first; index < range.first + range.count; ++index) {
      const LaunchDescription& description = table_.launches[index];
      std::vector<reprise::DynamicAccess> accesses;
      for (const AccessDescription& access : description.accesses) {
        accesses.push_back({fields_.at(access.field).handle, subsets_[index][accesses.size()], access.privilege});
      }
      const std::size_t point_count = description.accesses[0].subsets.size();
      const reprise::DynamicFuture future = total_;
      reprise::DynamicLaunch launch{.accesses = accesses,
                                    .arguments = std::as_bytes(std::span(&position_, 1)),
                                    .futures = std::span(&future, description.has_future ? 1 : 0),
                                    .output_path = output_path};
      if (description.is_index_launch) launch.point_count = point_count;
      if (description.has_placement) launch.placement = tiles_.get_placement(index % options_.tile_count);
      results_.emplace_back(runtime_.launch_dynamic(*functions_.at(description.function), launch));
      position_ += point_count;
    }
  }

  /// In about one step of five, one launch is replaced, omitted or followed by its variant.
  void launch_with_mutation(LaunchRange range, std::uint64_t choice) {
    results_.clear();
    const Variant variant = table_.variants[(choice >> 16) % table_.variants.size()];
    const std::size_t prefix_count = variant.original - range.first;
    if (choice % 4 != 0 || prefix_count >= range.count) return launch_range(range);
    const std::uint64_t mutation = (choice >> 40) % 4;
    launch_range({range.first, prefix_count + (mutation == 0 ? 1 : 0)});
    if (mutation != 1) launch_range({variant.replacement, 1});
    launch_range({variant.original + 1, range.count - prefix_count - 1});
  }

  void launch_with_temporary() {
    create_field(temporary_field, "temporary", tiles_);
    launch_range(table_.temporary);
    runtime_.destroy(fields_[temporary_field]);
  }

  void launch_and_reduce(LaunchRange range, reprise::Reduction reduction) {
    results_.clear();
    launch_range(range);
    reduce_results(reduction);
  }

  void reduce_results(reprise::Reduction reduction) {
    const bool is_list = results_[0].get_header()->is_list;
    calls_.push_back({"reduce", reduction == reprise::Reduction::sum ? "sum" : "max",
                      is_list ? options_.tile_count : results_.size()});
    total_ = is_list ? runtime_.reduce(reduction, reprise::FutureList<double>(results_[0]))
                     : runtime_.reduce(reduction, results_);
    results_.clear();
  }

  std::uint64_t wait_for_total() {
    const auto bits = std::bit_cast<std::uint64_t>(runtime_.wait(total_));
    calls_.push_back({"wait"});
    values_.push_back(bits);
    return bits;
  }

  void run_data_dependent_loop(std::uint64_t step) {
    for (int iteration = 0; iteration < 4 && mix_word(wait_for_total(), 0) % 2 == 0; ++iteration) {
      launch_and_reduce(table_.unaligned, reprise::Reduction::sum);
    }
    const std::string line = "step " + std::to_string(step) + " total " + std::to_string(wait_for_total());
    calls_.push_back({"print"});
    std::cout << line << '\n';
    if (!options_.has_series) return;
    record_file_call({"append_to_series"});
    if (!(std::ofstream("series.txt", std::ios::app) << line << '\n' << std::flush))
      throw std::runtime_error("cannot append to series.txt");
  }

  std::vector<double> read_range(std::size_t field, std::size_t begin, std::size_t end) {
    const reprise::Subset range = runtime_.create_range(begin, end);
    std::vector<double> values = runtime_.read(fields_.at(field)[range]);
    runtime_.destroy(range);
    calls_.push_back({"read", field, begin, end});
    for (const double value : values) values_.push_back(std::bit_cast<std::uint64_t>(value));
    return values;
  }

  /// Reads a tile into the program, and writes it to the next field.
  void exchange_tile(std::size_t field, std::size_t tile) {
    const std::vector<double> values = read_range(field, tiles_.get_offset(tile), tiles_.get_offset(tile + 1));
    const std::size_t target = (field + 1) % temporary_field;
    calls_.push_back({"write", target, tiles_.get_offset(tile), values});
    runtime_.write(fields_.at(target)[tiles_[tile]], values);
  }

  void request_checkpoint(bool is_named) {
    calls_.push_back({"request_checkpoint"});
    acknowledgement_ = is_named ? runtime_.request_checkpoint("first") : runtime_.request_checkpoint();
  }

  void wait_for_acknowledgement() {
    const std::uint64_t position = runtime_.wait(acknowledgement_);
    environment_.log.append_event({"acknowledgement", get_unix_time(), position});
    calls_.push_back({"wait_for_checkpoint"});
    values_.push_back(position);
  }

  Options options_;
  LaunchTable table_;
  TaskEnvironment environment_;
  reprise::Runtime runtime_;
  reprise::Partition tiles_;
  reprise::Partition large_tiles_;
  std::array<reprise::Field<double>, forcing_field + 1> fields_;
  reprise::Field<double> mean_;
  std::array<const reprise::TaskType*, 2> functions_{};
  reprise::Partition grid_;
  std::array<reprise::Field<double>, 2> grid_fields_;
  const reprise::TaskType* grid_function_ = nullptr;
  std::vector<std::vector<reprise::Handle>> subsets_;  ///< By launch and access.
  std::uint64_t position_ = 0;                         ///< Tasks launched so far.
  std::vector<reprise::Future<double>> results_;
  reprise::Future<double> total_;
  reprise::Future<std::uint64_t> acknowledgement_;
  std::uint64_t step_ = 0;
  Json calls_;
  Json values_;
};

int run_recorder(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Records what a program issues and receives. Output files go to outputs/ in the working directory.");
  app.add_option("--record-directory", options.record_directory, "A local directory; may differ between nodes")
      ->required();
  app.add_option("--tiles", options.tile_count)->check(CLI::Range(4, 100000))->capture_default_str();
  app.add_option("--steps", options.step_count)->capture_default_str();
  app.add_option("--statistics-steps", options.statistics_step_count, "Later steps do not call collect_statistics");
  app.add_option("--seed", options.seed)->capture_default_str();
  app.add_option("--task-us", options.task_microseconds, "Mean sleep of a task")->capture_default_str();
  app.add_flag("--loop-state", options.has_loop_state, "Resume without fast-forward");
  app.add_flag("--grid", options.has_grid, "Add stores, and predicated tasks with ghost cells and uneven durations");
  auto* large_field_option =
      app.add_flag("--large-field", options.has_large_field, "Add a field whose tiles are large and rarely written");
  app.add_flag("--history", options.has_history, "Append values and means to history.zarr");
  app.add_flag("--series", options.has_series, "Append each printed line to series.txt, outside tasks");
  app.add_flag("--named-checkpoint", options.has_named_checkpoint, "Name the first requested checkpoint 'first'");
  app.add_option("--forcing", options.forcing_pattern, "The pattern of the files that forcing.py writes");
  app.add_flag("--output-changes", options.has_output_changes, "Rename and remove outputs, and set their modes");
  app.add_flag("--history-renames", options.has_history_renames, "Rename the history after every 20 records");
  app.add_option("--job", options.job, "The index in a sequence of jobs, from 1. observe_command.py passes it");
  app.add_flag("--save-state", options.has_saved_state, "Save state-STEPS.zarr after the last step");
  app.add_flag("--last-checkpoint", options.has_last_checkpoint, "Request a checkpoint after the last step");
  app.add_option("--first-step", options.first_step, "Load state-FIRST_STEP.zarr, and start at that step")
      ->excludes(large_field_option);
  app.add_option("--branch", options.branch, "Selects the launches after the step of the checkpoint 'first'");
  app.add_option("--spin-up-history-path", options.spin_up_history_path, "history*.zarr, before that checkpoint");
  app.add_option("--history-path", options.history_path, "history*.zarr, after it");
  CLI11_PARSE(app, argument_count, arguments);
  Recorder(options).run_steps();
  return 0;
}

}  // namespace
}  // namespace promises

int main(int argument_count, char** arguments) {
  try {
    return promises::run_recorder(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "promise_recorder: " << error.what() << '\n';
    return 1;
  }
}
