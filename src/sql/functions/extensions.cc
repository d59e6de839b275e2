#include "sql/functions/extensions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "types/scalar_text.h"

namespace sidedb {
namespace {

using enum TypeId;

constexpr ExtensionDefinition kExtensions[] = {
    {"pgcrypto", "1.3", "cryptographic functions"},
    {"uuid-ossp", "1.1", "generate universally unique identifiers (UUIDs)"},
};

Result<const EVP_MD*> find_hash_algorithm(std::string_view name) {
  if (const EVP_MD* algorithm = EVP_get_digestbyname(absl::AsciiStrToLower(name).c_str())) return algorithm;
  return make_error(ErrorCode::kInvalidParameterValue, "Cannot use \"{}\": No such hash algorithm", name);
}

Result<std::string> compute_hash(std::string_view algorithm_name, std::string_view data,
                                 std::optional<std::string_view> key = std::nullopt) {
  SIDEDB_ASSIGN(const EVP_MD* algorithm, find_hash_algorithm(algorithm_name));
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned size = 0;
  const bool is_computed =
      key ? HMAC(algorithm, key->data(), static_cast<int>(key->size()),
                 reinterpret_cast<const unsigned char*>(data.data()), data.size(), hash.data(), &size) != nullptr
          : EVP_Digest(data.data(), data.size(), hash.data(), &size, algorithm, nullptr) == 1;
  if (is_computed) return std::string(hash.begin(), hash.begin() + size);
  return make_error(ErrorCode::kInvalidParameterValue, "Cannot use \"{}\": the hash algorithm is not available",
                    algorithm_name);
}

Result<Value> compute_crypto_digest(const FunctionCall& call) {
  return make_checked_string(compute_hash(call.get_string(1), call.get_string(0)));
}

Result<Value> compute_crypto_hmac(const FunctionCall& call) {
  return make_checked_string(compute_hash(call.get_string(2), call.get_string(0), call.get_string(1)));
}

Result<Value> generate_random_bytes(const FunctionCall& call) {
  constexpr int64_t kMaximumByteCount = 1024;
  const int64_t byte_count = call.get_integer(0);
  if (byte_count < 1 || byte_count > kMaximumByteCount)
    return make_error(ErrorCode::kExternalRoutineInvocationException, "Length not in range of 1 to {}",
                      kMaximumByteCount);
  std::string bytes(byte_count, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(byte_count)) != 1)
    return Error{ErrorCode::kInternalError, "could not generate random bytes"};
  return Value::make_string(std::move(bytes));
}

template <int kVersion>
Result<Value> generate_name_uuid(const FunctionCall& call) {
  SIDEDB_ASSIGN(std::string uuid,
                compute_hash(kVersion == 3 ? "md5" : "sha1", absl::StrCat(call.get_string(0), call.get_string(1))));
  uuid.resize(kUuidBytes);
  uuid[6] = static_cast<char>((uuid[6] & 0x0f) | kVersion << 4);
  uuid[8] = static_cast<char>((uuid[8] & 0x3f) | 0x80);
  return Value::make_string(std::move(uuid));
}

// Those of RFC 4122, appendix C.
template <int kNumber>
Result<Value> get_namespace_uuid(const FunctionCall& /*call*/) {
  return parse_text_value(kUuid, fmt::format("6ba7b81{}-9dad-11d1-80b4-00c04fd430c8", kNumber));
}

Result<Value> get_nil_uuid(const FunctionCall& /*call*/) { return Value::make_string(std::string(kUuidBytes, '\0')); }

// The name of each is "EXTENSION", that of the extension, and its own. Those without a computation are refused.
std::vector<Function> list_extension_functions() {
  constexpr uint16_t kRandomFlags = Function::kVolatile | Function::kIsNodeIndependent | Function::kIsRandom;
  return {
      {"EXTENSION pgcrypto digest", {kText, kText}, kBytea, compute_crypto_digest},
      {"EXTENSION pgcrypto digest", {kBytea, kText}, kBytea, compute_crypto_digest},
      {"EXTENSION pgcrypto hmac", {kText, kText, kText}, kBytea, compute_crypto_hmac},
      {"EXTENSION pgcrypto hmac", {kBytea, kBytea, kText}, kBytea, compute_crypto_hmac},
      {"EXTENSION pgcrypto gen_random_bytes", {kInteger}, kBytea, generate_random_bytes, kRandomFlags},
      {"EXTENSION pgcrypto crypt", {kText, kText}, kText},
      {"EXTENSION pgcrypto gen_salt", {kText}, kText},
      {"EXTENSION pgcrypto gen_salt", {kText, kInteger}, kText},
      {"EXTENSION pgcrypto pgp_sym_encrypt", {kText, kText}, kBytea},
      {"EXTENSION pgcrypto pgp_sym_decrypt", {kBytea, kText}, kText},
      {"EXTENSION uuid-ossp uuid_generate_v1", {}, kUuid},
      {"EXTENSION uuid-ossp uuid_generate_v1mc", {}, kUuid},
      {"EXTENSION uuid-ossp uuid_generate_v3", {kUuid, kText}, kUuid, generate_name_uuid<3>},
      {"EXTENSION uuid-ossp uuid_generate_v5", {kUuid, kText}, kUuid, generate_name_uuid<5>},
      {"EXTENSION uuid-ossp uuid_nil", {}, kUuid, get_nil_uuid},
      {"EXTENSION uuid-ossp uuid_ns_dns", {}, kUuid, get_namespace_uuid<0>},
      {"EXTENSION uuid-ossp uuid_ns_url", {}, kUuid, get_namespace_uuid<1>},
      {"EXTENSION uuid-ossp uuid_ns_oid", {}, kUuid, get_namespace_uuid<2>},
      {"EXTENSION uuid-ossp uuid_ns_x500", {}, kUuid, get_namespace_uuid<4>},
  };
}

UserObject make_extension_member(std::string_view name, const Function& function) {
  UserRoutine routine{.body = std::string(function.name),
                      .result_type = {function.result_type},
                      .volatility = "isv"[static_cast<size_t>(function.get_volatility())],
                      .is_strict = true,
                      .parallel_safety = 's',
                      .cost = 1};
  for (const TypeId type : function.parameter_types) routine.parameters.push_back({.type = {type}});
  return {.name = std::string(name), .definition = std::move(routine)};
}

}  // namespace

std::span<const ExtensionDefinition> list_extensions() { return kExtensions; }

std::vector<UserObject> list_extension_members(std::string_view extension) {
  // Loads and scans recognize this function, so it has no copy.
  const Function& random_uuid = FunctionRegistry::get_instance().get_function("gen_random_uuid");
  std::vector<UserObject> members;
  if (extension == "pgcrypto") members.push_back(make_extension_member("gen_random_uuid", random_uuid));
  if (extension == "uuid-ossp") members.push_back(make_extension_member("uuid_generate_v4", random_uuid));
  for (const Function& function : list_extension_functions()) {
    if (std::string_view name = function.name; absl::ConsumePrefix(&name, fmt::format("EXTENSION {} ", extension)))
      members.push_back(make_extension_member(name, function));
  }
  return members;
}

void register_extension_functions(FunctionRegistry& registry) {
  for (Function& function : list_extension_functions()) registry.add_function(std::move(function));
}

}  // namespace sidedb
