// A preloaded library that stops the clock for the length of a pause, as a suspend or a frozen virtual machine does.
// The file $STOPPED_CLOCK_FILE holds two int64_t: the nanoseconds that CLOCK_MONOTONIC and CLOCK_BOOTTIME have missed.
// An optional third one has the seconds by which CLOCK_REALTIME is behind.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* missed_nanoseconds;

__attribute__((constructor)) static void map_file(void) {
  const int descriptor = open(getenv("STOPPED_CLOCK_FILE"), O_RDONLY | O_CLOEXEC);
  missed_nanoseconds = mmap(NULL, 3 * sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (missed_nanoseconds != NULL && (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)) {
    const int64_t value = time->tv_sec * 1000000000 + time->tv_nsec - missed_nanoseconds[clock == CLOCK_BOOTTIME];
    *time = (struct timespec){value / 1000000000, value % 1000000000};
  }
  if (missed_nanoseconds != NULL && clock == CLOCK_REALTIME) time->tv_sec -= missed_nanoseconds[2];
  return result;
}
