#include "files/server/writer_notes.hpp"

#include <utility>

#include "encoding/document.hpp"

namespace reprise::files {

void WriterNotes::publish_note(const std::string& name, std::uint64_t epoch, nlohmann::json value) {
  std::unique_lock lock(mutex_);
  auto& note = notes_[name];
  if (note.first > epoch || (note.first == epoch && note.second == value)) return;
  note = {epoch, std::move(value)};
  unsent_notes_[name] = note;
  lock.unlock();
  wake_agent_();
}

std::optional<nlohmann::json> WriterNotes::find_note(const std::string& name, std::uint64_t min_epoch) {
  const std::scoped_lock lock(mutex_);
  const auto note = notes_.find(name);
  if (note == notes_.end() || note->second.first < min_epoch) return std::nullopt;
  return std::make_optional(note->second.second);
}

std::string WriterNotes::take_unsent_notes() {
  const std::scoped_lock lock(mutex_);
  return unsent_notes_.empty() ? "" : nlohmann::json(std::exchange(unsent_notes_, {})).dump();
}

void WriterNotes::merge_notes(std::string_view bytes) {
  Notes received_notes = decode_json(bytes).get<Notes>();
  const std::scoped_lock lock(mutex_);
  for (auto& [name, note] : received_notes) {
    if (notes_[name].first <= note.first) notes_[name] = std::move(note);
  }
}

}  // namespace reprise::files
