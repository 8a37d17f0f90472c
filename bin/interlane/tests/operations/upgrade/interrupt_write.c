// A preloaded library that interrupts the process at one write or sync of a file below DATA_DIRECTORY.
//
// At the operation with the index OPERATION_INDEX, it renames the file `armed` in the working directory to `triggered`. If
// that succeeds and FAULT is `kill`, the process is killed. Otherwise its writes fail with ENOSPC while `triggered` exists.

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_long operation_count;

// Returns whether the operation lacks space.
static int count_operation(int descriptor) {
  char link_path[32], path[PATH_MAX] = {0};
  const char *directory = getenv("DATA_DIRECTORY");
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) <= 0 || strncmp(path, directory, strlen(directory)) != 0) return 0;
  int is_triggered = operation_count++ == atol(getenv("OPERATION_INDEX")) && rename("armed", "triggered") == 0;
  if (is_triggered && strcmp(getenv("FAULT"), "kill") == 0) kill(getpid(), SIGKILL);
  if (access("triggered", F_OK) != 0) return 0;
  errno = ENOSPC;
  return 1;
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
  return count_operation(descriptor) ? -1 : syscall(SYS_write, descriptor, buffer, length);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
  return count_operation(descriptor) ? -1 : syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

int fsync(int descriptor) {
  count_operation(descriptor);
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  count_operation(descriptor);
  return syscall(SYS_fdatasync, descriptor);
}
