// The syntax of a text that holds one record after another.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace sidedb {

constexpr uint64_t kMaximumRecordBytes = uint64_t{64} << 20;

enum class FileFormat : uint8_t { kCsv, kText /* of COPY */, kJsonLines, kParquet };

struct TextSyntax {
  FileFormat format = FileFormat::kCsv;  // never kParquet, which is decoded to kText
  char delimiter = ',';
  char line_terminator = '\n';  // LF, which may follow a CR, or CR
  std::string null_text;
  // For kCsv. A text can be divided for parallel reading only with these defaults.
  char quote = '"';
  char escape = '"';
};

// A view.
struct TextField {
  std::string_view text;
  bool is_null = false;
};

}  // namespace sidedb
