#include <sys/stat.h>

#include "bulk_load/input/file_listing.h"
#include "bulk_load/input/row_layout.h"
#include "loader_fixture.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

using InputFileTest = LoaderFixture;

TEST_F(InputFileTest, DataLiesBetweenTheHeaderAndTheEndMarker) {
  const std::string head =
      "\xef\xbb\xbf"
      "a \"title\r\n\r\n,\r\n\"id\",name\r\n";
  const InputFile file = *describe_file(write_file("input.csv", head + "1,a\r\n\\.\r\n"), {.skipped_line_count = 1});
  EXPECT_THAT(file.header, ElementsAre("id", "name"));
  EXPECT_EQ(file.data_begin, head.size());
  EXPECT_EQ(file.data_end, head.size() + 5);
  EXPECT_EQ(file.first_line, 5);
}

TEST_F(InputFileTest, RejectsFilesWithoutATextHeader) {
  using namespace std::string_view_literals;
  EXPECT_THAT(describe_file(write_file("empty.csv", "")),
              fails_with(ErrorCode::kBadCopyFileFormat, "empty.csv, line 1: no header"));
  EXPECT_THAT(describe_file(write_file("utf16.csv", "i\0d\0"sv)),
              fails_with(ErrorCode::kBadCopyFileFormat, "not UTF-8"));
}

TEST_F(InputFileTest, HashDependsOnContentsOnly) {
  const auto hash_file = [&](const std::string& name, std::string_view contents) {
    return describe_file(write_file(name, contents))->content_hash;
  };
  EXPECT_EQ(hash_file("a.csv", "id\n1\n"), hash_file("b.csv", "id\n1\n"));
  EXPECT_NE(hash_file("a.csv", "id\n1\n"), hash_file("b.csv", "id\n2\n"));
}

TEST_F(InputFileTest, ExpandsWildcardsInEveryComponent) {
  const std::string first = write_file("day1/a.csv", "id\n");
  const std::string second = write_file("day2/[b].csv", "id\n");
  write_file("day2/.hidden.csv", "id\n");
  write_file("day3", "a regular file");
  EXPECT_THAT(*list_local_files(file_system, directory / "day*/*.csv", {}),
              ElementsAre(Field(&InputFile::path, first), Field(&InputFile::path, second)));
  EXPECT_THAT(*list_local_files(file_system, second, {}), ElementsAre(Field(&InputFile::path, second)));
  EXPECT_THAT(*list_local_files(file_system, directory / "missing.csv", {}), IsEmpty());
}

TEST_F(InputFileTest, DetectsAChangedSize) {
  const InputFile file = *describe_file(write_file("a.csv", "id\n1\n"));
  write_file("a.csv", "id\n1\n2\n");
  EXPECT_THAT(open_local_file(file_system, file), fails_with(ErrorCode::kObjectNotInPrerequisiteState, "changed"));
}

TEST_F(InputFileTest, ImportsStayInsideTheImportDirectories) {
  const std::string inside = write_file("import/a.csv", "id\n");
  const std::string outside = write_file("import-other/b.csv", "id\n");
  const std::vector<std::string> roots = {directory / "import/", directory / "missing"};
  const auto list_files = [&](const std::string& pattern) {
    return list_import_files(file_system, pattern, {}, roots);
  };

  EXPECT_THAT(*list_files("*.csv"), ElementsAre(Field(&InputFile::relative_path, "a.csv")));
  EXPECT_THAT(*list_files(inside), ElementsAre(Field(&InputFile::path, inside)));
  EXPECT_THAT(*list_files(outside), IsEmpty());
  EXPECT_THAT(*list_files("../import-other/b.csv"), IsEmpty());
  EXPECT_THAT(*list_files("../*/*.csv"), IsEmpty());

  std::filesystem::create_symlink(outside, directory / "import/link.csv");
  std::filesystem::create_symlink(directory / "import-other", directory / "import/linked");
  EXPECT_THAT(list_files("*.csv"), fails_with(ErrorCode::kInsufficientPrivilege, "link.csv"));
  EXPECT_THAT(list_files("linked/*"), fails_with(ErrorCode::kInsufficientPrivilege, "linked"));
  EXPECT_THAT(open_import_file(file_system, *describe_file(outside), roots),
              fails_with(ErrorCode::kInsufficientPrivilege, "b.csv"));
}

