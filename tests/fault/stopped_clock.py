"""A library for LD_PRELOAD that shifts the clocks of the servers of the kind CLOCK_SERVER.

CLOCK_DIRECTORY/MACHINE has two 64-bit integers: the nanoseconds to subtract from CLOCK_MONOTONIC,
and from CLOCK_REALTIME.
"""

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile long* offset;
__attribute__((constructor)) static void map_offset(int argument_count, char** arguments) {
  const char* machine = strstr(arguments[argument_count - 1], "machine-");
  if (!machine || strcmp(arguments[1], getenv("CLOCK_SERVER")) != 0) return;
  char path[4096];
  snprintf(path, sizeof path, "%s/%.10s", getenv("CLOCK_DIRECTORY"), machine);
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  if (descriptor >= 0) offset = mmap(NULL, 8, PROT_READ, MAP_SHARED, descriptor, 0);
}
static struct timespec shift_time(struct timespec time, clockid_t clock, int sign) {
  if (!offset || (clock != CLOCK_MONOTONIC && clock != CLOCK_REALTIME)) return time;
  const long shift = sign * offset[clock == CLOCK_REALTIME];
  const __int128 total = (__int128)time.tv_sec * 1000000000 + time.tv_nsec + shift;
  return (struct timespec){total / 1000000000, total % 1000000000};
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  *time = shift_time(*time, clock, -1);
  return result;
}
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  const struct timespec real_deadline = shift_time(*deadline, clock, 1);
  __typeof__(&pthread_cond_clockwait) next = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  return next(condition, mutex, clock, &real_deadline);
}
"""
