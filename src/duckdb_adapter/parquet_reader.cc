#include "duckdb_adapter/parquet_reader.h"

#include <fmt/ranges.h>

#include <duckdb/common/virtual_file_system.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/extension_helper.hpp>

#include "duckdb_adapter/errors.h"

namespace sidedb {
namespace {

constexpr const char* kInputPath = "sidedb://input";

// Serves one file under kInputPath.
class SingleFileSystem final : public duckdb::FileSystem {
 public:
  explicit SingleFileSystem(const PhysicalParquetFile& input)
      : input_(input), size_bytes_(input.footer_offset + input.footer.size()) {}

  duckdb::unique_ptr<duckdb::FileHandle> OpenFile(const std::string& path, duckdb::FileOpenFlags flags,
                                                  duckdb::optional_ptr<duckdb::FileOpener> /*opener*/) override {
    return duckdb::make_uniq<Handle>(*this, path, flags);
  }
  using FileSystem::Read;
  void Read(duckdb::FileHandle& /*handle*/, void* buffer, int64_t size, idx_t offset) override {
    const std::span bytes(static_cast<char*>(buffer), size);
    const std::span data =
        bytes.first(std::min(bytes.size(), input_.footer_offset - std::min(offset, input_.footer_offset)));
    if (offset > size_bytes_ || bytes.size() > size_bytes_ - offset ||
        get_or_throw(input_.file.read(offset, data)) != data.size()) {
      throw_error(make_error(ErrorCode::kBadCopyFileFormat, "the file ends before offset {}", offset + size));
    }
    if (const std::span rest = bytes.subspan(data.size()); !rest.empty()) {
      input_.footer.copy(rest.data(), rest.size(), offset + data.size() - input_.footer_offset);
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

  const PhysicalParquetFile& input_;
  const uint64_t size_bytes_;
};

// Its methods throw.
class ParquetDatabase {
 public:
  ParquetDatabase(const PhysicalParquetFile& input, uint64_t memory_bytes) {
    duckdb::DBConfig config;
    config.options.maximum_threads = 1;
    config.options.maximum_memory = memory_bytes;
    config.options.use_temporary_directory = false;
    config.options.enable_external_file_cache = false;
    config.options.load_extensions = false;
    config.options.autoload_known_extensions = false;
    config.options.autoinstall_known_extensions = false;
    duckdb::DuckDB& database = database_.emplace(nullptr, &config);
    for (const char* extension : {"core_functions", "parquet"}) {
      if (duckdb::ExtensionHelper::LoadExtension(database, extension) != duckdb::ExtensionLoadResult::LOADED_EXTENSION)
        throw_error(make_error(ErrorCode::kConfigFileError, "libduckdb lacks the built-in extension {}", extension));
    }
    database.GetFileSystem().RegisterSubSystem(duckdb::make_uniq<SingleFileSystem>(input));
    connection_.emplace(database);
    run_query("SET disabled_filesystems = 'LocalFileSystem'");
    // The statistics are ordered by the logical types that the footer no longer has.
    run_query("SET disabled_optimizers = 'statistics_propagation'");
  }

  duckdb::unique_ptr<duckdb::QueryResult> run_query(const std::string& query) {
    duckdb::unique_ptr<duckdb::QueryResult> result = connection_->SendQuery(query);
    if (result->HasError()) result->ThrowError();
    return result;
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

ParquetVector view_vector(duckdb::Vector& vector, idx_t row_count) {
  vector.Flatten(row_count);
  ParquetVector view{duckdb::FlatVector::Validity(vector).GetData(), reinterpret_cast<const char*>(vector.GetData())};
  const duckdb::PhysicalType type = vector.GetType().InternalType();
  if (type == duckdb::PhysicalType::LIST) {
    view.children.push_back(view_vector(duckdb::ListVector::GetEntry(vector), duckdb::ListVector::GetListSize(vector)));
  } else if (type == duckdb::PhysicalType::STRUCT) {
    for (const auto& child : duckdb::StructVector::GetEntries(vector)) {
      view.children.push_back(view_vector(*child, row_count));
    }
  } else if (type != duckdb::PhysicalType::VARCHAR) {
    view.value_bytes = duckdb::GetTypeIdSize(type);
  }
  return view;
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

std::string_view ParquetVector::get_bytes(size_t row) const {
  if (value_bytes != 0) return {data + row * value_bytes, value_bytes};
  const duckdb::string_t& bytes = reinterpret_cast<const duckdb::string_t*>(data)[row];
  return {bytes.GetData(), bytes.GetSize()};
}

std::ranges::iota_view<size_t, size_t> ParquetVector::list_elements(size_t row) const {
  if (is_null(row)) return {};
  const duckdb::list_entry_t& entry = reinterpret_cast<const duckdb::list_entry_t*>(data)[row];
  return std::views::iota(entry.offset, entry.offset + entry.length);
}

Status read_parquet_vectors(const PhysicalParquetFile& input, uint64_t memory_bytes, ParquetVisitor visit) {
  return catch_file_errors([&]() -> Status {
    ParquetDatabase database(input, memory_bytes);
    const auto rows = database.run_query(
        fmt::format("SELECT {} FROM read_parquet('{}')", fmt::join(input.column_names, ", "), kInputPath));
    while (const auto chunk = fetch_chunk(*rows)) {
      std::vector<ParquetVector> columns;
      for (duckdb::Vector& vector : chunk->data) columns.push_back(view_vector(vector, chunk->size()));
      SIDEDB_TRY(visit(columns, chunk->size()));
    }
    return Ok{};
  });
}

}  // namespace sidedb
