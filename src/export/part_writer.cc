#include "export/part_writer.h"

#include <set>

#include "export/export_destination.h"

namespace sidedb {

Result<std::unique_ptr<PartWriter>> PartWriter::create(const WriteExportPart& request,
                                                       std::vector<ResultColumn> columns, uint64_t file_bytes,
                                                       Environment& environment) {
  if (columns.empty()) return Error{ErrorCode::kFeatureNotSupported, "an export needs at least one column"};
  std::set<std::string_view> names;
  for (const ResultColumn& column : columns) {
    if (!names.insert(column.name).second)
      return make_error(ErrorCode::kDuplicateColumn, "the export would have two columns named \"{}\"", column.name);
  }
  SIDEDB_ASSIGN(std::shared_ptr<ObjectStore> store, open_export_store(request.url, environment));
  return std::unique_ptr<PartWriter>(new PartWriter(request, std::move(columns), file_bytes, std::move(store)));
}

FileEncoder& PartWriter::get_encoder() {
  if (!encoder_)
    encoder_ = request_.format == ExportFormat::kCsv ? create_csv_encoder(columns_) : create_parquet_encoder(columns_);
  return *encoder_;
}

Status PartWriter::append_row(std::span<const Value> values) {
  ++row_count_;
  return get_encoder().append_row(values);
}

Status PartWriter::store_file_if_full() {
  if (!encoder_ || encoder_->get_encoded_bytes() < file_bytes_) return Ok{};
  return store_file();
}

Status PartWriter::store_file() {
  SIDEDB_ASSIGN(const std::string contents, get_encoder().finish_file());
  encoder_.reset();
  const std::string name = fmt::format("{}-{:05}.{}", request_.name_prefix, result_.files.size(),
                                       request_.format == ExportFormat::kCsv ? "csv" : "parquet");
  result_.files.push_back({name, std::exchange(row_count_, 0), contents.size()});
  return store_->put_object(format_staging_name(name), contents);
}

Result<ExportedFiles> PartWriter::finish_part() {
  if (encoder_ || (request_.writes_empty_file && result_.files.empty())) SIDEDB_TRY(store_file());
  for (const ResultColumn& column : columns_) result_.columns.push_back({column.name, format_type_name(column.type)});
  return std::move(result_);
}

}  // namespace sidedb
