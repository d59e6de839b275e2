#include "fuzz/mutator.h"

namespace sidedb {

uint64_t Mutator::mutate_integer(uint64_t value) {
  switch (draw_integer(6)) {
    case 0:
      return value + draw_integer(5) - 2;
    case 1:
      return value + draw_integer(2001) - 1000;
    case 2:
      return draw_integer(5);
    case 3:
      return (uint64_t{1} << draw_integer(64)) - draw_integer(2);
    case 4:
      return (uint64_t{1} << (draw_integer(2) == 0 ? 31 : 63)) - draw_integer(2);
    default:
      return UINT64_MAX - draw_integer(2);
  }
}

void Mutator::overwrite_bytes(std::span<char> bytes) {
  if (bytes.empty()) return;
  bytes = bytes.subspan(draw_integer(draw_integer(2) == 0 ? std::min<size_t>(bytes.size(), 24) : bytes.size()));
  const size_t size = std::min(bytes.size(), draw_integer(2) == 0 ? 1 : size_t{1} << draw_integer(4));
  uint64_t word = 0;
  std::memcpy(&word, bytes.data(), size);
  word = mutate_integer(word);
  std::memcpy(bytes.data(), &word, size);
}

void Mutator::mutate_bytes(std::string& bytes) {
  const size_t offset = draw_integer(bytes.size() + 1);
  const size_t size = 1 + draw_integer(size_t{1} << draw_integer(6));
  switch (draw_integer(8)) {
    case 0:
      bytes.resize(draw_integer(2) == 0 ? 0 : offset);
      break;
    case 1:
      bytes.erase(offset, size);
      break;
    case 2:
      bytes.insert(offset, size, static_cast<char>(mutate_integer(0)));
      break;
    case 3:
    case 4:
      bytes.insert(offset, bytes.substr(draw_integer(bytes.size() + 1), size));
      break;
    default:
      overwrite_bytes(bytes);
  }
}

}  // namespace sidedb
