#include "simulator/simulation.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <numeric>

namespace sidedb {
namespace {

// Formats the virtual time and the current machine.
class ContextFormatter final : public spdlog::custom_flag_formatter {
 public:
  explicit ContextFormatter(const EventQueue& events) : events_(events) {}

  void format(const spdlog::details::log_msg&, const std::tm&, spdlog::memory_buf_t& output) override {
    const auto* process = Executor::current ? dynamic_cast<SimulatedProcess*>(&get_environment()) : nullptr;
    fmt::format_to(std::back_inserter(output), "{:.6f} {}", std::chrono::duration<double>(events_.get_time()).count(),
                   process ? process->get_host() : "simulation");
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<ContextFormatter>(events_); }

 private:
  const EventQueue& events_;
};

}  // namespace

SimulatedMachine::SimulatedMachine(Simulation& simulation, std::string name, Boot boot)
    : simulation_(simulation), name_(std::move(name)), boot_(std::move(boot)), disk_(simulation.get_events()) {}

void SimulatedMachine::start() {
  if (process_) return;
  process_ =
      &all_processes_.emplace_back(simulation_.get_events(), simulation_.scheduling, disk_, simulation_.get_network(),
                                   name_, [this](ProcessEnd end) { end_process(end); });
  main_loop_ = &process_->create_event_loop("main", Priority::kForeground);
  if (!boot_) return;
  spawn_on(*main_loop_, [this, process = process_]() -> Task<> {
    Result<std::unique_ptr<Node>> node = co_await boot_();
    if (node) {
      process->node = *std::move(node);
    } else {
      process->terminate_node(node.get_error().message);
    }
  });
}

void SimulatedMachine::end_process(ProcessEnd end) {
  if (process_) std::exchange(process_, nullptr)->destroy(end);
  if (end == ProcessEnd::kPowerLoss) disk_.lose_unsynced_writes();
  if (end == ProcessEnd::kRestart) start();
}

void SimulatedMachine::kill() { end_process(ProcessEnd::kKill); }

void SimulatedMachine::cut_power() { end_process(ProcessEnd::kPowerLoss); }

void SimulatedMachine::pause() {
  if (process_) process_->set_paused(true);
}

void SimulatedMachine::freeze() {
  if (process_) process_->freeze();
}

void SimulatedMachine::resume() {
  if (process_) process_->set_paused(false);
}

void SimulatedMachine::cut_power_after_disk_operations(uint64_t operation_count) {
  if (process_) process_->set_power_loss_countdown(operation_count);
}

Simulation::Simulation(uint64_t seed) : seed_(seed), events_(seed) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<ContextFormatter>('*', events_).set_pattern("[%*] [%l] %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::critical);
  spdlog::cfg::load_env_levels("SIDEDB_LOG_LEVEL");
}

Simulation::~Simulation() {
  for (auto& [name, machine] : machines_) machine.kill();
  events_.cancel_events(nullptr);
  spdlog::set_pattern("%+");
}

SimulatedMachine& Simulation::add_machine(const std::string& name, SimulatedMachine::Boot boot) {
  const auto [machine, is_new] = machines_.try_emplace(name, *this, name, std::move(boot));
  SIDEDB_CHECK(is_new, "machine {} exists", name);
  machine->second.start();
  return machine->second;
}

void Simulation::isolate_machine(const std::string& name) {
  for (const auto& [other, machine] : machines_) {
    if (other == name) continue;
    network_.block_link(name, other);
    network_.block_link(other, name);
  }
}

void Simulation::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulation::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const Duration deadline = events_.get_time() + timeout;
  while (!is_done()) {
    if (!events_.run_next_event(deadline)) return false;
  }
  return true;
}

std::vector<uint64_t> list_simulation_seeds(uint64_t default_count) {
  uint64_t first_seed = 1;
  uint64_t last_seed = default_count;
  if (const char* range = std::getenv("SIDEDB_SEEDS")) {
    const std::vector<std::string_view> bounds = absl::StrSplit(range, '-');
    SIDEDB_CHECK(absl::SimpleAtoi(bounds.front(), &first_seed) && absl::SimpleAtoi(bounds.back(), &last_seed) &&
                     first_seed <= last_seed,
                 "SIDEDB_SEEDS must be SEED or FIRST-LAST, not \"{}\"", range);
  }
  std::vector<uint64_t> seeds(last_seed - first_seed + 1);
  std::iota(seeds.begin(), seeds.end(), first_seed);
  return seeds;
}

}  // namespace sidedb
