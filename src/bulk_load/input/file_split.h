// A byte range of a file's text, as the input of a task.
#pragma once

#include "bulk_load/formats/text_split.h"
#include "bulk_load/input/row_layout.h"

namespace sidedb {

struct FileSplit {
  std::shared_ptr<const InputFile> file;
  SplitRange range;
  RowLayout layout;
  std::optional<SplitText> text;  // nullopt: the loader reads the imported file
  NodeName decoder;               // if not empty, the loader from which the text is fetched
};

}  // namespace sidedb
