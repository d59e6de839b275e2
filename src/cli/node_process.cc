#include "cli/node_process.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "runtime/file_system.h"
#include "runtime/network.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

// The build's kernel headers predate pidfd_open (Linux 5.3).
constexpr long kPidfdOpenSystemCall = 434;

// The bytes of node.lock that a node locks.
constexpr off_t kRunningOffset = 0;
constexpr off_t kListeningOffset = 1;
constexpr Duration kExecTimeout = 1s;

// Of node.lock. Closing any descriptor of that file would release the locks of this process.
int lock_descriptor = -1;

std::string get_lock_path(const NodeConfig& node) { return node.data_directory + "/node.lock"; }

Error make_system_error(std::string_view operation, int error_number = errno) {
  return make_error(ErrorCode::kIoError, "cannot {}: {}", operation, std::generic_category().message(error_number));
}

bool try_lock_byte(off_t offset) {
  const flock lock{.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  return fcntl(lock_descriptor, F_SETLK, &lock) == 0;
}

std::optional<pid_t> find_lock_holder(const NodeConfig& node, off_t offset) {
  const int descriptor = open(get_lock_path(node).c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  flock lock{.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  const bool is_locked = fcntl(descriptor, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  close(descriptor);
  // The id is zero for a process in another PID namespace.
  return is_locked && lock.l_pid > 0 ? std::optional(lock.l_pid) : std::nullopt;
}

// Empty for a kernel thread and for a process that is exiting, neither of which has an executable. A process in the
// middle of execv() has one, but no arguments yet, so they are awaited.
std::vector<std::string> read_process_arguments(pid_t process_id) {
  const auto deadline = std::chrono::steady_clock::now() + kExecTimeout;
  for (;; std::this_thread::sleep_for(1ms)) {
    std::vector<std::string> arguments;
    std::ifstream file(fmt::format("/proc/{}/cmdline", process_id));
    for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
    std::error_code error;
    if (!arguments.empty() || std::chrono::steady_clock::now() > deadline ||
        std::filesystem::read_symlink(fmt::format("/proc/{}/exe", process_id), error).empty()) {
      return arguments;
    }
  }
}

// Empty unless arguments are those of `sidedb serve`, and have option.
std::string find_serve_option(const std::vector<std::string>& arguments, const std::string& option) {
  for (size_t index = 2; index < arguments.size() && arguments[1] == "serve"; ++index) {
    if (arguments[index - 1] == option) return arguments[index];
    if (arguments[index].starts_with(option + "=")) return arguments[index].substr(option.size() + 1);
  }
  return "";
}

}  // namespace

Status lock_data_directory(const NodeConfig& node) {
  SIDEDB_TRY(get_system_file_system().create_directories(node.data_directory));
  lock_descriptor = open(get_lock_path(node).c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600);
  if (lock_descriptor < 0) return make_system_error("open " + get_lock_path(node));
  if (try_lock_byte(kRunningOffset)) return Ok{};
  return make_error(ErrorCode::kObjectInUse, "data directory {} is in use by process {}", node.data_directory,
                    find_lock_holder(node, kRunningOffset).value_or(0));
}

Status mark_node_listening(const NodeConfig& node) {
  if (try_lock_byte(kListeningOffset)) return Ok{};
  return make_system_error("lock " + get_lock_path(node));
}

bool is_node_listening(const NodeConfig& node) { return find_lock_holder(node, kListeningOffset).has_value(); }

Status lock_cluster_directory(const std::string& path) {
  const int descriptor = open((path + "/cluster.lock").c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600);
  const flock lock{.l_type = F_WRLCK};
  if (descriptor < 0 || fcntl(descriptor, F_SETLKW, &lock) != 0) return make_system_error("lock directory " + path);
  return Ok{};
}

Status check_ports_free(const std::string& host, size_t first_port, size_t port_count) {
  if (first_port + port_count > 65'536) {
    return make_error(ErrorCode::kInvalidParameterValue, "{} ports do not fit after port {}", port_count, first_port);
  }
  for (size_t port = first_port; port < first_port + port_count; ++port) {
    SIDEDB_TRY(get_environment().get_network().listen({host, static_cast<uint16_t>(port)}));
  }
  return Ok{};
}

std::optional<pid_t> find_node_process(const NodeConfig& node) {
  const std::optional<pid_t> process_id = find_lock_holder(node, kRunningOffset);
  if (!process_id) return std::nullopt;
  const NodeName name = find_serve_option(read_process_arguments(*process_id), "--node");
  return name.empty() || name == node.name ? process_id : std::nullopt;
}

std::multimap<NodeName, pid_t> list_serve_processes(const std::string& cluster_path) {
  const std::filesystem::path expected_path = std::filesystem::absolute(cluster_path);
  std::multimap<NodeName, pid_t> processes;
  for (const std::filesystem::path& directory : std::filesystem::directory_iterator("/proc")) {
    pid_t process_id = 0;
    if (!absl::SimpleAtoi(directory.filename().string(), &process_id)) continue;
    const std::vector<std::string> arguments = read_process_arguments(process_id);
    const std::filesystem::path path = find_serve_option(arguments, "--cluster");
    // In another container, the same path names another file.
    const std::filesystem::path base_directory = directory / (path.is_absolute() ? "root" : "cwd");
    const std::filesystem::path file_directory = (base_directory / path.relative_path()).parent_path();
    // The directories are compared because the file of a copied cluster may be a link to the original's.
    std::error_code error;
    if (path.filename() == expected_path.filename() &&
        std::filesystem::equivalent(file_directory, expected_path.parent_path(), error)) {
      processes.emplace(find_serve_option(arguments, "--node"), process_id);
    }
  }
  return processes;
}

std::map<NodeName, pid_t> find_node_processes(const std::string& cluster_path, const std::vector<NodeConfig>& nodes) {
  std::map<NodeName, pid_t> process_ids;
  // The locks are read first: execv() hides the arguments of a process before it releases the lock.
  for (const NodeConfig& node : nodes) {
    if (const std::optional<pid_t> process_id = find_node_process(node)) process_ids.emplace(node.name, *process_id);
  }
  if (process_ids.size() < nodes.size()) process_ids.merge(list_serve_processes(cluster_path));
  return process_ids;
}

Result<pid_t> start_node_process(const std::string& cluster_path, const NodeConfig& node, const std::string& log_path) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  // A new process group keeps the terminal's signals away. A new session would also give each node an equal CPU share
  // under Linux's automatic grouping, whatever the priority of its threads.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);

  const std::string executable = std::filesystem::read_symlink("/proc/self/exe");
  const char* arguments[] = {executable.c_str(), "serve",           "--cluster", cluster_path.c_str(),
                             "--node",           node.name.c_str(), nullptr};
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, executable.c_str(), &actions, &attributes, const_cast<char**>(arguments), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error("start " + node.name, error_number);
  return process_id;
}

Status kill_node_processes(const std::string& cluster_path, const ClusterConfig& cluster,
                           const std::optional<NodeName>& name) {
  std::map<pid_t, NodeName> node_names;
  for (const auto& [node_name, process_id] : list_serve_processes(cluster_path)) node_names[process_id] = node_name;
  // In a copy of a cluster, the data directory of a node that only the log defines is that of the original.
  for (const NodeConfig& node : cluster.nodes) {
    if (const std::optional<pid_t> process_id = find_node_process(node)) node_names[*process_id] = node.name;
  }
  std::vector<pollfd> processes;
  for (const auto& [process_id, node_name] : node_names) {
    if (name && node_name != *name) continue;
    const auto descriptor = static_cast<int>(syscall(kPidfdOpenSystemCall, process_id, 0));
    if (kill(process_id, SIGKILL) != 0 && errno != ESRCH) return make_system_error("stop " + node_name);
    if (descriptor >= 0) processes.push_back({.fd = descriptor, .events = POLLIN});
  }
  for (pollfd& process : processes) {
    poll(&process, 1, -1);
    close(process.fd);
  }
  return Ok{};
}

}  // namespace sidedb
