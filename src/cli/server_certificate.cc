#include "cli/server_certificate.h"

#include <absl/strings/escaping.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "runtime/credential_files.h"
#include "runtime/tls_context.h"

namespace sidedb {
namespace {

constexpr int kValidDayCount = 36'500;
constexpr size_t kIdentifierBytes = 8;

bool add_extension(X509* certificate, int extension_id, const std::string& value) {
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value.c_str()));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

std::string format_alternative_names(const std::set<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(a2i_IPADDRESS(host.c_str()));
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", address ? "IP" : "DNS", host);
  }
  return names;
}

bool fill_certificate(X509* certificate, EVP_PKEY* key, const std::set<std::string>& hosts) {
  // Clients that trust several clusters tell their certificates apart by this name.
  const std::string common_name = "SideDB " + absl::BytesToHexString(generate_random_bytes(kIdentifierBytes));
  const OpenSslPointer<X509_NAME, X509_NAME_free> name(X509_NAME_new());
  // It is valid from yesterday, for clients whose clocks are behind.
  return X509_NAME_add_entry_by_NID(name.get(), NID_commonName, MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) == 1 &&
         X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
         X509_set_subject_name(certificate, name.get()) == 1 && X509_set_issuer_name(certificate, name.get()) == 1 &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDayCount, 0, nullptr) != nullptr &&
         X509_set_pubkey(certificate, key) == 1 && add_extension(certificate, NID_basic_constraints, "CA:FALSE") &&
         add_extension(certificate, NID_ext_key_usage, "serverAuth") &&
         add_extension(certificate, NID_subject_alt_name, format_alternative_names(hosts)) &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

std::string get_contents(BIO* buffer) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(buffer, &data);
  return {data, size};
}

}  // namespace

Result<ServerCertificate> generate_server_certificate(const std::set<std::string>& hosts) {
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const OpenSslPointer<X509, X509_free> certificate(X509_new());
  const OpenSslPointer<BIO, BIO_free> certificate_text(BIO_new(BIO_s_mem()));
  const OpenSslPointer<BIO, BIO_free> key_text(BIO_new(BIO_s_mem()));
  if (!key || !fill_certificate(certificate.get(), key.get(), hosts) ||
      PEM_write_bio_X509(certificate_text.get(), certificate.get()) != 1 ||
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1) {
    return make_error(ErrorCode::kInternalError, "cannot generate a certificate: {}", take_openssl_error());
  }
  return ServerCertificate{get_contents(certificate_text.get()), get_contents(key_text.get())};
}

}  // namespace sidedb
