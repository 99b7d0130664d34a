#include "diagnostics/collector.hpp"

#include <algorithm>

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr Duration min_save_interval = 1s;
constexpr Duration max_save_interval = 30s;
/// One process may write the documents of all nodes.
constexpr Duration save_interval_per_node = 30ms;
/// Saving a profile stalls the node for milliseconds, which the next profile would show.
constexpr Duration profile_interval = 60s;
constexpr std::string_view wait_name = "wait";
constexpr Duration max_coarse_resolution = 10ms;

/// The precise clock would slow such waits, and the sum of many readings of the coarse clock is accurate too.
bool has_many_short_waits(const SiteRecord& site) {
  return site.wait_count >= 10'000 && Duration(site.wait_time) < static_cast<std::int64_t>(site.wait_count) * 10us;
}

/// Bounds the events of the whole run, and keeps a node's document small enough for its agent to relay.
std::size_t get_default_event_limit(std::uint32_t node_count) {
  return std::clamp<std::size_t>((std::size_t{1} << 19) / std::max(node_count, 1U), 1024, 20'000);
}

}  // namespace

DiagnosticsCollector::DiagnosticsCollector(const Registry& registry, const NodeLayout& layout, Clock& clock,
                                           Options options)
    : recorder_(registry, layout, clock, sites_),
      clock_(clock),
      start_time_(clock.get_time()),
      next_profile_time_(start_time_ + profile_interval) {
  set_options(std::move(options));
}

void DiagnosticsCollector::set_options(Options options) {
  options_ = std::move(options);
  if (!options_.header.is_profiling) return;
  const std::size_t limit = options_.profile_event_limit;
  profiler_ = std::make_unique<Profiler>(clock_, sites_, options_.window_size,
                                         limit != 0 ? limit : get_default_event_limit(options_.header.node_count));
}

void DiagnosticsCollector::save_periodically(Duration now) {
  if (now < next_save_time_) return;
  next_save_time_ = now + std::max(std::clamp((now - start_time_) / 2, min_save_interval, max_save_interval),
                                   save_interval_per_node * options_.header.node_count);
  save_documents(now, now >= next_profile_time_);
}

void DiagnosticsCollector::save_final_state(RunState state) {
  options_.header.state = state;
  save_documents(clock_.get_time(), true);
}

void DiagnosticsCollector::save_documents(Duration now, bool includes_profile) {
  if (!options_.save_document) return;
  StreamDocument document = options_.header;
  document.elapsed_time = (now - start_time_).count();
  if (profiler_) {
    profiler_->collect_finished_operations();
    document.operation_time = profiler_->get_operation_time();
  }
  recorder_.fill_document(document);
  options_.save_document(stream_document_name, encode_document(document));
  if (!profiler_ || !includes_profile) return;
  next_profile_time_ = now + profile_interval;
  options_.save_document(profile_document_name, encode_document(profiler_->create_document()));
}

DiagnosticsCollector::WaitScope::WaitScope(DiagnosticsCollector& collector, CallSite site)
    : collector_(collector),
      site_(collector.sites_.find_or_add(wait_name, site)),
      is_coarse_(!collector.profiler_ && has_many_short_waits(collector.sites_[site_])),
      start_time_(read_clock()),
      start_busy_time_(collector.profiler_ ? collector.profiler_->get_issuer_busy_time() : 0) {
  collector_.recorder_.set_wait_site(site_);
}

std::int64_t DiagnosticsCollector::WaitScope::read_clock() const {
  return (is_coarse_ ? collector_.clock_.get_coarse_time() : collector_.clock_.get_time()).count();
}

DiagnosticsCollector::WaitScope::~WaitScope() {
  collector_.recorder_.set_wait_site(no_site);
  const std::int64_t duration = read_clock() - start_time_;
  SiteRecord& site = collector_.sites_[site_];
  ++site.wait_count;
  site.wait_time += duration;
  if (!is_coarse_ || Duration(duration) > max_coarse_resolution)
    site.max_wait_time = std::max(site.max_wait_time, duration);
  if (Profiler* profiler = collector_.get_profiler()) {
    site.wait_idle_time += duration - (profiler->get_issuer_busy_time() - start_busy_time_);
    profiler->record_wait(start_time_, site_);
  }
}

}  // namespace reprise
