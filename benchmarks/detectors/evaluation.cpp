#include "detectors/evaluation.hpp"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <random>

namespace bench {
namespace {

constexpr std::size_t batch_size = 1 << 15;
constexpr std::uint64_t warmup_window = 30'000;

std::size_t get_heap_bytes() {
  const struct mallinfo2 usage = mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

/// One in each of `change_count` equal parts of the second half.
std::vector<std::size_t> change_tokens(std::vector<TokenRecord>& records, std::size_t change_count) {
  if (change_count > records.size() / 2)
    throw std::invalid_argument(fmt::format("{} changes do not fit in {} tokens", change_count, records.size()));
  std::mt19937_64 random(1);
  std::vector<std::size_t> indices;
  for (std::size_t change = 0; change < change_count; ++change) {
    const std::size_t spacing = records.size() / 2 / change_count;
    indices.push_back(records.size() / 2 + change * spacing + random() % spacing);
    records[indices.back()].token = random();
  }
  return indices;
}

std::vector<Segment> run_detector(const std::function<std::unique_ptr<Detector>()>& create_detector,
                                  std::span<const TokenRecord> records, Evaluation& result) {
  std::vector<Segment> segments(records.size());  // Touched now, so that the timed part has no page faults for it.
  segments.clear();
  const std::size_t initial_bytes = get_heap_bytes();
  const std::unique_ptr<Detector> detector = create_detector();
  std::chrono::nanoseconds time{};
  for (std::size_t offset = 0; offset < records.size(); offset += batch_size) {
    const auto start_time = get_thread_time();
    detector->append_tokens(records.subspan(offset, std::min(batch_size, records.size() - offset)), segments);
    time += get_thread_time() - start_time;
    result.peak_bytes = std::max(result.peak_bytes, std::max(get_heap_bytes(), initial_bytes) - initial_bytes);
    if (offset <= records.size() / 2) result.half_way_bytes = result.peak_bytes;
  }
  detector->release_tokens(segments);
  result.background_ns_per_token = static_cast<double>(detector->get_background_time().count()) / records.size();
  result.inline_ns_per_token = static_cast<double>(time.count()) / records.size() - result.background_ns_per_token;
  return segments;
}

/// Returns whether each token was replayed.
std::vector<bool> verify_segments(std::span<const TokenRecord> records, const std::vector<Segment>& segments) {
  absl::flat_hash_map<std::uint64_t, std::span<const TokenRecord>> recordings;
  std::vector<bool> is_replayed;
  for (const Segment& segment : segments) {
    if (segment.token_count > records.size() - is_replayed.size())
      throw std::logic_error("the detector released too many tokens");
    const auto tokens = records.subspan(is_replayed.size(), segment.token_count);
    if (!segment.is_replayed) {
      recordings[segment.trace_id] = tokens;
    } else if (!std::ranges::equal(recordings[segment.trace_id], tokens, {}, &TokenRecord::token,
                                   &TokenRecord::token)) {
      throw std::logic_error(
          fmt::format("trace {} differs from its recording at token {}", segment.trace_id, is_replayed.size()));
    }
    is_replayed.insert(is_replayed.end(), segment.token_count, segment.is_replayed);
  }
  if (is_replayed.size() != records.size()) throw std::logic_error("the detector released too few tokens");
  return is_replayed;
}

/// The numbers of tasks, and of replayed ones, before each token.
struct TaskCounts {
  std::vector<std::uint64_t> all{0};
  std::vector<std::uint64_t> replayed{0};

  [[nodiscard]] double get_replayed_fraction(std::size_t begin, std::size_t end) const {
    return static_cast<double>(replayed[end] - replayed[begin]) / static_cast<double>(all[end] - all[begin]);
  }
};

std::optional<std::uint64_t> find_warmup(const TaskCounts& counts) {
  for (std::size_t begin = 0, end = 0; end < counts.all.size();) {
    if (counts.all[end] - counts.all[begin] < warmup_window) {
      ++end;
    } else if (counts.get_replayed_fraction(begin, end) < 0.9 || counts.replayed[begin + 1] == counts.replayed[begin]) {
      ++begin;
    } else {
      return counts.all[begin];
    }
  }
  return std::nullopt;
}

}  // namespace

std::chrono::nanoseconds get_thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::vector<TokenRecord> read_token_file(const std::string& path) {
  const std::size_t size = std::filesystem::file_size(path);
  std::vector<TokenRecord> records(size / sizeof(TokenRecord));
  if (records.empty() || size % sizeof(TokenRecord) != 0 ||
      !std::ifstream(path, std::ios::binary)
           .read(reinterpret_cast<char*>(records.data()), static_cast<std::streamsize>(size))) {
    throw std::invalid_argument(path + " is not a readable token file");
  }
  return records;
}

Evaluation evaluate_detector(const std::function<std::unique_ptr<Detector>()>& create_detector,
                             std::vector<TokenRecord> records, std::size_t change_count) {
  const std::vector<std::size_t> changed_indices = change_tokens(records, change_count);
  Evaluation result;
  const std::vector<Segment> segments = run_detector(create_detector, records, result);
  const std::vector<bool> is_replayed = verify_segments(records, segments);
  TaskCounts counts;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const std::uint64_t task_count = records[index].is_internal != 0 ? 0 : records[index].weight;
    counts.all.push_back(counts.all.back() + task_count);
    counts.replayed.push_back(counts.replayed.back() + (is_replayed[index] ? task_count : 0));
  }
  result.task_count = counts.all.back();
  result.replayed_fraction = counts.get_replayed_fraction(0, records.size());
  result.steady_replayed_fraction = counts.get_replayed_fraction(records.size() / 2, records.size());
  result.warmup_task_count = find_warmup(counts);
  result.mean_replayed_length = static_cast<double>(std::count(is_replayed.begin(), is_replayed.end(), true)) /
                                std::max<double>(1, std::ranges::count(segments, true, &Segment::is_replayed));
  for (const std::size_t index : changed_indices) {
    std::size_t begin = index;
    std::size_t end = index;
    while (begin > 0 && !is_replayed[begin - 1]) --begin;
    while (end < records.size() && !is_replayed[end]) ++end;
    result.mismatch_costs.push_back(counts.all[end] - counts.all[begin]);
  }
  return result;
}

}  // namespace bench
