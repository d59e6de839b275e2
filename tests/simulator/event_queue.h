// Virtual time and seeded randomness: the only sources of order in a simulation.
#pragma once

#include <map>
#include <random>

#include "runtime/environment.h"

namespace sidedb {

class EventQueue {
 public:
  explicit EventQueue(uint64_t seed) : generator_(seed) {}

  Duration get_time() const { return time_; }

  // Events at equal times run in the order of scheduling. owner groups events for cancel_events().
  void schedule(Duration delay, Callback callback, const void* owner = nullptr) {
    events_.emplace(time_ + std::max(delay, Duration()), Event{owner, std::move(callback)});
  }

  void cancel_events(const void* owner) {
    // Destroying a callback may schedule events, so that happens after the iteration.
    std::vector<Callback> cancelled;
    for (auto event = events_.begin(); event != events_.end();) {
      if (event->second.owner == owner) {
        cancelled.push_back(std::move(events_.extract(event++).mapped().callback));
      } else {
        ++event;
      }
    }
  }

  // Runs the next event if it is due at or before deadline; otherwise advances the time to deadline.
  bool run_next_event(Duration deadline) {
    if (events_.empty() || events_.begin()->first > deadline) {
      time_ = deadline;
      return false;
    }
    auto event = events_.extract(events_.begin());
    time_ = event.key();
    event.mapped().callback();
    return true;
  }

  uint64_t draw_bits() { return generator_(); }
  // In [0, bound).
  uint64_t draw_integer(uint64_t bound) { return draw_bits() % bound; }
  bool draw_chance(double probability) { return static_cast<double>(draw_bits() >> 11) < probability * 0x1p53; }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(draw_integer((maximum - minimum).count() + 1));
  }

 private:
  struct Event {
    const void* owner;
    Callback callback;
  };

  Duration time_{};
  std::mt19937_64 generator_;
  std::multimap<Duration, Event> events_;
};

}  // namespace sidedb
