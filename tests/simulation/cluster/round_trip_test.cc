// Counts the serial network round trips of the booking transactions, from a SQL client on a network with a fixed delay.
#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "log_node/log_node.h"
#include "page_server/page_server.h"
#include "pgwire/message_io.h"
#include "primary/primary.h"
#include "simulation/cluster/simulated_cluster.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::Lt;
using testing::Pair;

constexpr Duration kRoundTrip = 4ms;
constexpr uint64_t kRowCount = 2000;
constexpr uint64_t kCustomerCount = 400;

using Statements = std::vector<std::string>;

// Speaks the extended protocol, with one prepared statement for each text.
class SqlClient {
 public:
  Task<Status> connect(Address address) {
    SIDEDB_CO_ASSIGN(stream_, co_await get_environment().get_network().connect(address, 1s));
    std::string packet;
    MessageBuilder(packet, '\0').add_integer<uint32_t>(3 << 16).add_string("user").add_string("sidedb").add_string("");
    co_return co_await exchange_messages(packet.substr(1));  // a startup packet has no type byte
  }

  // Runs statements as one pipeline. In each, the integer after a trailing " -- " is the value of $1.
  Task<Status> run_pipeline(Statements statements) {
    std::string messages;
    for (const std::string_view statement : statements) append_statement(messages, statement);
    append_empty_message(messages, 'S');
    co_return co_await exchange_messages(std::move(messages));
  }

  Task<Status> run_interactively(Statements statements) {
    for (const std::string& statement : statements) SIDEDB_CO_TRY(co_await run_pipeline(Statements(1, statement)));
    co_return Ok{};
  }

 private:
  void append_statement(std::string& messages, std::string_view statement) {
    const size_t separator = statement.find(" -- ");
    const auto [prepared, is_new] = statement_names_.try_emplace(std::string(statement.substr(0, separator)),
                                                                 std::to_string(statement_names_.size()));
    const auto& [sql, name] = *prepared;
    if (is_new) MessageBuilder(messages, 'P').add_string(name).add_string(sql).add_integer<uint16_t>(0);
    {
      MessageBuilder bind(messages, 'B');
      const bool has_parameter = separator != std::string_view::npos;
      bind.add_string("").add_string(name).add_integer<uint16_t>(0).add_integer<uint16_t>(has_parameter);
      if (has_parameter) {
        const std::string_view value = statement.substr(separator + 4);
        bind.add_integer<uint32_t>(value.size());
        messages += value;
      }
      bind.add_integer<uint16_t>(0);
    }
    MessageBuilder(messages, 'E').add_string("").add_integer<uint32_t>(0);
  }

  // Returns at ReadyForQuery.
  Task<Status> exchange_messages(std::string messages) {
    SIDEDB_CO_TRY(co_await stream_->write(messages));
    for (Status status = Ok{};;) {
      std::string header(kMessageHeaderBytes, '\0');
      SIDEDB_CO_TRY(co_await read_exactly(*stream_, header));
      std::string body(get_message_size(header) - kMessageHeaderBytes, '\0');
      SIDEDB_CO_TRY(co_await read_exactly(*stream_, body));
      if (header[0] == 'E') status = Error{ErrorCode::kInternalError, body};
      if (header[0] == 'Z') co_return status;
    }
  }

  std::unique_ptr<Stream> stream_;
  std::map<std::string, std::string> statement_names_;
};

Statements make_amendment(uint64_t read_id, uint64_t shipment_id, uint64_t voyage_id) {
  return {"BEGIN",
          fmt::format("SELECT revision FROM shipments WHERE id = $1 -- {}", read_id),
          fmt::format("UPDATE shipments SET revision = revision + 1 WHERE id = $1 -- {}", shipment_id),
          fmt::format("INSERT INTO events (shipment_id) VALUES ($1) -- {}", shipment_id),
          fmt::format("UPDATE voyages SET booked = booked + 1 WHERE id = $1 -- {}", voyage_id),
          "COMMIT"};
}

Statements make_creation(uint64_t customer_id, uint64_t voyage_id) {
  return {"BEGIN", fmt::format("INSERT INTO shipments VALUES (nextval('shipment_ids'), $1, 0) -- {}", customer_id),
          "INSERT INTO events (shipment_id) VALUES (currval('shipment_ids'))",
          fmt::format("UPDATE voyages SET booked = booked + 1 WHERE id = $1 -- {}", voyage_id), "COMMIT"};
}

