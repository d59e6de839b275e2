// A temporary credentials directory that has only a cluster secret.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "runtime/credential_files.h"

namespace sidedb {

class SecretDirectory {
 public:
  explicit SecretDirectory(char secret_character) {
    SIDEDB_CHECK(mkdtemp(path_.data()) != nullptr);
    const std::filesystem::path secret_path = std::filesystem::path(path_) / kClusterSecretFile;
    std::ofstream(secret_path) << std::string(32, secret_character);
    std::filesystem::permissions(secret_path, std::filesystem::perms::owner_read);
  }
  SecretDirectory(const SecretDirectory&) = delete;
  ~SecretDirectory() { std::filesystem::remove_all(path_); }

  const std::string& get_path() const { return path_; }

 private:
  std::string path_ = testing::TempDir() + "credentials-XXXXXX";
};

}  // namespace sidedb
