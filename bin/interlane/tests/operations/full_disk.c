// A preloaded library that simulates a full disk, which would otherwise need a mount. While the symbolic link
// FULL_DISK_LINK exists, `write` and `symlink` fail with ENOSPC for each path that starts with the link's target.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int lacks_space(const char *path) {
  char prefix[PATH_MAX];
  ssize_t length = readlink(getenv("FULL_DISK_LINK"), prefix, sizeof prefix);
  if (length <= 0 || strncmp(path, prefix, length) != 0) return 0;
  errno = ENOSPC;
  return 1;
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
  char link_path[32], path[PATH_MAX] = {0};
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) > 0 && lacks_space(path)) return -1;
  return syscall(SYS_write, descriptor, buffer, length);
}

int symlink(const char *target, const char *path) { return lacks_space(path) ? -1 : symlinkat(target, AT_FDCWD, path); }
