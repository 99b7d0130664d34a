#include "execution/result_buffer.hpp"

#include "stream/combination.hpp"

#include "platform/experiment.hpp"
namespace reprise {

std::string BufferedReduction::fold_results(std::vector<const char*>& addresses) const {
  addresses.clear();
  for (const std::uint32_t offset : layout->value_offsets) addresses.push_back(memory + offset);
  const FloatEnvironmentScope scope(environment);
  return fold_sequence(reduction, type.scalar, type.size, addresses);
}

ResultBuffer::ResultBuffer(std::shared_ptr<ResultLayout> layout, FutureState& list, std::uint64_t fragment_index)
    : layout_(std::move(layout)), last_fragment_index_(fragment_index), list_(&list) {
  // The stamps of a reused buffer are those of an earlier fragment.
  if (layout_->free_buffers.empty()) layout_->free_buffers.emplace_back(layout_->line_count);
  lines_ = std::move(layout_->free_buffers.back());
  layout_->free_buffers.pop_back();
  reduction_ = {.layout = layout_.get(),
                .memory = reinterpret_cast<char*>(lines_.data()),
                .fragment_index = fragment_index,
                .type = list.type};
  list.result_buffer = this;
}

ResultBuffer::~ResultBuffer() {
  if (list_ != nullptr) list_->result_buffer = nullptr;
  if (result_) (*result_)->result_buffer = nullptr;
  layout_->free_buffers.push_back(std::move(lines_));
}

bool ResultBuffer::attach_reduction(Reduction reduction, FutureState& result) {
  if (result_) return false;
  reduction_.reduction = reduction;
  reduction_.environment = get_float_environment();
  result_.emplace(result);
  result.result_buffer = this;
  return true;
}

void ResultBuffer::complete_futures(std::vector<const char*>& addresses) {
  FutureState& list = *std::exchange(list_, nullptr);
  list.result_buffer = nullptr;
  // The launch record holds one reference. With no other, nothing can read the list.
  if (list.handle_count != 0 || list.reference_count > 1) {
    for (std::size_t index = 0; index < layout_->points.size(); ++index) {
      list.add_result(list.position + layout_->points[index],
                      {get_memory() + layout_->value_offsets[index], list.type.size});
    }
  }
  if (!result_) return;
  if (!has_switch(16) || (*result_)->handle_count != 0 || !(*result_)->waiters.empty()) (*result_)->value = reduction_.fold_results(addresses);
  (*result_)->set_ready();
}

}  // namespace reprise
