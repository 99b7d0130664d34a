#include "detectors/detector.hpp"
#include "stream/node_context.hpp"
#include "tracing/tracer.hpp"

namespace bench {
namespace {

/// What the runtime stores for a launch with four accesses, so that the dictionary holds as many entries as there.
constexpr std::size_t launch_bytes = 6 * sizeof(std::uint64_t);

struct TokenFragment : reprise::DictionaryEntry {
  std::vector<std::uint64_t> tokens;
  [[nodiscard]] bool has_same_content(const TokenFragment& other) const { return tokens == other.tokens; }
};

class ChunkingDetector final : public Detector {
 public:
  explicit ChunkingDetector(const reprise::TracerOptions& options)
      : chunker_(reprise::Tracer::get_fragment_limits(options)),
        dictionary_(options.cache_bytes, reprise::Tracer::get_probation_bytes(options), [](TokenFragment&) {}) {}

  void append_tokens(std::span<const TokenRecord> records, std::vector<Segment>& segments) override {
    for (const TokenRecord& record : records) {
      if (record.boundary != TokenRecord::Boundary::none) release_tokens(segments);
      draft_.tokens.push_back(record.token);
      draft_.hash = reprise::detail::mix_hash(draft_.hash, record.token);
      if (chunker_.append(record.token, record.weight)) release_tokens(segments);
    }
  }

  void release_tokens(std::vector<Segment>& segments) override {
    if (draft_.tokens.empty()) return;
    draft_.bytes = sizeof(reprise::Fragment) + draft_.tokens.size() * launch_bytes;
    const TokenFragment* stored = dictionary_.find_or_admit(draft_);
    segments.push_back(
        {draft_.tokens.size(), stored != nullptr ? stored->id : 0, stored != nullptr && stored->hit_count != 0});
    chunker_.start_chunk(draft_.tokens.back());
    draft_.tokens.clear();
    draft_.hash = 0;
  }

 private:
  reprise::Chunker chunker_;
  reprise::Dictionary<TokenFragment> dictionary_;
  TokenFragment draft_;
};

}  // namespace

std::unique_ptr<Detector> create_chunking_detector(std::uint32_t mean_fragment_length) {
  return std::make_unique<ChunkingDetector>(reprise::TracerOptions{
      .mean_fragment_length = mean_fragment_length, .cache_bytes = reprise::RuntimeOptions().trace_cache_bytes});
}

}  // namespace bench
