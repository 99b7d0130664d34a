// The task on the last node throws an exception whose message has argv[1] bytes.
#include <reprise/reprise.hpp>

void check_level(reprise::ReadWrite<long>, std::size_t message_size) {
  throw std::runtime_error(std::string(message_size, '.'));
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  runtime.launch<check_level>(level[tiles[2]], std::stoul(arguments[1]));
  runtime.read(level[tiles[2]]);
}
