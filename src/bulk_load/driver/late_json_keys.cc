#include "bulk_load/driver/late_json_keys.h"

#include "bulk_load/formats/field_names.h"
#include "bulk_load/formats/json_lines.h"
#include "bulk_load/formats/text_decoding.h"
#include "bulk_load/input/input_errors.h"

namespace sidedb {
namespace {

// Moves the keys of missing_names that occur in the file to its header.
Status search_json_keys(File& source, InputFile& file, std::set<std::string>& missing_names) {
  const char terminator = file.syntax.line_terminator;
  std::string text;
  uint64_t title_bytes = file.data_begin;
  const auto search_lines = [&](size_t size) {
    // The map tasks report a malformed line.
    const auto keys = list_json_keys(std::string_view(text).substr(0, size), terminator);
    text.erase(0, size);
    if (!keys) return;
    for (const std::string& key : *keys) {
      if (missing_names.erase(normalize_name(key)) > 0) file.header.push_back(key);
    }
  };
  const Status status = decode_text(source, file.compression, file.encoding, [&](std::string_view bytes) -> Status {
    const size_t skipped_bytes = std::min<uint64_t>(title_bytes, bytes.size());
    title_bytes -= skipped_bytes;
    bytes.remove_prefix(skipped_bytes);
    text += bytes;
    if (bytes.find(terminator) != std::string_view::npos) search_lines(text.rfind(terminator) + 1);
    if (text.size() > kMaximumRecordBytes) return make_record_size_error();
    if (missing_names.empty()) return Error{ErrorCode::kQueryCanceled};
    return Ok{};
  });
  if (missing_names.empty()) return Ok{};
  SIDEDB_TRY(status);
  search_lines(text.size());
  return Ok{};
}

}  // namespace

Status find_late_json_keys(const Table& table, std::span<ListedFile* const> files) {
  std::set<std::string> missing_names;
  for (const Column& column : table.columns) {
    if (!column.is_generated()) missing_names.insert(normalize_name(column.name));
  }
  for (const ListedFile* listed : files) {
    for (const std::string& key : listed->file->header) missing_names.erase(normalize_name(key));
    // A partition directory may supply the column.
    std::erase_if(missing_names,
                  [&](const std::string& name) { return listed->file->path.find(name + "=") != std::string::npos; });
  }
  for (ListedFile* listed : files) {
    if (missing_names.empty()) break;
    SIDEDB_ASSIGN(const std::shared_ptr<File> source, listed->open_on_driver());
    const auto file = std::make_shared<InputFile>(*listed->file);
    if (const Status status = search_json_keys(*source, *file, missing_names); !status)
      return add_location(status.get_error(), file->path);
    listed->file = file;
  }
  return Ok{};
}

}  // namespace sidedb
