// `locks`: prints the outcome of each step of a fixed series of file locks, between two processes.
// `locks KIND hold` takes a lock and keeps it, and `locks KIND try` prints whether it is free.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

enum { FLOCK, POSIX, OFD };
static int kind;

static int lock(int file, int type, int start, int waits) {
  struct flock range = {.l_type = type, .l_start = start, .l_len = 10};
  if (kind == FLOCK) return flock(file, (type == F_RDLCK ? LOCK_SH : type == F_WRLCK ? LOCK_EX : LOCK_UN) | (waits ? 0 : LOCK_NB));
  return fcntl(file, kind == POSIX ? (waits ? F_SETLKW : F_SETLK) : (waits ? F_OFD_SETLKW : F_OFD_SETLK), &range);
}

static int opened(const char *name) { return open(name, O_RDWR | O_CREAT, 0600); }
static void say(const char *step, int result) { dprintf(1, "%s=%d ", step, result < 0 ? errno : result); }
static void ignore(int signal) {}

static void from_another(const char *step, const char *name, int type, int start) {
  if (fork() == 0) say(step, lock(opened(name), type, start, 0)), _exit(0);
  wait(NULL);
}

static void series(void) {
  int file = opened("f"), second = opened("f"), child;
  say("shared", lock(file, F_RDLCK, 0, 0));
  from_another("shared-too", "f", F_RDLCK, 0), from_another("exclusive", "f", F_WRLCK, 0);
  say("upgrade", lock(file, F_WRLCK, 0, 0));
  from_another("overlapping", "f", F_RDLCK, 5), from_another("apart", "f", F_WRLCK, 10);
  if (fork() == 0) {
    struct flock range = {.l_type = F_WRLCK};
    fcntl(opened("f"), F_GETLK, &range), say("holder", range.l_type == F_UNLCK ? 0 : range.l_pid == getppid() ? 1 : 2);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL), ualarm(5000, 5000);
    say("interrupted", lock(opened("f"), F_WRLCK, 0, 1)), _exit(0);
  }
  wait(NULL);
  say("own-second", lock(second, F_WRLCK, 0, 0));
  close(second), from_another("after-other-close", "f", F_WRLCK, 0);
  lock(file, F_WRLCK, 0, 0);
  link("f", "linked"), from_another("by-link", "linked", F_WRLCK, 0);
  rename("f", "moved"), from_another("by-new-name", "moved", F_WRLCK, 0), from_another("new-file", "f", F_WRLCK, 0);
  if ((child = fork()) == 0) close(file), say("waited", lock(opened("moved"), F_WRLCK, 0, 1)), _exit(0);
  usleep(20000), lock(file, F_UNLCK, 0, 0), wait(NULL);
  lock(file, F_WRLCK, 0, 0);
  if ((child = fork()) == 0) for (;;) pause();
  close(file), from_another("inherited", "moved", F_WRLCK, 0);
  kill(child, SIGKILL), wait(NULL), from_another("after-kill", "moved", F_WRLCK, 0);
  file = open(".", O_RDONLY), say("directory", lock(file, F_RDLCK, 0, 0)), close(file);
  unlink("f"), unlink("linked"), unlink("moved");
}

int main(int count, char **arguments) {
  if (count == 1) for (kind = FLOCK; kind <= OFD; kind++) series();
  if (count == 1) return 0;
  kind = atoi(arguments[1]);
  int file = opened(arguments[1]);
  say(arguments[2], lock(file, F_WRLCK, 0, 0));
  if (!strcmp(arguments[2], "hold") && fsync(file) == 0 && close(1) == 0 && close(2) == 0) pause();
}
