// The keys and protocol options of TLS connections.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <vector>

#include "common/result.h"

namespace sidedb {

// Frees an OpenSSL object with kFree.
template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};
template <typename T, auto kFree>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<kFree>>;
using SslPointer = OpenSslPointer<SSL, SSL_free>;

// The oldest reason in this thread's OpenSSL error queue, which it empties.
std::string take_openssl_error();

struct PreSharedKey {
  std::string identity;
  std::string bytes;
};

// The identity of the key with which a connection between nodes has completed its handshake. Its context still exists.
std::string get_used_key_identity(const SSL& connection);

// Thread-safe. It must outlive the handshakes of its connections.
class TlsContext {
 public:
  // For both sides of connections between nodes: TLS 1.3 with a key that is derived from the cluster secret in
  // directory. There are no certificates, so a handshake succeeds only if the server has the client's secret, or has
  // it as its next or previous one.
  static Result<std::unique_ptr<TlsContext>> create_for_nodes(const std::string& directory);
  // For the server side of SQL connections: TLS 1.2 or 1.3 with the certificate and key in directory.
  static Result<std::unique_ptr<TlsContext>> create_for_sql_server(const std::string& directory);

  SslPointer create_connection() const;
  // RFC 5929's tls-server-end-point. Empty if there is no certificate, or its signature algorithm names no digest.
  std::string compute_certificate_hash() const;
  // Of the secret, and then of the others that it accepts. They reveal no secret.
  std::vector<std::string> list_key_identities() const;

 private:
  TlsContext();

  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_;
  std::vector<PreSharedKey> keys_;  // a client offers the first
};

}  // namespace sidedb
