// The server's side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), with the channel binding tls-server-end-point.
#pragma once

#include <optional>
#include <string>

#include "common/result.h"

namespace sidedb {

constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";
constexpr std::string_view kScramBindingMechanism = "SCRAM-SHA-256-PLUS";

// What a server stores instead of a password.
struct ScramVerifier {
  int iteration_count = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

// These two take milliseconds, so an event loop needs a DetachableSection. password is ASCII, which needs no SASLprep.
ScramVerifier compute_scram_verifier(std::string_view password, std::string salt);
ScramVerifier compute_scram_verifier(std::string_view password);  // with a random salt
// A salt that only the holders of secret can predict.
std::string derive_scram_salt(std::string_view secret, std::string_view user_name);
// For a user who cannot log in: no password matches it, but the client cannot tell.
ScramVerifier make_unmatchable_verifier(std::string salt);

// The text of pg_authid.rolpassword.
std::string format_scram_verifier(const ScramVerifier& verifier);
std::optional<ScramVerifier> parse_scram_verifier(std::string_view text);

// One authentication. A malformed message is kProtocolViolation.
class ScramExchange {
 public:
  // certificate_hash is empty if the server does not offer kScramBindingMechanism.
  ScramExchange(ScramVerifier verifier, std::string certificate_hash)
      : verifier_(std::move(verifier)), certificate_hash_(std::move(certificate_hash)) {}

  // Returns the server-first-message. server_nonce is printable and has no comma.
  Result<std::string> answer_first_message(std::string_view mechanism, std::string_view message,
                                           std::string_view server_nonce);
  // Returns the server-final-message, or nullopt if the client's proof is wrong.
  Result<std::optional<std::string>> answer_final_message(std::string_view message) const;

 private:
  const ScramVerifier verifier_;
  const std::string certificate_hash_;
  std::string expected_final_prefix_;  // the client must repeat the channel binding and the nonce
  std::string transcript_;             // the AuthMessage of RFC 5802, as far as it is known
};

}  // namespace sidedb
