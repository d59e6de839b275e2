// A preloaded library that blocks fdatasync() while the file $STALLED_SYNC_FILE exists, and delays it by
// $SYNC_DELAY_MS if that is set.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  while (access(getenv("STALLED_SYNC_FILE"), F_OK) == 0) usleep(10000);
  if (getenv("SYNC_DELAY_MS") != NULL) usleep(1000 * atoi(getenv("SYNC_DELAY_MS")));
  return (int)syscall(SYS_fdatasync, descriptor);
}
