#include "messaging/credit_window.hpp"

namespace reprise {
namespace {

/// Bounds the state for a peer that seldom replies, and so seldom returns credit.
constexpr std::size_t max_early_group_count = 32;

}  // namespace

bool CreditWindow::take_early_credit(std::uint64_t position, std::size_t bytes) {
  if (early_bytes_ + bytes > credit_bytes_) return false;
  if (early_groups_.empty() || early_groups_.back().bytes >= credit_bytes_ / max_early_group_count) {
    early_groups_.emplace_back();
  }
  EarlyGroup& group = early_groups_.back();
  group.last_position = std::max(group.last_position, position);
  group.bytes += bytes;
  early_bytes_ += bytes;
  return true;
}

void CreditWindow::return_credit(std::uint64_t released_position) {
  released_position_ = released_position;
  if (released_position > requested_position_) requested_position_ = no_position;
  for (; !early_groups_.empty() && early_groups_.front().last_position < released_position; early_groups_.pop_front()) {
    early_bytes_ -= early_groups_.front().bytes;
  }
}

std::optional<CreditWindow::DeferredMessage> CreditWindow::take_deferred_message() {
  const auto oldest = deferred_.begin();
  if (deferred_.empty() || !take_credit(oldest->first, oldest->second.payload->size())) return std::nullopt;
  return std::move(deferred_.extract(oldest).mapped());
}

std::uint64_t CreditWindow::take_credit_request() {
  std::uint64_t position = get_oldest_deferred_position();
  if (is_low() && requested_position_ == no_position) {
    position = std::min(position, early_groups_[early_groups_.size() / 2].last_position);
  }
  return position < requested_position_ ? requested_position_ = position : no_position;
}

}  // namespace reprise
