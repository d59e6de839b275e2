// A preloaded library that refuses the socket option TCP_RTO_MAX_MS, as Linux does before 6.15.
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kMaximumRetransmissionTimeoutOption = 44 };

int setsockopt(int descriptor, int level, int option, const void* value, socklen_t value_size) {
  if (level == IPPROTO_TCP && option == kMaximumRetransmissionTimeoutOption) {
    errno = ENOPROTOOPT;
    return -1;
  }
  return (int)syscall(SYS_setsockopt, descriptor, level, option, value, value_size);
}
