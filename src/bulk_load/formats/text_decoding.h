// Turns a compressed file, or one in another character encoding, into UTF-8 text.
#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/file_system.h"

namespace sidedb {

enum class Compression : uint8_t { kNone, kGzip, kZstd };

// Receives consecutive pieces of a text. Its error ends the decoding.
using TextSink = absl::FunctionRef<Status(std::string_view)>;

// kInvalidParameterValue unless iconv or PostgreSQL has an encoding of this name. An empty name means UTF-8.
Status check_encoding_name(const std::string& encoding);
bool is_utf8_encoding(std::string_view encoding);

// Blocks. A stream that is truncated or fails its checksum is kBadCopyFileFormat. An empty encoding converts nothing.
Status decode_text(File& file, Compression compression, const std::string& encoding, TextSink sink);

}  // namespace sidedb
