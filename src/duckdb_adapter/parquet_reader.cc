#include "duckdb_adapter/parquet_reader.h"

#include <fmt/ranges.h>

#include <duckdb/common/virtual_file_system.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/extension_helper.hpp>

#include "duckdb_adapter/duckdb_library.h"
#include "duckdb_adapter/errors.h"

namespace sidedb {
namespace {

constexpr const char* kInputPath = "sidedb://input";
constexpr uint64_t kMetadataMemoryBytes = uint64_t{256} << 20;

// Serves one open File under kInputPath.
class SingleFileSystem final : public duckdb::FileSystem {
 public:
  explicit SingleFileSystem(File& file) : file_(file), size_bytes_(get_or_throw(file.get_size())) {}

  duckdb::unique_ptr<duckdb::FileHandle> OpenFile(const std::string& path, duckdb::FileOpenFlags flags,
                                                  duckdb::optional_ptr<duckdb::FileOpener> /*opener*/) override {
    return duckdb::make_uniq<Handle>(*this, path, flags);
  }
  using FileSystem::Read;
  void Read(duckdb::FileHandle& /*handle*/, void* buffer, int64_t size, idx_t offset) override {
    const std::span bytes(static_cast<char*>(buffer), size);
    if (offset > size_bytes_ || get_or_throw(file_.read(offset, bytes)) != bytes.size()) {
      throw_error(make_error(ErrorCode::kBadCopyFileFormat, "the file ends before offset {}", offset + size));
    }
  }
  int64_t GetFileSize(duckdb::FileHandle& /*handle*/) override { return static_cast<int64_t>(size_bytes_); }
  duckdb::timestamp_t GetLastModifiedTime(duckdb::FileHandle& /*handle*/) override { return duckdb::timestamp_t(0); }
  duckdb::vector<duckdb::OpenFileInfo> Glob(const std::string& path, duckdb::FileOpener* /*opener*/) override {
    return {path};
  }
  bool CanHandleFile(const std::string& path) override { return path == kInputPath; }
  bool CanSeek() override { return true; }
  bool OnDiskFile(duckdb::FileHandle& /*handle*/) override { return true; }
  std::string GetName() const override { return "SingleFileSystem"; }

 private:
  struct Handle final : duckdb::FileHandle {
    using FileHandle::FileHandle;
    void Close() override {}
  };

  File& file_;
  const uint64_t size_bytes_;
};

// Its methods throw.
class ParquetDatabase {
 public:
  ParquetDatabase(File& file, uint64_t memory_bytes) {
    get_or_throw(check_duckdb_version());
    duckdb::DBConfig config;
    config.options.maximum_threads = 1;
    config.options.maximum_memory = memory_bytes;
    config.options.use_temporary_directory = false;
    config.options.enable_external_file_cache = false;
    config.options.load_extensions = false;
    config.options.autoload_known_extensions = false;
    config.options.autoinstall_known_extensions = false;
    duckdb::DuckDB& database = database_.emplace(nullptr, &config);
    for (const char* extension : {"core_functions", "json", "parquet"}) {
      if (duckdb::ExtensionHelper::LoadExtension(database, extension) != duckdb::ExtensionLoadResult::LOADED_EXTENSION)
        throw_error(make_error(ErrorCode::kConfigFileError, "libduckdb lacks the built-in extension {}", extension));
    }
    database.GetFileSystem().RegisterSubSystem(duckdb::make_uniq<SingleFileSystem>(file));
    connection_.emplace(database);
    run_query("SET disabled_filesystems = 'LocalFileSystem'");
  }

  duckdb::unique_ptr<duckdb::QueryResult> run_query(const std::string& query) {
    duckdb::unique_ptr<duckdb::QueryResult> result = connection_->SendQuery(query);
    if (result->HasError()) result->ThrowError();
    return result;
  }

  // A result without rows.
  duckdb::unique_ptr<duckdb::QueryResult> read_columns() {
    return run_query(fmt::format("SELECT * FROM read_parquet('{}') LIMIT 0", kInputPath));
  }

