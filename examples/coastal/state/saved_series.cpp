// A run writes its time series only every 500 steps, so the newest rows exist only in its checkpoint.
#include <algorithm>
#include <cmath>

#include "diagnostics/diagnostics.hpp"
#include "state/saved_run.hpp"

namespace coastal::state {

using diagnostics::sample_interval;
using diagnostics::Totals;

std::vector<double> SavedRun::read_series() const {
  const std::vector<double> series = read_tile<double>(series_, 0);
  const std::size_t column_count = get_series_column_count();
  const std::uint64_t first_step = diagnostics::get_first_series_step(progress.step);
  const auto get_row = [&](std::uint64_t step) {
    return std::span(series).subspan((step - first_step) / sample_interval * column_count, column_count);
  };
  // The other rows are those of the previous file, or precede a hot start.
  const auto has_row = [&](std::uint64_t step) {
    return get_row(step)[0] == static_cast<double>(step) &&
           std::ranges::count(get_row(step), 0.0) < std::ssize(get_row(step));
  };
  const bool is_next_step_sampled = (progress.step + 1) % sample_interval == 0 && has_row(progress.step + 1);
  const std::vector<Totals> pending = origins == nullptr ? std::vector<Totals>() : read_pending_totals();
  std::uint64_t last_pending_step = progress.step - progress.step % sample_interval;
  if (is_next_step_sampled && !pending.empty() && are_totals_of_next_step(pending.back()))
    last_pending_step += sample_interval;

  std::vector<double> rows;
  for (std::uint64_t step = first_step; step < progress.step; step += sample_interval) {
    if (!has_row(step)) continue;
    const auto row = rows.insert(rows.end(), get_row(step).begin(), get_row(step).end());
    if (const std::size_t age = (last_pending_step - step) / sample_interval; age < pending.size())
      std::ranges::copy(pending[pending.size() - 1 - age], row + diagnostics::first_total_column);
  }
  return rows;
}

std::size_t SavedRun::get_series_column_count() const {
  return series_->tile_sizes.at(0) / sizeof(double) / diagnostics::series_row_count;
}

std::vector<Totals> SavedRun::read_pending_totals() const {
  std::vector<reprise::SavedFuture> futures = checkpoint_.get_futures();
  // Futures that end at the checkpoint are the terms and the result of a sum that is still being issued.
  for (std::uint64_t position = checkpoint_.get_position(); !futures.empty() && futures.back().position + 1 == position;
       --position)
    futures.pop_back();
  std::vector<Totals> totals;
  for (const reprise::SavedFuture& future : futures) {
    if (future.value.size() == sizeof(Totals))
      std::memcpy(totals.emplace_back().data(), future.value.data(), sizeof(Totals));
  }
  return totals;
}

bool SavedRun::are_totals_of_next_step(const Totals& totals) const {
  Totals sums{};
  for (std::size_t tile = 0; tile < tile_count; ++tile) {
    const Totals terms = diagnostics::compute_tile_totals(
        read_tile<Flow>(next_flow_, tile), read_tile<TracerMasses>(next_masses_, tile), read_tile<Cell>(cells, tile));
    std::ranges::transform(sums, terms, sums.begin(), std::plus());
  }
  return std::ranges::equal(sums, totals,
                            [](double sum, double total) { return std::abs(sum - total) <= 1e-11 * std::abs(total); });
}

}  // namespace coastal::state