Statements make_listing(uint64_t customer_id) {
  return {fmt::format("SELECT revision FROM shipments WHERE customer_id = $1 LIMIT 10 -- {}", customer_id)};
}

using Samples = std::multiset<double, std::greater<>>;
using SamplesByKind = std::map<std::string, Samples>;

double get_maximum(const Samples& samples) { return *samples.begin(); }
double get_second_greatest(const Samples& samples) { return *std::next(samples.begin()); }
double compute_mean(const Samples& samples) {
  return std::reduce(samples.begin(), samples.end()) / static_cast<double>(samples.size());
}

std::map<std::string, double> summarize_samples(const SamplesByKind& samples_by_kind,
                                                double (*summarize)(const Samples&)) {
  std::map<std::string, double> summaries;
  for (const auto& [kind, samples] : samples_by_kind) summaries[kind] = summarize(samples);
  return summaries;
}

class RoundTripCluster {
 public:
  // Afterwards the primary has no row in memory.
  explicit RoundTripCluster(uint64_t seed = 1, uint64_t disable_read_confirmation = 0)
      : config_(make_cluster_config(
            {.node_counts = {{Role::kLogNode, 3}, {Role::kPageServer, 2}, {Role::kPrimary, 1}},
             .settings = {.thread_count = 1, .disable_read_confirmation = disable_read_confirmation}})),
        simulation_(seed) {
    simulation_.get_network().conditions = {
        .minimum_latency = kRoundTrip / 2, .maximum_latency = kRoundTrip / 2, .delays_each_write = true};
    simulation_.scheduling.maximum_job_delay = 100us;
    for (const NodeConfig& node : config_.nodes) {
      simulation_.add_machine(node.name, [this, &node] {
        if (node.role == Role::kLogNode) return start_log_node(config_, node);
        return node.role == Role::kPageServer ? start_page_server(config_, node) : start_primary(config_, node);
      });
    }
    simulation_.add_machine("client");
    simulation_.run_for(3s);
    measure_round_trips(open_client(), &SqlClient::run_interactively,
                        {"CREATE TABLE shipments (id bigint PRIMARY KEY, customer_id bigint, revision int)",
                         "CREATE INDEX ON shipments (customer_id)", "CREATE SEQUENCE shipment_ids START 1000000",
                         "CREATE TABLE voyages (id int PRIMARY KEY, booked bigint)",
                         "CREATE TABLE limited_voyages (id int PRIMARY KEY, booked bigint CHECK (booked < 1000))",
                         "CREATE TABLE events (id bigserial PRIMARY KEY, shipment_id bigint)",
                         "INSERT INTO limited_voyages VALUES (1, 0)",
                         fmt::format("INSERT INTO shipments SELECT i, i % {}, 0 FROM generate_series(1, {}) i",
                                     kCustomerCount, kRowCount),
                         fmt::format("INSERT INTO voyages SELECT i, 0 FROM generate_series(1, {}) i", kRowCount)});
    simulation_.get_machine("primary-1").kill();
    simulation_.get_machine("primary-1").start();
    simulation_.run_for(5s);
  }

  ~RoundTripCluster() {
    get_client_machine().kill();
    clients_.clear();
  }

  // Its statements are prepared, and its primary loop has connections to the page servers.
  SqlClient& open_prepared_client() {
    SqlClient& client = open_client();
    for (const Statements& statements : {make_amendment(1, 1, 1), make_creation(1, 1), make_listing(1)}) {
      measure_round_trips(client, &SqlClient::run_pipeline, statements);
    }
    return client;
  }

  SqlClient& open_client() {
    SqlClient& client = clients_.emplace_back();
    const Address address = config_.find_node("primary-1")->get_sql_address();
    SIDEDB_CHECK(simulation_.run_task(get_client_machine(), [&] { return client.connect(address); }));
    return client;
  }

  using Runner = Task<Status> (SqlClient::*)(Statements);
  double measure_round_trips(SqlClient& client, Runner run, const Statements& statements) {
    const Duration start_time = simulation_.get_events().get_time();
    const Status status = simulation_.run_task(get_client_machine(), [&] { return (client.*run)(statements); });
    EXPECT_TRUE(status) << status.get_error().message;
    return (simulation_.get_events().get_time() - start_time) / (1.0 * kRoundTrip);
  }