TEST_F(InputFileTest, APathThatBecomesALinkAfterItWasResolvedIsNotOpened) {
  const std::string outside = write_file("outside/a.csv", "id\n");
  std::filesystem::create_symlink(outside, directory / "link.csv");
  std::filesystem::create_symlink(directory / "outside", directory / "linked");
  for (const OpenMode mode : {OpenMode::kRead, OpenMode::kCreate}) {
    for (const std::string name : {"link.csv", "linked/a.csv"}) {
      EXPECT_THAT(file_system.open_file_without_links(directory / name, mode),
                  fails_with(ErrorCode::kInsufficientPrivilege, name));
    }
  }
  EXPECT_EQ(*(*file_system.open_file_without_links(outside, OpenMode::kRead))->get_size(), 3);
}

TEST_F(InputFileTest, ANamedPipeInAnImportDirectoryIsRefusedWithoutBlocking) {
  ASSERT_EQ(mkfifo((directory / "pipe.csv").c_str(), 0600), 0);
  EXPECT_THAT(list_import_files(file_system, "*.csv", {}, std::vector<std::string>{directory}),
              fails_with(ErrorCode::kInsufficientPrivilege, "not a regular file"));
}

TEST_F(InputFileTest, AFileThatIsModifiedAfterItWasListedIsRefused) {
  const std::string path = write_file("a.csv", "id\n1\n");
  const InputFile listed = *describe_file(path);
  ASSERT_TRUE(open_local_file(file_system, listed));
  std::filesystem::last_write_time(path, std::filesystem::last_write_time(path) + 1s);
  EXPECT_THAT(open_local_file(file_system, listed), fails_with(ErrorCode::kObjectNotInPrerequisiteState, "changed"));
}

TEST_F(InputFileTest, AFileThatIsModifiedAfterItWasOpenedIsNotRead) {
  const std::string path = write_file("a.csv", "id\n1\n");
  const InputFile listed = *describe_file(path);
  const std::unique_ptr<File> files[] = {*open_local_file(file_system, listed),
                                         *open_import_file(file_system, listed, std::vector<std::string>{directory})};
  std::string buffer(4, '\0');
  for (const auto& file : files) EXPECT_EQ(*file->read(0, buffer), buffer.size());
  std::filesystem::last_write_time(path, std::filesystem::last_write_time(path) + 1s);
  for (const auto& file : files) {
    EXPECT_THAT(file->read(0, buffer), fails_with(ErrorCode::kObjectNotInPrerequisiteState, "changed"));
  }
}

class RowLayoutTest : public LoaderFixture {
 protected:
  Result<RowLayout> bind_names(std::vector<std::string> header, ConflictPolicy policy = ConflictPolicy::kFail) {
    return bind_header({.path = "a.csv", .header = std::move(header), .header_line = 1}, table, {.policy = policy});
  }

  std::shared_ptr<Table> table = make_items_table();
};

TEST_F(RowLayoutTest, MatchesNamesInAnyOrderAndCase) {
  const RowLayout layout = *bind_names({"NOTE", "id", "Name"});
  EXPECT_THAT(layout.sources, ElementsAre(Field(&ColumnSource::field_index, 1), Field(&ColumnSource::field_index, 2),
                                          Field(&ColumnSource::field_index, 0)));
}

TEST_F(RowLayoutTest, PrefersAnExactMatch) {
  table->columns[2].name = "Name";
  EXPECT_EQ(bind_names({"id", "Name", "name"})->sources[2].field_index, 1);
  EXPECT_THAT(bind_names({"id", "NAME"}), fails_with(ErrorCode::kAmbiguousColumn, "NAME"));
}

TEST_F(RowLayoutTest, NamesTheCauseOfABadHeader) {
  EXPECT_THAT(bind_names({"id;name;note"}), fails_with(ErrorCode::kBadCopyFileFormat, "';' as its delimiter"));
  EXPECT_THAT(bind_names({"id", "name", "price"}), fails_with(ErrorCode::kUndefinedColumn, "\"price\""));
  EXPECT_THAT(bind_names({"id", "name", "ID"}), fails_with(ErrorCode::kDuplicateColumn, "\"id\" twice"));
}

TEST_F(RowLayoutTest, OnlyTheFailPolicyFillsMissingColumns) {
  EXPECT_TRUE(bind_names({"id", "name"}));
  EXPECT_THAT(bind_names({"id", "name"}, ConflictPolicy::kReplace), fails_with(ErrorCode::kBadCopyFileFormat, "note"));
  EXPECT_THAT(bind_names({"id"}), fails_with(ErrorCode::kNotNullViolation, "name"));
  table->columns[1].default_value = {DefaultKind::kExpression, "current_user"};
  EXPECT_THAT(bind_names({"id"}), fails_with(ErrorCode::kFeatureNotSupported, "current_user"));
}

}  // namespace
}  // namespace sidedb
