#pragma once

#include <starpu.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "peers/peer.hpp"

namespace bench {

/// Exits the process if `status`, the result of the StarPU function `name`, is an error.
inline void check_status(int status, const char* name) {
  if (status >= 0) return;
  std::fprintf(stderr, "%s failed: %s\n", name, std::strerror(-status));
  std::exit(1);
}

/// One StarPU handle for each tile, and the codelet of the stencil.
class StarpuStencil {
 public:
  /// `GetKey` reads the key from the codelet's argument.
  template <TaskKey (*GetKey)(void*)>
  static void run_task(void** buffers, void* argument) {
    const auto get_words = [buffers](int index) {
      return reinterpret_cast<std::uint64_t*>(STARPU_VARIABLE_GET_PTR(buffers[index]));
    };
    compute_stencil(get_words(0), get_words(1), get_words(2), get_words(3), GetKey(argument));
  }

  /// The tiles outside [begin, end) have no storage here.
  StarpuStencil(Peer& peer, starpu_cpu_func_t function, std::uint32_t begin, std::uint32_t end) {
    starpu_codelet_init(&codelet);
    codelet.cpu_funcs[0] = function;
    codelet.nbuffers = 4;
    codelet.modes[0] = codelet.modes[1] = codelet.modes[2] = STARPU_R;
    codelet.modes[3] = STARPU_W;
    for (std::uint32_t field = 0; field < handles.size(); ++field) {
      for (std::uint32_t tile = 0; tile < peer.get_options().tile_count; ++tile) {
        const bool is_local = tile >= begin && tile < end;
        const auto address = is_local ? reinterpret_cast<std::uintptr_t>(&peer.get_tile(field, tile)) : 0;
        starpu_variable_data_register(&handles[field].emplace_back(), is_local ? STARPU_MAIN_RAM : -1, address,
                                      sizeof(Tile));
      }
    }
  }

  [[nodiscard]] std::array<starpu_data_handle_t, 4> get_handles(const StencilTask& task) const {
    const auto& input = handles[task.input_field];
    return {input[task.left], input[task.key.tile], input[task.right], handles[1 - task.input_field][task.key.tile]};
  }
  void unregister_tiles() {
    for (const auto& field : handles) {
      for (starpu_data_handle_t handle : field) starpu_data_unregister(handle);
    }
  }

  starpu_codelet codelet;
  std::array<std::vector<starpu_data_handle_t>, 2> handles;
};

}  // namespace bench
