#include "pgwire/scram.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "pgwire/client_startup.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

// The example of RFC 7677.
constexpr std::string_view kFirstMessage = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
constexpr std::string_view kServerNonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
constexpr std::string_view kFinalMessage =
    "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

ScramExchange create_exchange(std::string_view password, std::string certificate_hash = "") {
  std::string salt;
  EXPECT_TRUE(absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt));
  return {*parse_scram_verifier(format_scram_verifier(compute_scram_verifier(password, salt))),
          std::move(certificate_hash)};
}

TEST(ScramTest, FollowsTheExampleOfTheStandard) {
  ScramExchange exchange = create_exchange("pencil");
  EXPECT_EQ(*exchange.answer_first_message(kScramMechanism, kFirstMessage, kServerNonce),
            "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
  EXPECT_EQ(*exchange.answer_final_message(kFinalMessage), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
  for (size_t size = 0; size + 1 < kFinalMessage.size(); ++size) {
    EXPECT_TRUE(exchange.answer_final_message(kFinalMessage.substr(0, size)).has_error(ErrorCode::kProtocolViolation));
  }
}

TEST(ScramTest, RefusesAnotherPasswordOrNonce) {
  ScramExchange other_password = create_exchange("pen");
  ASSERT_TRUE(other_password.answer_first_message(kScramMechanism, kFirstMessage, kServerNonce));
  EXPECT_EQ(*other_password.answer_final_message(kFinalMessage), std::nullopt);
  ScramExchange other_nonce = create_exchange("pencil");
  ASSERT_TRUE(other_nonce.answer_first_message(kScramMechanism, kFirstMessage, "other"));
  EXPECT_TRUE(other_nonce.answer_final_message(kFinalMessage).has_error(ErrorCode::kProtocolViolation));
}

TEST(ScramTest, ChannelBindingMustMatchTheOffer) {
  const auto is_accepted = [](const std::string& hash, std::string_view mechanism, std::string_view flag) {
    return create_exchange("pencil", hash)
        .answer_first_message(mechanism, fmt::format("{},,n=,r=a", flag), "b")
        .is_ok();
  };
  EXPECT_TRUE(is_accepted("hash", kScramBindingMechanism, "p=tls-server-end-point"));
  EXPECT_TRUE(is_accepted("hash", kScramMechanism, "n"));
  EXPECT_TRUE(is_accepted("", kScramMechanism, "y"));
  EXPECT_FALSE(is_accepted("hash", kScramMechanism, "y"));
  EXPECT_FALSE(is_accepted("hash", kScramBindingMechanism, "n"));
  EXPECT_FALSE(is_accepted("", kScramBindingMechanism, "p=tls-server-end-point"));
}

TEST(ClientStartupTest, ClosesASilentConnection) {
  const std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  EventLoop& loop = environment->create_event_loop("test", Priority::kForeground);
  const Status status = run_synchronously(loop, [&]() -> Task<Status> {
    SIDEDB_CO_ASSIGN(const auto listener, environment->get_network().listen({"127.0.0.1", 0}));
    SIDEDB_CO_ASSIGN(const auto client,
                     co_await environment->get_network().connect({"127.0.0.1", listener->get_port()}, 60s));
    SIDEDB_CO_ASSIGN(auto accepted, co_await listener->accept(loop));
    ClientStartup startup(std::move(accepted), nullptr, 10ms);
    EXPECT_TRUE((co_await startup.read_packet()).has_error(ErrorCode::kUnavailable));
    co_return Ok{};
  });
  EXPECT_TRUE(status);
}

}  // namespace
}  // namespace sidedb
