// An LD_PRELOAD library that fails every 50th read() of a path that contains $FAULTY_PATH.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t read(int descriptor, void* bytes, size_t size) {
  static int read_count;
  char link_path[64], path[PATH_MAX] = {0};
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, getenv("FAULTY_PATH")) &&
      __sync_add_and_fetch(&read_count, 1) % 50 == 0) {
    errno = EIO;
    return -1;
  }
  return ((__typeof__(&read))dlsym(RTLD_NEXT, "read"))(descriptor, bytes, size);
}
