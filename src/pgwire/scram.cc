#include "pgwire/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "runtime/credential_files.h"

namespace sidedb {
namespace {

// PostgreSQL's defaults.
constexpr int kIterationCount = 4096;
constexpr size_t kSaltBytes = 16;
constexpr size_t kKeyBytes = SHA256_DIGEST_LENGTH;

const unsigned char* get_bytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }
unsigned char* get_writable_bytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::string digest(kKeyBytes, '\0');
  SIDEDB_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_bytes(message), message.size(),
                    get_writable_bytes(digest), nullptr) != nullptr);
  return digest;
}

std::string compute_hash(std::string_view message) {
  std::string digest(kKeyBytes, '\0');
  SIDEDB_CHECK(SHA256(get_bytes(message), message.size(), get_writable_bytes(digest)) != nullptr);
  return digest;
}

bool decode_key(std::string_view text, std::string& key) {
  return absl::Base64Unescape(text, &key) && key.size() == kKeyBytes;
}

Error make_malformed_error(std::string detail) {
  return {ErrorCode::kProtocolViolation, "malformed SCRAM message", std::move(detail)};
}

}  // namespace

ScramVerifier compute_scram_verifier(std::string_view password, std::string salt) {
  std::string salted_password(kKeyBytes, '\0');
  SIDEDB_CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), get_bytes(salt),
                                 static_cast<int>(salt.size()), kIterationCount, EVP_sha256(), kKeyBytes,
                                 get_writable_bytes(salted_password)) == 1);
  return {kIterationCount, std::move(salt), compute_hash(compute_hmac(salted_password, "Client Key")),
          compute_hmac(salted_password, "Server Key")};
}

ScramVerifier compute_scram_verifier(std::string_view password) {
  return compute_scram_verifier(password, generate_random_bytes(kSaltBytes));
}

std::string derive_scram_salt(std::string_view secret, std::string_view user_name) {
  return compute_hmac(secret, fmt::format("salt of {}", user_name)).substr(0, kSaltBytes);
}

ScramVerifier make_unmatchable_verifier(std::string salt) {
  return {kIterationCount, std::move(salt), generate_random_bytes(kKeyBytes), generate_random_bytes(kKeyBytes)};
}

std::string format_scram_verifier(const ScramVerifier& verifier) {
  return fmt::format("{}${}:{}${}:{}", kScramMechanism, verifier.iteration_count, absl::Base64Escape(verifier.salt),
                     absl::Base64Escape(verifier.stored_key), absl::Base64Escape(verifier.server_key));
}

std::optional<ScramVerifier> parse_scram_verifier(std::string_view text) {
  const std::vector<std::string_view> parts = absl::StrSplit(text, absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  const bool is_valid = parts.size() == 5 && parts[0] == kScramMechanism &&
                        absl::SimpleAtoi(parts[1], &verifier.iteration_count) && verifier.iteration_count > 0 &&
                        absl::Base64Unescape(parts[2], &verifier.salt) && decode_key(parts[3], verifier.stored_key) &&
                        decode_key(parts[4], verifier.server_key);
  return is_valid ? std::optional(std::move(verifier)) : std::nullopt;
}

Result<std::string> ScramExchange::answer_first_message(std::string_view mechanism, std::string_view message,
                                                        std::string_view server_nonce) {
  const bool offers_binding = !certificate_hash_.empty();
  const bool uses_binding = offers_binding && mechanism == kScramBindingMechanism;
  if (!uses_binding && mechanism != kScramMechanism) {
    return Error{ErrorCode::kProtocolViolation, "client selected an invalid SASL authentication mechanism"};
  }
  // The user name is that of the startup packet, so this message's is ignored.
  const std::vector<std::string_view> fields = absl::StrSplit(message, ',');
  if (fields.size() < 4 || !fields[1].empty() || !fields[2].starts_with("n=") || !fields[3].starts_with("r=")) {
    return make_malformed_error("Expected a channel binding flag, no authorization identity, a name and a nonce.");
  }
  // "y" means that the client could bind but saw no offer, so somebody has removed the offer.
  const std::string_view flag = fields[0];
  if (uses_binding ? flag != "p=tls-server-end-point" : flag != "n" && (flag != "y" || offers_binding)) {
    return Error{ErrorCode::kInvalidAuthorization, "SCRAM channel binding negotiation error"};
  }
  const std::string_view header = message.substr(0, flag.size() + 2);
  const std::string nonce = fmt::format("{}{}", fields[3], server_nonce);
  expected_final_prefix_ =
      fmt::format("c={},{},", absl::Base64Escape(std::string(header) + (uses_binding ? certificate_hash_ : "")), nonce);
  std::string reply = fmt::format("{},s={},i={}", nonce, absl::Base64Escape(verifier_.salt), verifier_.iteration_count);
  transcript_ = fmt::format("{},{},", message.substr(header.size()), reply);
  return reply;
}

Result<std::optional<std::string>> ScramExchange::answer_final_message(std::string_view message) const {
  constexpr std::string_view kProofPrefix = ",p=";
  if (!message.starts_with(expected_final_prefix_)) {
    return make_malformed_error("The channel binding or the nonce does not match.");
  }
  const size_t proof_offset = message.rfind(kProofPrefix);
  std::string client_key;
  if (proof_offset == std::string_view::npos ||
      !decode_key(message.substr(proof_offset + kProofPrefix.size()), client_key)) {
    return make_malformed_error("The proof is missing or malformed.");
  }
  const std::string transcript = transcript_ + std::string(message.substr(0, proof_offset));
  const std::string client_signature = compute_hmac(verifier_.stored_key, transcript);
  for (size_t i = 0; i < kKeyBytes; ++i) client_key[i] = static_cast<char>(client_key[i] ^ client_signature[i]);
  if (CRYPTO_memcmp(compute_hash(client_key).data(), verifier_.stored_key.data(), kKeyBytes) != 0) return std::nullopt;
  return std::optional("v=" + absl::Base64Escape(compute_hmac(verifier_.server_key, transcript)));
}

}  // namespace sidedb