  // From now on, other clients commit about 2,000 transactions a second, each with a cache miss.
  void start_other_writers() {
    for (size_t index = 0; index < 40; ++index) {
      spawn_on(get_client_machine().get_main_loop(), [this, &client = open_client()]() -> Task<> {
        for (EventQueue& events = simulation_.get_events();; co_await sleep_for(events.draw_duration(0s, 14ms))) {
          const std::string insertion = fmt::format("INSERT INTO events VALUES ($1) -- {}", --last_event_id_);
          EXPECT_TRUE(co_await client.run_pipeline(Statements(1, insertion)));
        }
      });
    }
  }

  // The round trips of transactions of each kind, all of whose rows are cache misses.
  SamplesByKind sample_bookings() {
    SqlClient& client = open_prepared_client();
    SamplesByKind samples;
    const auto measure = [&](const std::string& name, Runner run, const Statements& statements) {
      samples[name].insert(measure_round_trips(client, run, statements));
    };
    for (uint64_t id = 10; id < 200; id += 10) {
      measure("pipelined amendment", &SqlClient::run_pipeline, make_amendment(id, id + 1, id));
      measure("pipelined creation", &SqlClient::run_pipeline, make_creation(1, id + 1));
      measure("interactive amendment", &SqlClient::run_interactively, make_amendment(id + 2, id + 3, id + 2));
      measure("interactive creation", &SqlClient::run_interactively, make_creation(1, id + 3));
      measure("listing", &SqlClient::run_pipeline, make_listing(id + 4));
    }
    return samples;
  }

  std::map<std::string, double> measure_bookings() { return summarize_samples(sample_bookings(), get_maximum); }

  SimulatedMachine& get_client_machine() { return simulation_.get_machine("client"); }

 protected:
  const ClusterConfig config_;
  std::deque<SqlClient> clients_;
  int64_t last_event_id_ = 0;
  Simulation simulation_;
};

class RoundTripTest : public testing::Test, protected RoundTripCluster {};

// Each request of the client, dependent miss and commit is a round trip. So is the confirmation of a read.
TEST_F(RoundTripTest, IdleClusterAddsOnlyTheConfirmationOfReads) {
  EXPECT_THAT(
      measure_bookings(),
      ElementsAre(Pair("interactive amendment", Lt(14.4)), Pair("interactive creation", Lt(10.3)),
                  Pair("listing", Lt(4.3)), Pair("pipelined amendment", Lt(3.3)), Pair("pipelined creation", Lt(3.3))));
}

TEST(BusyRoundTripTest, ClusterConfirmsReadsDuringTheirMissesAndBarelyDelaysMessages) {
  const auto are_below = [](double amendment, double creation, double listing, double pipeline) {
    return ElementsAre(Pair("interactive amendment", Lt(amendment)), Pair("interactive creation", Lt(creation)),
                       Pair("listing", Lt(listing)), Pair("pipelined amendment", Lt(pipeline)),
                       Pair("pipelined creation", Lt(pipeline)));
  };
  std::vector<uint64_t> slow_seeds;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    RoundTripCluster cluster(seed);
    cluster.start_other_writers();
    const SamplesByKind samples = cluster.sample_bookings();
    EXPECT_THAT(summarize_samples(samples, compute_mean), are_below(11.75, 9.45, 3.1, 3.2));
    EXPECT_THAT(summarize_samples(samples, get_second_greatest), are_below(12.4, 9.9, 3.2, 3.35));
    const auto maximums = summarize_samples(samples, get_maximum);
    EXPECT_THAT(maximums, are_below(12.8, 10.25, 3.2, 3.35));
    if (!testing::Value(maximums, are_below(12.4, 9.9, 3.2, 3.35))) slow_seeds.push_back(seed);
  }
  // The other writers arrive at random, so about one seed in 25 has one slower interactive transaction.
  EXPECT_THAT(slow_seeds, testing::SizeIs(testing::Le(1)));
  EXPECT_THAT(slow_seeds, testing::Not(testing::Contains(1))) << "the maximums were established with seed 1";
}

TEST_F(RoundTripTest, HotRowIsLockedForOneRoundTripOfTheClientAndNoneOfTheLog) {
  const Statements update = {"BEGIN", "UPDATE voyages SET booked = booked + 1 WHERE id = 1", "COMMIT"};
  size_t commit_count = 0;
  for (size_t index = 0; index < 8; ++index) {
    spawn_on(get_client_machine().get_main_loop(), [&, &client = open_client()]() -> Task<> {
      while (co_await client.run_interactively(update)) ++commit_count;
    });
  }
  commit_count = 0;
  simulation_.run_for(100 * kRoundTrip);
  EXPECT_GE(commit_count, 90);
}

