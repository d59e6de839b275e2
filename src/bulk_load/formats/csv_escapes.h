// Rewrites CSV that has an escape character, as with COPY's ESCAPE, into CSV with doubled quotes. Only that can be
// divided by the parity of its quotes. Line numbers do not change.
#pragma once

#include "bulk_load/formats/text_decoding.h"

namespace sidedb {

struct CsvEscape {
  char character = '\\';
  uint64_t title_line_count = 0;  // the first lines, which are not CSV
};

// As decode_text(), followed by the rewrite if escape is set.
Status decode_escaped_text(File& file, Compression compression, const std::string& encoding,
                           std::optional<CsvEscape> escape, TextSink sink);

}  // namespace sidedb
