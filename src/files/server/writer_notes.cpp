#include "files/server/writer_notes.hpp"

#include <utility>

#include "encoding/document.hpp"

namespace reprise::files {

void WriterNotes::publish_note(const std::string& name, std::uint64_t epoch, nlohmann::json value, Expiry expiry) {
  std::unique_lock lock(mutex_);
  extend_expiry(name, expiry);
  auto& note = notes_[name];
  if (note.first > epoch || (note.first == epoch && note.second == value)) return;
  note = {epoch, std::move(value)};
  unsent_notes_[name] = note;
  lock.unlock();
  wake_agent_();
}

bool WriterNotes::renew_note(const std::string& name, std::uint64_t epoch, Expiry expiry) {
  const std::scoped_lock lock(mutex_);
  const auto note = notes_.find(name);
  if (note == notes_.end() || note->second.first < epoch) return false;
  extend_expiry(name, expiry);
  return true;
}

void WriterNotes::extend_expiry(const std::string& name, Expiry expiry) {
  Expiry& current = expiries_[name];
  current = {std::max(current.position, expiry.position), std::max(current.time, expiry.time)};
}

void WriterNotes::drop_expired_notes(std::uint64_t epoch, std::uint64_t acknowledged_position) {
  const auto now = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  const std::size_t dropped_count = std::erase_if(notes_, [&](const auto& entry) {
    const auto& [name, note] = entry;
    if (!name.starts_with(output_note_prefix) || note.first > epoch) return false;
    if (const Expiry expiry = expiries_[name]; expiry.position >= acknowledged_position || expiry.time > now)
      return false;
    expiries_.erase(name);
    unsent_notes_[name] = {epoch, nullptr};
    return true;
  });
  lock.unlock();
  if (dropped_count != 0) wake_agent_();
}

std::optional<nlohmann::json> WriterNotes::find_note(const std::string& name, std::uint64_t min_epoch) {
  const std::scoped_lock lock(mutex_);
  const auto note = notes_.find(name);
  if (note == notes_.end() || note->second.first < min_epoch) return std::nullopt;
  return std::make_optional(note->second.second);
}

void WriterNotes::send_notes(const std::function<void(std::string)>& send) {
  constexpr std::size_t max_batch_bytes = std::size_t{256} << 10;  // Without the last note.
  std::unique_lock lock(mutex_);
  if (unsent_notes_.empty()) return;
  nlohmann::json batch;
  for (std::size_t byte_count = 0; byte_count < max_batch_bytes && !unsent_notes_.empty();) {
    const auto note = unsent_notes_.extract(unsent_notes_.begin());
    batch[note.key()] = note.mapped();
    byte_count += note.key().size() + batch[note.key()].dump().size();
  }
  send(batch.dump());
  const bool has_more_notes = !unsent_notes_.empty();
  lock.unlock();
  if (has_more_notes) wake_agent_();
}

bool WriterNotes::is_unsent(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  return unsent_notes_.contains(name);
}

void WriterNotes::merge_notes(std::string_view bytes) {
  Notes received_notes = decode_json(bytes).get<Notes>();
  const std::scoped_lock lock(mutex_);
  for (auto& [name, note] : received_notes) {
    if (notes_[name].first > note.first) continue;
    if (note.second.is_null()) {
      notes_.erase(name);
      expiries_.erase(name);
    } else {
      notes_[name] = std::move(note);
    }
  }
}

}  // namespace reprise::files
