#include "execution/result_buffer.hpp"

#include "stream/combination.hpp"

namespace reprise {

ResultBuffer::ResultBuffer(std::shared_ptr<ResultLayout> layout, FutureState& list, std::uint64_t fragment_index)
    : layout_(std::move(layout)),
      fragment_index_(fragment_index),
      value_bytes_(list.type.size),
      scalar_(list.type.scalar),
      list_(&list) {
  // The stamps of a reused buffer are those of an earlier fragment.
  if (layout_->free_buffers.empty()) layout_->free_buffers.emplace_back(layout_->line_count);
  lines_ = std::move(layout_->free_buffers.back());
  layout_->free_buffers.pop_back();
  memory_ = reinterpret_cast<char*>(lines_.data());
  list.result_buffer = this;
}

ResultBuffer::~ResultBuffer() {
  if (list_ != nullptr) list_->result_buffer = nullptr;
  if (result_) (*result_)->result_buffer = nullptr;
  layout_->free_buffers.push_back(std::move(lines_));
}

bool ResultBuffer::attach_reduction(Reduction reduction, FutureState& result) {
  if (list_ == nullptr || result_) return false;
  reduction_ = reduction;
  environment_ = get_float_environment();
  result_.emplace(result);
  result.result_buffer = this;
  return true;
}

std::string ResultBuffer::fold_results(std::vector<const char*>& addresses) const {
  addresses.clear();
  for (const std::uint32_t offset : layout_->value_offsets) addresses.push_back(get_address(offset));
  const FloatEnvironmentScope scope(environment_);
  return fold_sequence(reduction_, scalar_, value_bytes_, addresses);
}

void ResultBuffer::complete_futures(std::vector<const char*>& addresses) {
  FutureState& list = *std::exchange(list_, nullptr);
  list.result_buffer = nullptr;
  // The launch record holds one reference. With no other, nothing can read the list.
  if (list.handle_count != 0 || list.reference_count > 1) {
    for (std::size_t point = 0; point < layout_->value_offsets.size(); ++point)
      list.add_result(list.position + point, {get_address(layout_->value_offsets[point]), value_bytes_});
  }
  if (!result_) return;
  (*result_)->value = fold_results(addresses);
  (*result_)->set_ready();
}

}  // namespace reprise
