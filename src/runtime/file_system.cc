#include "runtime/file_system.h"

#include <filesystem>

#include "common/bytes.h"

namespace sidedb {

Result<std::string> FileSystem::resolve_path(const std::string& path) {
  return std::filesystem::path(path).lexically_normal().string();
}

Result<bool> FileSystem::rename_file_without_replacing(const std::string& source, const std::string& destination) {
  const auto existing = open_file(destination, OpenMode::kRead, Caching::kBuffered);
  if (existing) return false;
  if (!existing.has_error(ErrorCode::kUndefinedFile)) return existing.get_error();
  SIDEDB_TRY(rename_file(source, destination));
  return true;
}

Status replace_file(FileSystem& file_system, const std::string& path, std::string_view contents) {
  const std::string temporary_path = path + ".tmp";
  SIDEDB_ASSIGN(const auto file, file_system.open_file(temporary_path, OpenMode::kCreate, Caching::kBuffered));
  SIDEDB_TRY(file->write(0, contents));
  SIDEDB_TRY(file->sync());
  SIDEDB_TRY(file_system.rename_file(temporary_path, path));
  return file_system.sync_directory(std::filesystem::path(path).parent_path());
}

// Metadata file layout: u64 checksum of the rest, u32 format version, payload.

Status write_metadata_file(FileSystem& file_system, const std::string& path, uint32_t format_version,
                           std::string_view payload) {
  std::string contents(sizeof(uint64_t), '\0');
  append_fixed(contents, format_version);
  contents += payload;
  store_fixed(contents.data(), compute_checksum(std::string_view(contents).substr(sizeof(uint64_t))));
  return replace_file(file_system, path, contents);
}

Result<std::string> read_metadata_file(FileSystem& file_system, const std::string& path, uint32_t format_version) {
  SIDEDB_ASSIGN(const auto file, file_system.open_file(path, OpenMode::kRead, Caching::kBuffered));
  SIDEDB_ASSIGN(const uint64_t size, file->get_size());
  std::string contents(size, '\0');
  SIDEDB_TRY(file->read(0, contents));

  ByteReader reader(contents);
  const auto stored_checksum = reader.read_fixed<uint64_t>();
  const uint64_t checksum = compute_checksum(reader.get_remaining());
  const auto stored_version = reader.read_fixed<uint32_t>();
  if (reader.has_failed() || checksum != stored_checksum) {
    return make_error(ErrorCode::kDataCorrupted, "{} has a wrong checksum", path);
  }
  if (stored_version == 0 || stored_version > format_version) {
    return make_error(ErrorCode::kFeatureNotSupported, "{} has format version {}; this release reads 1 to {}", path,
                      stored_version, format_version);
  }
  return std::string(reader.get_remaining());
}

}  // namespace sidedb
