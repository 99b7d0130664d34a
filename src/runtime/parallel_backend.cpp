#include "runtime/backend.hpp"

namespace reprise {
std::unique_ptr<Backend> create_parallel_backend(Stream& stream) { return create_sequential_backend(stream); }
}  // namespace reprise
