// A preloaded library that blocks fdatasync() while the file $STALLED_SYNC_FILE exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  while (access(getenv("STALLED_SYNC_FILE"), F_OK) == 0) usleep(10000);
  return (int)syscall(SYS_fdatasync, descriptor);
}
