#include "runtime/tls_context.h"

#include <absl/strings/ascii.h>
#include <openssl/err.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "runtime/credential_files.h"

namespace sidedb {
namespace {

constexpr size_t kMinimumSecretBytes = 32;
constexpr size_t kKeyIdentityBytes = 8;
constexpr const char* kNodeCipherSuite = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kNodeCipherSuiteId{0x13, 0x01};

const unsigned char* get_bytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

std::string compute_sha256(std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(get_bytes(text), text.size(), reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

Result<PreSharedKey> read_pre_shared_key(const std::string& directory, std::string_view name) {
  SIDEDB_ASSIGN(const std::string contents, read_secret_file(directory, name));
  const std::string_view secret = absl::StripAsciiWhitespace(contents);
  if (secret.size() < kMinimumSecretBytes) {
    return make_error(ErrorCode::kConfigFileError, "{}/{} has {} bytes, but a cluster secret needs at least {}",
                      directory, name, secret.size(), kMinimumSecretBytes);
  }
  const std::string key = compute_sha256(secret);
  return PreSharedKey{compute_sha256("identity " + key).substr(0, kKeyIdentityBytes), key};
}

std::vector<PreSharedKey>& get_pre_shared_keys(SSL* connection) {
  return *static_cast<std::vector<PreSharedKey>*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(connection)));
}

// OpenSSL takes an external pre-shared key in the form of a session, and frees that.
SSL_SESSION* create_key_session(SSL* connection, PreSharedKey& key) {
  SSL_set_app_data(connection, &key);
  SSL_SESSION* session = SSL_SESSION_new();
  SIDEDB_CHECK(session != nullptr &&
               SSL_SESSION_set1_master_key(session, get_bytes(key.bytes), key.bytes.size()) == 1 &&
               SSL_SESSION_set_cipher(session, SSL_CIPHER_find(connection, kNodeCipherSuiteId.data())) == 1 &&
               SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

int offer_key(SSL* connection, const EVP_MD*, const unsigned char** identity, size_t* identity_size,
              SSL_SESSION** session) {
  PreSharedKey& key = get_pre_shared_keys(connection).front();
  *identity = get_bytes(key.identity);
  *identity_size = key.identity.size();
  *session = create_key_session(connection, key);
  return 1;
}

// An unknown identity gets the first key, with which the handshake fails unless the client has that one.
int find_key(SSL* connection, const unsigned char* identity, size_t identity_size, SSL_SESSION** session) {
  std::vector<PreSharedKey>& keys = get_pre_shared_keys(connection);
  const auto key = std::ranges::find(keys, std::string_view(reinterpret_cast<const char*>(identity), identity_size),
                                     &PreSharedKey::identity);
  *session = create_key_session(connection, key == keys.end() ? keys.front() : *key);
  return 1;
}

// Without it, OpenSSL would ask for the passphrase of an encrypted key on the terminal.
int refuse_passphrase(char*, int, int, void*) { return 0; }

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason == nullptr ? "unknown error" : reason;
}

std::string get_used_key_identity(const SSL& connection) {
  const auto* key = static_cast<const PreSharedKey*>(SSL_get_app_data(&connection));
  return key == nullptr ? "" : key->identity;
}

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method())) {
  SIDEDB_CHECK(context_ != nullptr, "cannot initialize OpenSSL: {}", take_openssl_error());
  SSL_CTX_set_options(context_.get(), SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context_.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context_.get(), 0);
}

Result<std::unique_ptr<TlsContext>> TlsContext::create_for_nodes(const std::string& directory) {
  std::unique_ptr<TlsContext> result(new TlsContext());
  SIDEDB_ASSIGN(result->keys_.emplace_back(), read_pre_shared_key(directory, kClusterSecretFile));
  for (const std::string_view name : {kNextSecretFile, kPreviousSecretFile}) {
    const Result<PreSharedKey> key = read_pre_shared_key(directory, name);
    if (std::error_code error; !key && !std::filesystem::exists(std::filesystem::path(directory) / name, error))
      continue;
    SIDEDB_TRY(key);
    // After a rotation, these files may repeat the secret.
    if (key->bytes != result->keys_.front().bytes) result->keys_.push_back(*key);
  }
  SSL_CTX* context = result->context_.get();
  SIDEDB_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
               SSL_CTX_set_ciphersuites(context, kNodeCipherSuite) == 1 &&
               SSL_CTX_set1_groups_list(context, "X25519") == 1);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_app_data(context, &result->keys_);
  SSL_CTX_set_psk_use_session_callback(context, offer_key);
  SSL_CTX_set_psk_find_session_callback(context, find_key);
  return result;
}

Result<std::unique_ptr<TlsContext>> TlsContext::create_for_sql_server(const std::string& directory) {
  SIDEDB_TRY(read_secret_file(directory, kServerKeyFile));
  std::unique_ptr<TlsContext> result(new TlsContext());
  SSL_CTX* context = result->context_.get();
  SIDEDB_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1 &&
               SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20") == 1);
  // libpq may read only 8 KiB of a record. An asynchronous client would then wait on its socket for the rest, which is
  // already in its TLS library. PostgreSQL's records are no larger either.
  SIDEDB_CHECK(SSL_CTX_set_max_send_fragment(context, 8192) == 1);
  SSL_CTX_set_default_passwd_cb(context, refuse_passphrase);
  const std::string certificate_path = fmt::format("{}/{}", directory, kServerCertificateFile);
  const std::string key_path = fmt::format("{}/{}", directory, kServerKeyFile);
  if (SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_error(ErrorCode::kConfigFileError, "cannot use the certificate {} with the key {}: {}",
                      certificate_path, key_path, take_openssl_error());
  }
  return result;
}

std::vector<std::string> TlsContext::list_key_identities() const {
  std::vector<std::string> identities;
  identities.reserve(keys_.size());
  for (const PreSharedKey& key : keys_) identities.push_back(key.identity);
  return identities;
}

SslPointer TlsContext::create_connection() const {
  SslPointer connection(SSL_new(context_.get()));
  SIDEDB_CHECK(connection != nullptr, "cannot create a TLS connection: {}", take_openssl_error());
  return connection;
}

std::string TlsContext::compute_certificate_hash() const {
  X509* certificate = SSL_CTX_get0_certificate(context_.get());
  int digest_id = NID_undef;
  if (certificate != nullptr) X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr);
  const EVP_MD* digest = digest_id == NID_md5 || digest_id == NID_sha1 ? EVP_sha256() : EVP_get_digestbynid(digest_id);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned size = 0;
  if (digest != nullptr) X509_digest(certificate, digest, hash.data(), &size);
  return {hash.begin(), hash.begin() + size};
}

}  // namespace sidedb
