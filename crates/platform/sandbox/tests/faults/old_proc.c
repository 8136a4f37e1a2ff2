// A library that shows /proc as Linux 5.13 does to a reader without root, if each process named `server` is not dumpable.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// `fdinfo` has no field `ino`.
ssize_t read(int file, void *buffer, size_t size) {
  ssize_t length = syscall(SYS_read, file, buffer, size);
  char *field = length > 0 ? memmem(buffer, length, "\nino:\t", 6) : NULL;
  if (field) field[1] = '_';
  return length;
}

// Neither `fd` nor `fdinfo` can be listed.
DIR *opendir(const char *path) {
  int pid, matched = 0;
  char comm[32], name[16] = "";
  if (sscanf(path, "/proc/%d/task/%*d/fd%n", &pid, &matched) == 1 && matched) {
    snprintf(comm, sizeof comm, "/proc/%d/comm", pid);
    int file = open(comm, O_RDONLY);
    if (file >= 0) read(file, name, sizeof name - 1), close(file);
    if (!strcmp(name, "server\n")) return errno = EACCES, NULL;
  }
  DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
  return real(path);
}
