// A temporary directory and a small table for the loader's tests.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "bulk_load/input/file_description.h"
#include "catalog/schema.h"
#include "runtime/system_environment.h"

namespace sidedb {

// items (id bigint PRIMARY KEY, name text NOT NULL, note text), with an index on name.
inline std::shared_ptr<Table> make_items_table() {
  return std::make_shared<Table>(Table{.id = MapId(1),
                                       .name = "items",
                                       .columns = {{ColumnId(1), "id", {TypeId::kBigint}, true},
                                                   {ColumnId(2), "name", {TypeId::kText}, true},
                                                   {ColumnId(3), "note", {TypeId::kText}}},
                                       .primary_key = {{ColumnId(1)}},
                                       .primary_key_name = "items_pkey",
                                       .indexes = {{MapId(2), "items_by_name", {{ColumnId(2)}}}}});
}

class LoaderFixture : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = testing::TempDir() + "sidedb-loader-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    directory = std::filesystem::canonical(path);
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  std::string write_file(const std::string& name, std::string_view contents) const {
    const std::filesystem::path path = directory / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path, std::ios::binary) << contents;
    return path;
  }

  std::unique_ptr<File> open_file(const std::string& path) {
    return *file_system.open_file(path, OpenMode::kRead, Caching::kBuffered);
  }

  Result<InputFile> describe_file(const std::string& path, const ReadOptions& options = {}) {
    SIDEDB_ASSIGN(const auto files, describe_input_file(*open_file(path), path, options));
    return files.front();
  }

  FileSystem& file_system = get_system_file_system();
  std::filesystem::path directory;
};

MATCHER_P2(fails_with, code, message_part, "") {
  if (arg.is_ok()) return false;
  *result_listener << fmt::format("{}", arg.get_error());
  return arg.has_error(code) && arg.get_error().message.find(message_part) != std::string::npos;
}

}  // namespace sidedb
