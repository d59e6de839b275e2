// A frame is the checksummed unit of a segment file that holds a row block or a column copy: a zero byte, the frame's
// size, the payload and a checksum. The checksum's seed is the frame's file offset, so a misplaced frame fails too.
#pragma once

#include <optional>

#include "common/bytes.h"

namespace sidedb {

constexpr size_t kFrameHeaderBytes = 1 + sizeof(uint32_t);
constexpr size_t kFrameOverheadBytes = kFrameHeaderBytes + sizeof(uint64_t);

// frame has its final size and its payload. Writes its header and its checksum, and returns the checksum.
inline uint64_t seal_frame(char* frame, size_t frame_bytes, uint64_t file_offset) {
  frame[0] = 0;
  store_fixed(frame + 1, static_cast<uint32_t>(frame_bytes));
  const uint64_t checksum = compute_checksum({frame, frame_bytes - sizeof(uint64_t)}, file_offset);
  store_fixed(frame + frame_bytes - sizeof(uint64_t), checksum);
  return checksum;
}

// The size of the frame that bytes starts with. Zero if bytes is too short or starts with a plain page.
inline size_t read_frame_size(std::string_view bytes) {
  return bytes.size() < kFrameHeaderBytes || bytes[0] != 0 ? 0 : load_fixed<uint32_t>(&bytes[1]);
}

// Returns nullopt unless frame is exactly one intact frame. At least 8 readable bytes follow the payload.
inline std::optional<std::string_view> verify_frame(std::string_view frame, uint64_t file_offset) {
  if (frame.size() < kFrameOverheadBytes || read_frame_size(frame) != frame.size()) return std::nullopt;
  const size_t checksum_offset = frame.size() - sizeof(uint64_t);
  if (compute_checksum(frame.substr(0, checksum_offset), file_offset) != load_fixed<uint64_t>(&frame[checksum_offset]))
    return std::nullopt;
  return frame.substr(kFrameHeaderBytes, frame.size() - kFrameOverheadBytes);
}

}  // namespace sidedb
