#include <fmt/format.h>

#include <algorithm>

#include "explain/formatting.hpp"
#include "explain/report.hpp"

namespace reprise::explain {
namespace {

constexpr double label_width = 290;
constexpr double plot_width = 800;
constexpr double band_height = 70;
constexpr double row_height = 18;
constexpr std::size_t max_row_count = 16;
constexpr std::size_t max_label_size = 40;
constexpr int tick_count = 4;

/// Draws bands from the top down. The horizontal axis counts tasks.
class StreamPicture {
 public:
  explicit StreamPicture(const std::vector<StreamSample>& samples) : samples_(samples) {}

  void draw_legend() {
    double left = label_width;
    for (const auto& [style, text] :
         {std::pair("replayed", "replayed"), std::pair("analyzed", "analyzed, or a mismatch with a cost"),
          std::pair("known", "mismatch that led to a known fragment")}) {
      add_rectangle(style, left, top_ + 2, 11, 11, "");
      add_text(left + 16, top_ + 12, "start", text);
      left += 45 + 6.5 * static_cast<double>(std::string_view(text).size());
    }
    top_ += 26;
  }

  void draw_replay_band() {
    add_rectangle("replayed", label_width, top_, plot_width, band_height, "");
    draw_band("share of tasks", "analyzed", [](const StreamSample& first, const StreamSample& last) {
      const std::uint64_t count = last.tasks_analyzed - first.tasks_analyzed;
      return std::pair(static_cast<double>(count) / static_cast<double>(last.position - first.position),
                       format_count(count) + " analyzed");
    });
  }

  void draw_rate_band() {
    const auto get_task_time = [](const StreamSample& first, const StreamSample& last) {
      return static_cast<double>(last.time - first.time) /
             static_cast<double>(std::max<std::uint64_t>(last.position - first.position, 1));
    };
    // A scale by the maximum would let one pause flatten everything else.
    const double limit = std::max(4 * get_task_time(samples_.front(), samples_.back()), 1e-9);
    add_rectangle("row", label_width, top_, plot_width, band_height, "");
    draw_band("issue time for each task, 0 to " + format_duration(limit), "rate",
              [&](const StreamSample& first, const StreamSample& last) {
                return std::pair(get_task_time(first, last) / limit,
                                 format_duration(get_task_time(first, last)) + " for each");
              });
  }

  void draw_mismatch_row(const std::string& label, const MismatchRecord& record) {
    add_text(label_width - 8, top_ + 12, "end",
             label.size() > max_label_size ? "..." + label.substr(label.size() - max_label_size) : label);
    add_rectangle("row", label_width, top_, plot_width, row_height - 2, label + ": " + record.difference);
    for (const std::uint64_t position : record.positions) {
      add_rectangle("known", get_left(position), top_ + 4, 2, row_height - 10, "at task " + format_count(position));
    }
    for (const std::uint64_t position : record.costly_positions) {
      add_rectangle("analyzed", get_left(position), top_, 3, row_height - 2, "at task " + format_count(position));
    }
    top_ += row_height;
  }

  void draw_axis() {
    for (int tick = 0; tick <= tick_count; ++tick) {
      const StreamSample& sample = samples_[(samples_.size() - 1) * tick / tick_count];
      const char* anchor = tick == 0 ? "start" : tick == tick_count ? "end" : "middle";
      add_rectangle("known", get_left(sample.position), top_, 1, 5, "");
      add_text(get_left(sample.position), top_ + 18, anchor, "task " + format_count(sample.position));
      add_text(get_left(sample.position), top_ + 33, anchor, format_duration(sample.time - samples_.front().time));
    }
    top_ += 40;
  }

  [[nodiscard]] std::string format_element() const {
    return fmt::format("<svg viewBox=\"0 0 {} {}\" role=\"img\" aria-label=\"The stream over time\">\n{}</svg>\n",
                       label_width + plot_width + 4, top_, elements_);
  }

 private:
  [[nodiscard]] double get_left(std::uint64_t position) const {
    const std::uint64_t first = samples_.front().position;
    return label_width +
           plot_width * static_cast<double>(position - first) / static_cast<double>(samples_.back().position - first);
  }

  /// `measure(first, last)` gives the height of one interval's bar, from 0 to 1, and its description.
  void draw_band(const std::string& label, const char* style, const auto& measure) {
    add_text(label_width - 8, top_ + band_height / 2 + 4, "end", label);
    for (std::size_t index = 1; index < samples_.size(); ++index) {
      const StreamSample& first = samples_[index - 1];
      const StreamSample& last = samples_[index];
      const auto [fraction, description] = measure(first, last);
      if (!(fraction > 0)) continue;
      const double height = std::clamp(fraction * band_height, 3.0, band_height);
      add_rectangle(
          style, get_left(first.position), top_ + band_height - height,
          get_left(last.position) - get_left(first.position) + 0.5, height,
          fmt::format("tasks {} to {}: {}", format_count(first.position), format_count(last.position), description));
    }
    top_ += band_height + 8;
  }

  void add_rectangle(const char* style, double left, double top, double width, double height,
                     const std::string& tooltip) {
    elements_ += fmt::format(R"(<rect class="{}" x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}">{}</rect>)"
                             "\n",
                             style, left, top, width, height,
                             tooltip.empty() ? "" : "<title>" + escape_html(tooltip) + "</title>");
  }

  void add_text(double left, double baseline, const char* anchor, const std::string& text) {
    elements_ += fmt::format(R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}">{}</text>)"
                             "\n",
                             left, baseline, anchor, escape_html(text));
  }

  const std::vector<StreamSample>& samples_;
  std::string elements_;
  double top_ = 0;
};

}  // namespace

std::string draw_stream(const StreamDocument& stream, const RunSummary& summary) {
  if (stream.samples.empty() || stream.samples.back().position <= stream.samples.front().position) return "";
  StreamPicture picture(stream.samples);
  picture.draw_legend();
  picture.draw_replay_band();
  picture.draw_rate_band();
  std::size_t row_count = 0;
  for (const RunSummary::Mismatch& mismatch : summary.mismatches) {
    if (mismatch.record.positions.empty() || ++row_count > max_row_count) continue;
    picture.draw_mismatch_row(summary.format_site(mismatch.site.file.empty() ? mismatch.expected_site : mismatch.site),
                              mismatch.record);
  }
  picture.draw_axis();
  return picture.format_element();
}

}  // namespace reprise::explain
