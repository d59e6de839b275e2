// The syntax of a text that holds one record after another.
#pragma once

#include <string_view>

#include "loader/read_options.h"

namespace sidedb {

struct TextSyntax {
  FileFormat format = FileFormat::kCsv;  // never kParquet, which is decoded to kText
  char delimiter = ',';
  char line_terminator = '\n';  // LF, which may follow a CR, or CR
  std::string null_text;
};

// A view.
struct TextField {
  std::string_view text;
  bool is_null = false;
};

}  // namespace sidedb
