#include "pgwire/authentication.h"

#include <absl/strings/escaping.h>

#include "pgwire/endpoint_credentials.h"
#include "pgwire/message_io.h"
#include "runtime/credential_files.h"

namespace sidedb {
namespace {

constexpr char kAuthentication = 'R';
constexpr char kNegotiateProtocolVersion = 'v';
constexpr char kSaslResponse = 'p';
constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr size_t kNonceBytes = 18;

enum class SaslStep : uint8_t { kMechanisms = 10, kContinue = 11, kFinal = 12 };

Task<Status> negotiate_protocol(ClientStartup& client, const StartupRequest& request) {
  if (request.minor_version == 0 && request.protocol_options.empty()) co_return Ok{};
  std::string output;
  {
    MessageBuilder message(output, kNegotiateProtocolVersion);
    message.add_integer(kProtocolVersion).add_integer<uint32_t>(request.protocol_options.size());
    for (const std::string& option : request.protocol_options) message.add_string(option);
  }
  co_return co_await client.write(output);
}

Task<Status> send_sasl_message(ClientStartup& client, SaslStep step, std::string_view data) {
  std::string output;
  {
    MessageBuilder message(output, kAuthentication);
    message.add_integer(static_cast<uint32_t>(step));
    output += data;
  }
  co_return co_await client.write(output);
}

// Returns false if the password is wrong.
Task<Result<bool>> run_scram_exchange(ClientStartup& client, ScramVerifier verifier) {
  std::string mechanisms;
  if (!client.get_certificate_hash().empty()) mechanisms.append(kScramBindingMechanism).push_back('\0');
  mechanisms.append(kScramMechanism).append(2, '\0');
  SIDEDB_CO_TRY(co_await send_sasl_message(client, SaslStep::kMechanisms, mechanisms));

  SIDEDB_CO_ASSIGN(const std::string initial_response, co_await client.read_message(kSaslResponse));
  ByteReader reader(initial_response);
  const std::string_view mechanism = read_terminated_string(reader);
  const std::string_view first_message = read_nullable_field(reader).value_or("");
  ScramExchange exchange(std::move(verifier), client.get_certificate_hash());
  SIDEDB_CO_ASSIGN(
      const std::string challenge,
      exchange.answer_first_message(mechanism, first_message, absl::Base64Escape(generate_random_bytes(kNonceBytes))));
  SIDEDB_CO_TRY(co_await send_sasl_message(client, SaslStep::kContinue, challenge));

  SIDEDB_CO_ASSIGN(const std::string final_message, co_await client.read_message(kSaslResponse));
  SIDEDB_CO_ASSIGN(const std::optional<std::string> signature, exchange.answer_final_message(final_message));
  if (signature) SIDEDB_CO_TRY(co_await send_sasl_message(client, SaslStep::kFinal, *signature));
  co_return signature.has_value();
}

// role is null if user_name is unknown.
ScramVerifier choose_verifier(const EndpointSecrets& credentials, std::string_view user_name,
                              const DatabaseRole* role) {
  if (user_name == kAdministratorName) return credentials.administrator_verifier;
  ScramVerifier unmatchable = make_unmatchable_verifier(derive_scram_salt(credentials.cluster_secret, user_name));
  return parse_scram_verifier(role == nullptr ? "" : role->password_verifier).value_or(std::move(unmatchable));
}

}  // namespace

Task<Result<Login>> authenticate_client(ClientStartup& client, const StartupRequest& request,
                                        const WireServerOptions& options, std::optional<RoleId> resumed_role) {
  if (!resumed_role) SIDEDB_CO_TRY(co_await negotiate_protocol(client, request));
  Login login{.user_name = request.user};
  if (options.read_access) {
    const Result<AccessPointer> access = co_await options.read_access();
    if (!access) co_return Error{ErrorCode::kCannotConnectNow, "the roles cannot be read from the log at present"};
    login.access = *access;
  }
  const std::optional<RoleId> role_id = find_role(*login.access, request.user);
  const DatabaseRole* role = role_id ? &login.access->roles.at(*role_id) : nullptr;
  if (options.credentials && !resumed_role) {
    ScramVerifier verifier = choose_verifier(*options.credentials->secrets->get_value(), request.user, role);
    SIDEDB_CO_ASSIGN(const bool is_authenticated, co_await run_scram_exchange(client, std::move(verifier)));
    if (!is_authenticated) {
      co_return make_error(ErrorCode::kInvalidPassword, "password authentication failed for user \"{}\"", request.user);
    }
  }
  if (role != nullptr && !role->can_login) {
    co_return make_error(ErrorCode::kInvalidAuthorization, "role \"{}\" is not permitted to log in", request.user);
  }
  login.role = role_id.value_or(kAdministratorRole);
  if (resumed_role && login.role != resumed_role) {
    co_return make_error(ErrorCode::kInvalidAuthorization, "role \"{}\" was renamed or dropped", request.user);
  }
  co_return login;
}

}  // namespace sidedb
