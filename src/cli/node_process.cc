#include "cli/node_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "runtime/file_system.h"
#include "runtime/network.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

// The build's kernel headers predate pidfd_open (Linux 5.3).
constexpr long kPidfdOpenSystemCall = 434;

std::string get_lock_path(const NodeConfig& node) { return node.data_directory + "/node.lock"; }

Error make_system_error(std::string_view operation, int error_number = errno) {
  return make_error(ErrorCode::kIoError, "cannot {}: {}", operation, std::generic_category().message(error_number));
}

}  // namespace

Status lock_data_directory(const NodeConfig& node) {
  SIDEDB_TRY(get_system_file_system().create_directories(node.data_directory));
  const int descriptor = open(get_lock_path(node).c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_system_error("open " + get_lock_path(node));
  const flock lock{.l_type = F_WRLCK};
  if (fcntl(descriptor, F_SETLK, &lock) == 0) return Ok{};
  return make_error(ErrorCode::kObjectInUse, "data directory {} is in use by process {}", node.data_directory,
                    find_node_process(node).value_or(0));
}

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
  const int descriptor = open(get_lock_path(node).c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  flock lock{.l_type = F_WRLCK};
  const bool is_locked = fcntl(descriptor, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  close(descriptor);
  // The id is zero for a process in another PID namespace.
  return is_locked && lock.l_pid > 0 ? std::optional(lock.l_pid) : std::nullopt;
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

Status kill_node_processes(const std::vector<NodeConfig>& nodes) {
  std::vector<pollfd> processes;
  for (const NodeConfig& node : nodes) {
    const std::optional<pid_t> process_id = find_node_process(node);
    if (!process_id) continue;
    const auto descriptor = static_cast<int>(syscall(kPidfdOpenSystemCall, *process_id, 0));
    if (kill(*process_id, SIGKILL) != 0 && errno != ESRCH) return make_system_error("stop " + node.name);
    if (descriptor >= 0) processes.push_back({.fd = descriptor, .events = POLLIN});
  }
  for (pollfd& process : processes) {
    poll(&process, 1, -1);
    close(process.fd);
  }
  return Ok{};
}

}  // namespace sidedb