 private:
  std::optional<duckdb::DuckDB> database_;
  std::optional<duckdb::Connection> connection_;
};

// Null at the end. Throws.
duckdb::unique_ptr<duckdb::DataChunk> fetch_chunk(duckdb::QueryResult& result) {
  duckdb::unique_ptr<duckdb::DataChunk> chunk = result.Fetch();
  if (result.HasError()) result.ThrowError();
  return chunk;
}

std::string write_text_conversion(size_t column_index, const duckdb::LogicalType& type) {
  using enum duckdb::LogicalTypeId;
  std::string column = fmt::format("#{}", column_index + 1);
  if (type.id() == BLOB) return column;
  if (type.IsNested()) return fmt::format("to_json({})::VARCHAR", column);
  if (type.id() == DATE || type.id() == TIMESTAMP || type.id() == TIMESTAMP_TZ) {
    return fmt::format("replace({}::VARCHAR, '(BC)', 'BC')", column);
  }
  return column + "::VARCHAR";
}

Status visit_chunk_rows(duckdb::DataChunk& chunk, absl::FunctionRef<Status(ParquetRow)> visit) {
  std::vector<std::optional<std::string_view>> values(chunk.ColumnCount());
  for (idx_t row = 0; row < chunk.size(); ++row) {
    for (size_t i = 0; i < values.size(); ++i) {
      values[i].reset();
      if (duckdb::FlatVector::IsNull(chunk.data[i], row)) continue;
      const duckdb::string_t& text = reinterpret_cast<const duckdb::string_t*>(chunk.data[i].GetData())[row];
      values[i].emplace(text.GetData(), text.GetSize());
    }
    SIDEDB_TRY(visit(values));
  }
  return Ok{};
}

// Like catch_errors(). The queries are fixed, so DuckDB's own errors are due to the file.
template <typename Function>
std::invoke_result_t<Function> catch_file_errors(Function function) {
  auto result = catch_errors([&] { return Result<std::optional<std::invoke_result_t<Function>>>(function()); });
  if (result) return **std::move(result);
  const Error& error = result.get_error();
  if (error.code == ErrorCode::kConfigFileError) return error;
  if (error.code == ErrorCode::kOutOfMemory) {
    return make_error(ErrorCode::kProgramLimitExceeded, "the Parquet pages are too large: {}", error.message);
  }
  return make_error(ErrorCode::kBadCopyFileFormat, "invalid Parquet data: {}", error.message);
}

}  // namespace

Result<ParquetDescription> describe_parquet_file(File& file) {
  return catch_file_errors([&]() -> Result<ParquetDescription> {
    ParquetDatabase database(file, kMetadataMemoryBytes);
    ParquetDescription description;
    const auto columns = database.read_columns();
    for (size_t i = 0; i < columns->names.size(); ++i) {
      description.columns.push_back({columns->names[i], columns->types[i].id() == duckdb::LogicalTypeId::BLOB});
    }
    const auto groups = database.run_query(fmt::format(
        "SELECT row_group_num_rows FROM parquet_metadata('{}') WHERE column_id = 0 ORDER BY row_group_id", kInputPath));
    while (const auto chunk = fetch_chunk(*groups)) {
      for (idx_t row = 0; row < chunk->size(); ++row) {
        description.group_row_counts.push_back(chunk->GetValue(0, row).GetValue<uint64_t>());
      }
    }
    return description;
  });
}

Status read_parquet_rows(File& file, uint64_t first_row, uint64_t row_count, uint64_t memory_bytes,
                         absl::FunctionRef<Status(ParquetRow)> visit) {
  return catch_file_errors([&]() -> Status {
    ParquetDatabase database(file, memory_bytes);
    std::vector<std::string> conversions;
    for (const auto columns = database.read_columns(); const duckdb::LogicalType& type : columns->types) {
      conversions.push_back(write_text_conversion(conversions.size(), type));
    }
    const auto rows =
        database.run_query(fmt::format("SELECT {} FROM read_parquet('{}', file_row_number = true) WHERE "
                                       "file_row_number >= {} AND file_row_number < {}",
                                       fmt::join(conversions, ", "), kInputPath, first_row, first_row + row_count));
    uint64_t visited_count = 0;
    while (const auto chunk = fetch_chunk(*rows)) {
      SIDEDB_TRY(visit_chunk_rows(*chunk, visit));
      visited_count += chunk->size();
    }
    if (visited_count == row_count) return Ok{};
    return make_error(ErrorCode::kBadCopyFileFormat, "invalid Parquet data: {} rows where the metadata lists {}",
                      visited_count, row_count);
  });
}

}  // namespace sidedb