// The parameter is disable_read_confirmation.
class EarlyReplyTest : public testing::TestWithParam<uint64_t>, protected RoundTripCluster {
 protected:
  EarlyReplyTest() : RoundTripCluster(1, GetParam()) {}

  // Isolated log nodes also withhold the confirmation of every statement, so with confirmations only their writes
  // stall.
  void withhold_durability() {
    if (GetParam() == 0) {
      simulation_.scheduling.log_stall_end_time = simulation_.get_events().get_time() + 21 * kRoundTrip;
      return;
    }
    simulation_.isolate_machine("log_node-1");
    simulation_.isolate_machine("log_node-2");
  }
};

INSTANTIATE_TEST_SUITE_P(DisableReadConfirmation, EarlyReplyTest, testing::Values(0, 1));

TEST_P(EarlyReplyTest, OnlyResultsThatShowAValueWaitForItsCommit) {
  SqlClient& writer = open_client();
  SqlClient& client = open_client();
  const std::vector<std::pair<Statements, bool>> cases = {
      {{"UPDATE voyages SET booked = booked + 1 WHERE id = 1"}, false},
      {{"UPDATE voyages SET booked = booked + 1 WHERE id = 1", "INSERT INTO events (shipment_id) VALUES (1)"}, false},
      {{"UPDATE voyages SET booked = booked + 1 WHERE id = 1", "SELECT booked FROM voyages WHERE id = 1"}, true},
      {{"UPDATE voyages SET booked = booked + 1 WHERE id = 1 RETURNING booked"}, true},
      {{"UPDATE voyages SET booked = booked + 1 WHERE id = 1 AND booked > 0"}, true},
      {{"UPDATE voyages SET booked = booked + 1 WHERE id BETWEEN 1 AND 1"}, true},
      {{"UPDATE voyages SET booked = 0 WHERE id = 1 AND EXISTS (SELECT FROM voyages WHERE id = 1 AND booked > 0)"},
       true},
      {{"UPDATE voyages SET booked = setval('shipment_ids', 1000000 + booked) WHERE id = 1"}, true},
      {{"UPDATE voyages SET booked = (SELECT 1 FROM set_config('a.b', booked::text, true)) WHERE id = 1", "SHOW a.b"},
       true},
      {{"WITH u AS (UPDATE voyages SET booked = 0 WHERE id = 1 RETURNING booked) DELETE FROM limited_voyages WHERE id "
        "= 1"},
       true},
      {{"UPDATE limited_voyages SET booked = booked + 1 WHERE id = 1"}, true},
      // The second row count shows that booked is positive.
      {{"UPDATE voyages SET id = -least(booked, 1) WHERE id = 1", "UPDATE voyages SET booked = 0 WHERE id = -1"}, true},
      {{"UPDATE voyages SET booked = booked + 1 WHERE id = 1",
        "INSERT INTO events SELECT -id FROM voyages WHERE id = 1"},
       true}};
  const Statements updates = {"UPDATE voyages SET booked = booked + 1 WHERE id = 1",
                              "UPDATE limited_voyages SET booked = booked + 1 WHERE id = 1"};
  measure_round_trips(writer, &SqlClient::run_pipeline, {updates[0], updates[1], "INSERT INTO events VALUES (0)"});
  for (const auto& [statements, waits] : cases) {
    measure_round_trips(client, &SqlClient::run_pipeline, {"BEGIN", "SELECT nextval('events_id_seq')"});
    withhold_durability();
    size_t reply_count = 0;
    const auto start_pipeline = [&](SqlClient& sender, const Statements& pipeline) {
      spawn_on(get_client_machine().get_main_loop(), [&]() -> Task<> {
        EXPECT_TRUE(co_await sender.run_pipeline(pipeline));
        ++reply_count;
      });
      simulation_.run_for(10 * kRoundTrip);
    };
    start_pipeline(writer, updates);
    start_pipeline(client, statements);
    EXPECT_EQ(reply_count, waits ? 0 : 1) << statements.back();
    simulation_.get_network().heal();
    ASSERT_TRUE(simulation_.run_until([&] { return reply_count == 2; }, 10s));
    measure_round_trips(client, &SqlClient::run_pipeline, {"ROLLBACK"});
    simulation_.run_for(300ms);
  }
}

}  // namespace
}  // namespace sidedb
