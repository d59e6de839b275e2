#include "runtime/tls_context.h"

#include <absl/strings/ascii.h>
#include <openssl/err.h>
#include <openssl/sha.h>

#include <array>

#include "runtime/credential_files.h"

namespace sidedb {
namespace {

constexpr size_t kMinimumSecretBytes = 32;
constexpr std::string_view kKeyIdentity = "sidedb";
constexpr const char* kNodeCipherSuite = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kNodeCipherSuiteId{0x13, 0x01};

const unsigned char* get_bytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

// OpenSSL takes an external pre-shared key in the form of a session, and frees that.
SSL_SESSION* create_key_session(SSL* connection) {
  const auto& key = *static_cast<const std::string*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(connection)));
  SSL_SESSION* session = SSL_SESSION_new();
  SIDEDB_CHECK(session != nullptr && SSL_SESSION_set1_master_key(session, get_bytes(key), key.size()) == 1 &&
               SSL_SESSION_set_cipher(session, SSL_CIPHER_find(connection, kNodeCipherSuiteId.data())) == 1 &&
               SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

int offer_key(SSL* connection, const EVP_MD*, const unsigned char** identity, size_t* identity_size,
              SSL_SESSION** session) {
  *identity = get_bytes(kKeyIdentity);
  *identity_size = kKeyIdentity.size();
  *session = create_key_session(connection);
  return 1;
}

// There is only one key, whatever identity the client names.
int find_key(SSL* connection, const unsigned char*, size_t, SSL_SESSION** session) {
  *session = create_key_session(connection);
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

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method())) {
  SIDEDB_CHECK(context_ != nullptr, "cannot initialize OpenSSL: {}", take_openssl_error());
  SSL_CTX_set_options(context_.get(), SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context_.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context_.get(), 0);
}

Result<std::unique_ptr<TlsContext>> TlsContext::create_for_nodes(const std::string& directory) {
  SIDEDB_ASSIGN(const std::string contents, read_secret_file(directory, kClusterSecretFile));
  const std::string_view secret = absl::StripAsciiWhitespace(contents);
  if (secret.size() < kMinimumSecretBytes) {
    return make_error(ErrorCode::kConfigFileError, "{}/{} has {} bytes, but a cluster secret needs at least {}",
                      directory, kClusterSecretFile, secret.size(), kMinimumSecretBytes);
  }
  std::unique_ptr<TlsContext> result(new TlsContext());
  result->pre_shared_key_.resize(SHA256_DIGEST_LENGTH);
  SHA256(get_bytes(secret), secret.size(), reinterpret_cast<unsigned char*>(result->pre_shared_key_.data()));
  SSL_CTX* context = result->context_.get();
  SIDEDB_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
               SSL_CTX_set_ciphersuites(context, kNodeCipherSuite) == 1 &&
               SSL_CTX_set1_groups_list(context, "X25519") == 1);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_app_data(context, &result->pre_shared_key_);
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
