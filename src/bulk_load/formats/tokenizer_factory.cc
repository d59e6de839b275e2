#include "bulk_load/formats/tokenizer_factory.h"

#include "records/copy_text.h"
#include "records/csv_tokenizer.h"

namespace sidedb {

std::unique_ptr<Tokenizer> create_tokenizer(const TextSyntax& syntax) {
  if (syntax.format == FileFormat::kCsv) return std::make_unique<CsvTokenizer>(syntax);
  return create_copy_text_tokenizer(syntax);
}

}  // namespace sidedb
