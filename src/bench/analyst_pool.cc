#include "bench/analyst_pool.h"

#include <absl/cleanup/cleanup.h>

#include "bench/parallel.h"

namespace sidedb {

AnalystPool::AnalystPool(NightState& night, const ScanChecker& checker, std::string url, size_t analyst_count)
    : night_(night), checker_(checker), url_(std::move(url)) {
  for (size_t analyst = 0; analyst < analyst_count; ++analyst) {
    threads_.emplace_back([this, query_number = analyst](const std::stop_token& stop_token) mutable {
      while (!stop_token.stop_requested()) {
        const Status status = run_queries(stop_token, query_number);
        if (status || stop_token.stop_requested()) continue;
        failures_.add_problem(status.get_error().message);
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
      }
    });
  }
}

Status AnalystPool::run_queries(const std::stop_token& stop_token, size_t& query_number) {
  SIDEDB_ASSIGN(SqlConnection connection, SqlConnection::connect(url_));
  const std::stop_callback cancel_on_stop(stop_token, connection.create_canceler());
  while (!stop_token.stop_requested()) {
    const size_t variant = query_number / kAnalystQueryCount % kQueryVariantCount;
    const auto query = static_cast<AnalystQuery>(query_number++ % kAnalystQueryCount);
    const WriteTotals acknowledged_before = night_.acknowledged_writes.get_totals();
    const double begin_time = night_.get_time();
    {
      const std::scoped_lock lock(mutex_);
      running_begin_times_.insert(begin_time);
    }
    const absl::Cleanup remove_begin_time = [&] {
      const std::scoped_lock lock(mutex_);
      running_begin_times_.extract(begin_time);
    };
    SIDEDB_ASSIGN(const QueryAnswer answer, run_analyst_query(connection, query, variant));
    const double end_time = night_.get_time();
    if (!checker_.is_answer_possible(query, variant, answer, acknowledged_before, night_.sent_writes.get_totals())) {
      night_.wrong_answers.add_problem(fmt::format("from {:.3f} s to {:.3f} s, \"{}\" gave an impossible result",
                                                   begin_time, end_time, format_analyst_query(query, variant)));
    }
    const std::scoped_lock lock(mutex_);
    completed_queries_.push_back({query, begin_time, end_time});
  }
  return Ok{};
}

void AnalystPool::stop() {
  // Each request blocks while it sends a cancel request.
  const auto stop_analyst = [&](size_t analyst) -> Status {
    threads_[analyst].request_stop();
    return Ok{};
  };
  SIDEDB_CHECK(run_in_parallel(threads_.size(), stop_analyst, threads_.size()));
  threads_.clear();
}

bool AnalystPool::has_query_from_before(double time) const {
  const std::scoped_lock lock(mutex_);
  return !running_begin_times_.empty() && *running_begin_times_.begin() < time;
}

std::vector<QueryRecord> AnalystPool::list_completed_queries() const {
  const std::scoped_lock lock(mutex_);
  return completed_queries_;
}

}  // namespace sidedb
