#include "runtime/credential_files.h"

#include <openssl/rand.h>

#include <filesystem>
#include <fstream>

namespace sidedb {

std::vector<std::string> list_credential_paths(const std::string& directory,
                                               std::initializer_list<std::string_view> names) {
  std::vector<std::string> paths;
  for (const std::string_view name : names) paths.push_back(fmt::format("{}/{}", directory, name));
  return paths;
}

Result<std::string> read_secret_file(const std::string& directory, std::string_view name) {
  using std::filesystem::perms;
  const std::string path = fmt::format("{}/{}", directory, name);
  std::ifstream file(path);
  std::error_code error(file ? 0 : errno, std::generic_category());
  const perms permissions = error ? perms::none : std::filesystem::status(path, error).permissions();
  if (error) {
    return Error{ErrorCode::kConfigFileError, fmt::format("cannot read {}: {}", path, error.message()), "",
                 "Copy the cluster's credentials directory to this machine, for the user who runs sidedb."};
  }
  if ((permissions & (perms::group_all | perms::others_all)) != perms::none) {
    return Error{ErrorCode::kConfigFileError, fmt::format("users other than its owner have access to {}", path), "",
                 "Run chmod 600 on it."};
  }
  return std::string(std::istreambuf_iterator<char>(file), {});
}

std::string generate_random_bytes(size_t size) {
  std::string bytes(size, '\0');
  SIDEDB_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(size)) == 1);
  return bytes;
}

}  // namespace sidedb
