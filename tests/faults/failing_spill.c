// A preloaded library that fails each pwrite() below a directory named spill with EIO, or blocks it forever if
// $SPILL_FAULT is "stall".
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  char link[32];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) < 0 || strstr(path, "/spill/") == NULL)
    return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
  while (strcmp(getenv("SPILL_FAULT"), "stall") == 0) pause();
  errno = EIO;
  return -1;
}

ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off64_t offset) __attribute__((alias("pwrite")));
