#include "loader/formats/tokenizer_factory.h"

#include "loader/formats/json_lines.h"
#include "records/copy_text.h"
#include "records/csv_tokenizer.h"

namespace sidedb {

std::unique_ptr<Tokenizer> create_tokenizer(const TextSyntax& syntax, std::span<const std::string> field_names,
                                            bool requires_all_fields) {
  if (syntax.format == FileFormat::kCsv) return std::make_unique<CsvTokenizer>(syntax);
  if (syntax.format == FileFormat::kJsonLines) return create_json_tokenizer(syntax, field_names, requires_all_fields);
  return create_copy_text_tokenizer(syntax);
}

}  // namespace sidedb
