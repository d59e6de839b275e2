// The contract of ObjectStore, on a directory. tests/cluster/test_object_store.py runs it on an S3 server too, through
// the variable SIDEDB_TEST_STORE_URL.
#include "object_store/object_store.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <thread>

#include "runtime/system_environment.h"

namespace sidedb {
namespace {

class ObjectStoreTest : public testing::Test {
 protected:
  ObjectStoreTest() {
    const char* url = std::getenv("SIDEDB_TEST_STORE_URL");  // NOLINT(concurrency-mt-unsafe)
    store_ = *open_object_store(url != nullptr ? fmt::format("{}/{}/", url, name_) : "file://" + path_, *environment_);
  }
  ~ObjectStoreTest() override {
    std::error_code error;
    std::filesystem::remove_all(path_, error);
  }

  void put_object(const std::string& name, std::string_view contents) {
    const Status status = store_->put_object(name, contents);
    ASSERT_TRUE(status) << fmt::to_string(status.get_error());
  }

  std::vector<std::string> list_names(const std::string& directory) {
    std::vector<std::string> names;
    for (const auto objects = store_->list_objects(directory); const ObjectInfo& object : *objects)
      names.push_back(object.name);
    return names;
  }

  const std::unique_ptr<SystemEnvironment> environment_ = SystemEnvironment::create();
  const std::string name_ = fmt::format("sidedb store {}", environment_->draw_random());
  const std::string path_ = testing::TempDir() + name_;
  std::shared_ptr<ObjectStore> store_;
};

TEST_F(ObjectStoreTest, PutsAnObject) { put_object("name", "contents"); }

TEST_F(ObjectStoreTest, CreatesAnObjectOnlyOnce) {
  EXPECT_TRUE(*store_->create_object("a/claim", "first"));
  EXPECT_FALSE(*store_->create_object("a/claim", "second"));
  EXPECT_EQ(*store_->read_object("a/claim"), "first");
}

TEST_F(ObjectStoreTest, UpdatesAnObject) {
  for (const std::string contents : {"first", "second", "second", "third"}) {
    EXPECT_TRUE(store_->update_object("head", contents));
    EXPECT_EQ(*store_->read_object("head"), contents);
  }
}

TEST_F(ObjectStoreTest, OneOfSeveralThreadsCreatesAFile) {
  store_ = *open_object_store("file://" + path_, *environment_);
  std::array<bool, 4> is_created{};
  {
    std::vector<std::jthread> threads;
    threads.reserve(is_created.size());
    for (size_t index = 0; index < is_created.size(); ++index)
      threads.emplace_back(
          [&, index] { is_created[index] = *store_->create_object("a/claim", std::to_string(index)); });
  }
  ASSERT_EQ(std::ranges::count(is_created, true), 1);
  EXPECT_EQ(*store_->read_object("a/claim"), std::to_string(std::ranges::find(is_created, true) - is_created.begin()));
}

TEST_F(ObjectStoreTest, KeepsNamesAndContents) {
  const std::string large_contents((size_t{9} << 20) + 1, '\xff');
  for (const std::string name : {"plain", "day=1/a b+c%20&<é>?#*~(1).csv"}) {
    for (const std::string& contents : {std::string(), std::string("a\0b", 3), large_contents}) {
      put_object(name, contents);
      EXPECT_TRUE(*store_->read_object(name) == contents);
      const ObjectInfo object = *store_->get_object_info(name);
      EXPECT_EQ(object.size_bytes, contents.size());
      EXPECT_THAT(*store_->list_objects(""), testing::ElementsAre(object));
    }
    EXPECT_TRUE(store_->delete_object(name));
    EXPECT_TRUE(store_->delete_object(name));
    EXPECT_TRUE(store_->read_object(name).has_error(ErrorCode::kUndefinedFile));
    EXPECT_TRUE(store_->get_object_info(name).has_error(ErrorCode::kUndefinedFile));
  }
}

TEST_F(ObjectStoreTest, MovesAnObject) {
  const std::string source = "day=1/a b+c%20&é?#.csv";
  put_object(source, "new");
  put_object("destination", "old");
  EXPECT_TRUE(store_->move_object(source, "destination"));
  EXPECT_THAT(list_names(""), testing::ElementsAre("destination"));
  EXPECT_FALSE(store_->move_object(source, "destination"));
  EXPECT_EQ(*store_->read_object("destination"), "new");
}

TEST_F(ObjectStoreTest, ReadsRangesOfOneVersion) {
  put_object("digits", "0123456789");
  const ObjectInfo object = store_->list_objects("")->at(0);
  EXPECT_EQ(*store_->read_range(object, 2, 3), "234");
  EXPECT_EQ(*store_->read_range(object, 8, UINT64_MAX), "89");
  EXPECT_EQ(*store_->read_range(object, 10, 1), "");
  EXPECT_EQ(*store_->read_range(object, 1, 0), "");
  for (const std::string_view contents : {"9876543210", "0"}) {
    put_object("digits", contents);
    EXPECT_TRUE(store_->read_range(object, 2, 3).has_error(ErrorCode::kObjectNotInPrerequisiteState));
  }
}

TEST_F(ObjectStoreTest, ListsADirectoryRecursively) {
  EXPECT_THAT(list_names(""), testing::IsEmpty());
  for (const char* name : {"a/c/d", "a/b", "ab"}) put_object(name, "x");
  EXPECT_TRUE(store_->delete_object("a/c"));
  EXPECT_THAT(list_names("a"), testing::ElementsAre("a/b", "a/c/d"));
  EXPECT_THAT(list_names("missing"), testing::IsEmpty());
}

TEST_F(ObjectStoreTest, ListsMoreThanOnePage) {
  std::vector<std::string> names;
  for (int index = 0; index < 1001; ++index) put_object(names.emplace_back(fmt::format("a b/{:04}", index)), "");
  EXPECT_EQ(list_names("a b"), names);
}

TEST_F(ObjectStoreTest, RefusesInvalidNamesAndUrls) {
  for (const char* name : {"", "../a", "/a", "a//b", "a/."}) {
    EXPECT_TRUE(store_->put_object(name, "").has_error(ErrorCode::kInvalidName)) << name;
  }
  for (const char* url : {"", "/path", "file://relative", "s3://", "s3://key:secret@bucket", "s3://bucket/../a"}) {
    const auto store = open_object_store(url, *environment_);
    ASSERT_FALSE(store) << url;
    EXPECT_THAT(store.get_error().message, testing::Not(testing::HasSubstr("secret")));
  }
}

}  // namespace
}  // namespace sidedb
