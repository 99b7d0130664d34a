#include "forcing/forcing_series.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "forcing/used_values.hpp"
#include "zarr/store_files.hpp"

namespace reprise::forcing {

ForcingSeries::ForcingSeries(SeriesName name, SeriesSource source, std::shared_ptr<const SeriesIndex> index)
    : name_(std::move(name)),
      source_(std::move(source)),
      index_(std::move(index)),
      are_files_copied_(index_->files.size()) {
  if (!name_.calendar.empty()) calendar_ = cf::parse_calendar(name_.calendar);
  std::map<std::pair<std::string, std::string>, cf::TimeUnits> known_units;
  for (std::size_t file_index = 0; file_index < index_->files.size(); ++file_index) {
    try {
      add_records(file_index, known_units);
    } catch (const Error& error) {
      throw Error(fmt::format("'{}': {}", index_->files[file_index].path, error.what()));
    }
  }
  if (!std::ranges::is_sorted(records_, {}, &SeriesRecord::time))
    std::ranges::stable_sort(records_, {}, &SeriesRecord::time);
  std::vector<double> intervals;
  for (std::size_t record = 1; record < records_.size(); ++record) {
    if (intervals.emplace_back(records_[record].time - records_[record - 1].time) != 0) continue;
    throw Error(fmt::format("\"{}\" has two records of one time: {}, and {}", name_.variable,
                            format_record(records_[record - 1]), format_record(records_[record])));
  }
  if (intervals.empty()) return;
  const auto median = intervals.begin() + (std::ssize(intervals) - 1) / 2;
  std::ranges::nth_element(intervals, median);
  median_interval_ = *median;
}

void ForcingSeries::add_records(std::size_t file_index,
                                std::map<std::pair<std::string, std::string>, cf::TimeUnits>& known_units) {
  const TimeAxis& axis = index_->files[file_index].time_axis;
  const cf::Calendar calendar = cf::parse_calendar(axis.calendar);
  if (!calendar_) calendar_ = calendar;
  if (!cf::have_same_days(calendar, *calendar_)) {
    throw Error(fmt::format("its calendar \"{}\" has other days than that of {}", axis.calendar,
                            name_.calendar.empty() ? "the earlier files" : "the model, " + name_.calendar));
  }
  const cf::TimeUnits& file_units =
      known_units.try_emplace({axis.units, axis.calendar}, axis.units, calendar).first->second;
  if (!model_units_) model_units_.emplace(name_.time_units, *calendar_);
  for (std::size_t record = 0; record < axis.times.size(); ++record)
    records_.push_back({model_units_->convert_time(axis.times[record], file_units), file_index, record});
}

std::string ForcingSeries::format_time(double time) const {
  return fmt::format("time {} ({})", time, model_units_.value().format_date(time));
}

std::string ForcingSeries::format_record(const SeriesRecord& record) const {
  return fmt::format("{} in '{}'", format_time(record.time), index_->files[record.file_index].path);
}

bool ForcingSeries::is_gap(std::size_t record_index, GapLimits limits) const {
  const auto get_interval = [this](std::size_t index) { return records_[index + 1].time - records_[index].time; };
  const double interval = get_interval(record_index);
  constexpr double rounding_factor = 1 + 1e-6;
  const double limit = limits.max_interval != 0 ? limits.max_interval : 1.5 * median_interval_;
  if (interval <= rounding_factor * std::max(limit, limits.max_gap)) return false;
  if (limits.max_interval != 0) return true;
  // A forecast has fewer records in its later part.
  constexpr std::size_t min_regular_count = 3;
  const auto is_equal = [&](std::size_t index) {
    return index < records_.size() - 1 && std::fabs(get_interval(index) - interval) <= 0.01 * interval;
  };
  std::size_t count = 1;
  for (std::size_t index = record_index + 1; count < min_regular_count && is_equal(index); ++index) ++count;
  for (std::size_t index = record_index - 1; count < min_regular_count && is_equal(index); --index) ++count;
  return count < min_regular_count;
}

std::size_t ForcingSeries::find_record(double& time, GapLimits limits) const {
  const auto next = std::ranges::upper_bound(records_, time, {}, &SeriesRecord::time);
  const auto index = static_cast<std::size_t>(next - records_.begin());
  const bool is_outside = index == 0 || next == records_.end();
  if (index != 0 && (next[-1].time == time || (!is_outside && !is_gap(index - 1, limits)))) return index - 1;
  // A model may sum its steps, or count in days.
  const double tolerance = 1e-6 * median_interval_ + 4 * std::numeric_limits<double>::epsilon() * std::fabs(time);
  for (const std::size_t candidate : {index - 1, index}) {
    if (candidate >= records_.size() || std::fabs(records_[candidate].time - time) > tolerance) continue;
    time = records_[candidate].time;
    return candidate;
  }
  if (is_outside) {
    throw OutdatedSeriesError(fmt::format("{} is outside the records of \"{}\", which last from {} to {}",
                                          format_time(time), name_.variable, format_record(records_.front()),
                                          format_record(records_.back())));
  }
  throw OutdatedSeriesError(fmt::format(
      "{} is in a gap of \"{}\", between {} and {}. Add the missing records, or allow a gap of at least {}",
      format_time(time), name_.variable, format_record(next[-1]), format_record(*next), next->time - next[-1].time));
}

void ForcingSeries::check_continuation(const ForcingSeries& earlier, double time) const {
  const auto refuse = [&](const std::string& change) {
    throw Error(
        fmt::format("'{}' has changed during the run: {}. Restore the files, or pass --resume", name_.pattern, change));
  };
  if (const std::string difference = index_->layout.describe_difference(earlier.index_->layout, "before");
      !difference.empty())
    refuse(fmt::format("a record of \"{}\" has {}", name_.variable, difference));
  auto expected = std::ranges::upper_bound(earlier.records_, time, {}, &SeriesRecord::time);
  if (expected == earlier.records_.begin()) return;
  auto record = std::ranges::upper_bound(records_, expected[-1].time, {}, &SeriesRecord::time);
  while (record != records_.begin() && expected != earlier.records_.begin()) {
    --record, --expected;
    if (record->time != expected->time || record->index != expected->index ||
        index_->files[record->file_index].path != earlier.index_->files[expected->file_index].path)
      refuse(fmt::format("it has {} in place of {}", format_record(*record), earlier.format_record(*expected)));
  }
}

bool ForcingSeries::has_changed() const {
  const std::scoped_lock lock(file_mutex_);
  const auto has_other_stamp = [&](const auto& entry) {
    const std::shared_ptr<const SourceFile> file = entry.second.lock();
    return file && read_source_stamp(file->path, name_.variable) != file->stamp;
  };
  if (may_be_stale_ || std::ranges::any_of(files_, has_other_stamp)) return true;
  const std::size_t wildcard = name_.pattern.find_first_of("*?[");
  if (wildcard == std::string::npos) return false;
  const Path directory = Path(source_.resolve_path(name_.pattern.substr(0, wildcard + 1))).parent_path();
  const std::uint64_t stamp = read_path_stamp(directory);
  if (stamp == directory_stamp_) return false;
  directory_stamp_ = has_recent_change(directory) ? std::nullopt : std::optional(stamp);
  return zarr::expand_pattern(source_.state.directory, name_.pattern).size() != index_->match_count;
}

std::shared_ptr<const SourceFile> ForcingSeries::get_file(std::size_t file_index) const {
  const std::scoped_lock lock(file_mutex_);
  if (std::shared_ptr<const SourceFile> file = files_[file_index].lock()) return file;
  std::erase_if(files_, [](const auto& entry) { return entry.second.expired(); });
  const auto& [path, expected] = index_->files[file_index];
  try {
    const files::UntrackedReads untracked;
    const Path resolved_path = source_.resolve_path(path);
    const bool may_be_stale = !source_.state.is_watched &&
                              (has_recent_change(resolved_path) || has_recent_change(resolved_path / name_.variable));
    std::optional<SourceFile> file = read_source_file(resolved_path, name_.variable);
    const TimeAxis* axis = file ? &file->time_axis : nullptr;
    if (axis == nullptr || axis->units != expected.units || axis->calendar != expected.calendar ||
        std::ranges::mismatch(expected.times, axis->times).in1 != expected.times.end() ||
        !file->layout.describe_difference(index_->layout, "").empty())
      throw Error("it keeps changing while it is read");
    may_be_stale_ |= may_be_stale;
    const auto shared_file = std::make_shared<const SourceFile>(std::move(*file));
    files_[file_index] = shared_file;
    return shared_file;
  } catch (const std::runtime_error& error) {
    throw OutdatedSeriesError(fmt::format("'{}': {}", path, error.what()));
  }
}

void ForcingSeries::record_use(const SeriesRecord& record, const SourceFile& file) const {
  const std::scoped_lock lock(file_mutex_);
  if (!std::exchange(is_used_, true) && source_.is_original())
    record_used_layout(source_.resolve_path(name_.pattern), name_.variable, file.layout);
  std::optional<bool>& is_copied = are_files_copied_[record.file_index];
  if (!is_copied) is_copied = record_used_file(file);
  if (!*is_copied) return;
  has_copies_ = true;
  are_copies_recorded_.resize(records_.size());
  const auto index = static_cast<std::size_t>(&record - records_.data());
  if (are_copies_recorded_[index]) return;
  const std::size_t first_record = find_first_record_of_files(file, record.index);
  record_used_copy(file, first_record);
  const auto try_mark_record = [&](std::size_t other) {
    if (other >= records_.size() || records_[other].file_index != record.file_index ||
        find_first_record_of_files(file, records_[other].index) != first_record)
      return false;
    are_copies_recorded_[other] = true;
    return true;
  };
  for (std::size_t other = index; try_mark_record(other);) ++other;
  for (std::size_t other = index - 1; try_mark_record(other);) --other;
}

std::optional<std::pair<double, double>> ForcingSeries::find_copy_interval(double time) const {
  const std::scoped_lock lock(file_mutex_);
  if (!has_copies_) return std::nullopt;
  const auto next = std::ranges::upper_bound(records_, time, {}, &SeriesRecord::time);
  const auto is_recorded = [this](std::size_t index) { return index < records_.size() && are_copies_recorded_[index]; };
  std::size_t first = next - records_.begin() - 1;
  if (!is_recorded(first)) return std::pair(time, time);
  std::size_t last = first;
  while (is_recorded(last + 1)) ++last;
  // A run seldom goes back, so the search for earlier ones is short.
  for (int count = 0; count < 64 && is_recorded(first - 1); ++count) --first;
  return std::pair(records_[first].time, records_[last].time);
}

void ForcingSeries::record_interval(std::size_t record_index, double time, GapLimits limits) const {
  constexpr std::size_t max_interval_count = 64;
  if (!has_copies_ || !source_.is_original()) return;
  const std::scoped_lock lock(file_mutex_);
  if (!recorded_intervals_.insert(record_index).second || record_index + 1 == records_.size() ||
      is_gap(record_index, limits))
    return;
  if (recorded_intervals_.size() > max_interval_count) recorded_intervals_ = {record_index};
  const std::string pattern = source_.resolve_path(name_.pattern);
  const std::string series = fmt::format("{} {} {}", name_.variable, name_.time_units, name_.calendar);
  const double start_time = records_[record_index].time;
  record_next_time(pattern, series, start_time, records_[record_index + 1].time);
  // At the first time, and after a leap, the machines need not have that record in common.
  if (recorded_intervals_.contains(record_index - 1)) return;
  record_next_time(pattern, series, time, records_[record_index + 1].time);
  record_next_time(pattern, "before " + series, time, start_time);
}

std::shared_ptr<CachedChunk> ForcingSeries::get_chunk(std::size_t file_index, std::size_t chunk) const {
  std::shared_ptr<const SourceFile> file = get_file(file_index);
  const std::scoped_lock lock(chunk_mutex_);
  if (chunks_.size() >= max_entry_count_) {
    std::erase_if(chunks_, [](const auto& entry) { return entry.second.expired(); });
    max_entry_count_ = 2 * chunks_.size() + 16;
  }
  std::weak_ptr<CachedChunk>& entry = chunks_[{file_index, chunk}];
  std::shared_ptr<CachedChunk> cached = entry.lock();
  if (!cached) entry = cached = std::make_shared<CachedChunk>(std::move(file), chunk);
  return cached;
}

}  // namespace reprise::forcing
