// Each case has a handler without SA_RESTART, so init traces it on a node that traps anything. Prints "ok" if it holds.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void ignore(int signal) {}

static void handle(int signal) { assert(sigaction(signal, &(struct sigaction){.sa_handler = ignore}, NULL) == 0); }

static void start(void *(*work)(void *), void *argument) {
  pthread_t thread;
  assert(pthread_create(&thread, NULL, work, argument) == 0);
}

static int status_of(int child) {
  int status;
  assert(waitpid(child, &status, 0) == child);
  return status;
}

static void *idle(void *unused) {
  for (;;) pause();
}

static void *end(void *way) {
  if (way == (void *)0) *(volatile int *)way = 0;
  if (way == (void *)1) abort();
  if (way == (void *)2) raise(SIGKILL);
  if (way == (void *)3) execl("/bin/false", "false", NULL);
  _exit(9);
}

static void parent_is_told_of_each_end(void) {
  int expected[] = {SIGSEGV, SIGABRT, SIGKILL, 1 << 8, 9 << 8};
  for (long round = 0; round < 100; round++) {
    int child = fork();
    void *way = (void *)(round % 5);
    if (child == 0) {
      start(idle, NULL);
      if (round % 2) end(way);
      start(end, way);
      if (round % 4) pthread_exit(NULL);
      idle(NULL);
    }
    assert((status_of(child) & ~WCOREFLAG) == expected[round % 5]);
  }
}

static void child_can_be_reaped_once_its_pidfd_is_ready(void) {
  for (int round = 0; round < 300; round++) {
    int child = fork();
    if (child == 0 && round % 2) start(idle, NULL);
    if (child == 0 && round % 3 == 0) idle(NULL);
    if (child == 0) usleep(1000), _exit(0);
    struct pollfd ended = {syscall(SYS_pidfd_open, child, 0), POLLIN};
    if (round % 3 == 0) kill(child, SIGKILL);
    while (poll(&ended, 1, 0) != 1) {}
    assert(waitpid(child, NULL, WNOHANG) == child);
    close(ended.fd);
  }
}

// The child stops for init at each of its signals.
static void child_that_is_killed_in_a_stop_can_be_reaped(void) {
  for (time_t end = time(NULL) + 4; time(NULL) < end;) {
    int child = fork();
    while (child == 0) raise(SIGUSR2);
    usleep(rand() % 200);
    struct pollfd ended = {syscall(SYS_pidfd_open, child, 0), POLLIN};
    siginfo_t info = {0};
    assert(kill(child, SIGKILL) == 0 && poll(&ended, 1, -1) == 1);
    if (rand() % 2) info.si_pid = waitpid(child, NULL, WNOHANG);
    else waitid(P_PID, child, &info, WEXITED | WNOHANG);
    assert(info.si_pid == child);
    close(ended.fd);
  }
}

static void *set_handlers(void *unused) {
  for (;;) handle(SIGUSR1);
}

static void exec_among_new_handlers(void) {
  for (int round = 0; round < 100; round++) {
    int child = fork();
    if (child == 0) {
      for (int thread = 0; thread < 20; thread++) start(idle, NULL);
      start(set_handlers, NULL);
      if (round % 2) end((void *)3);
      start(end, (void *)3), idle(NULL);
    }
    assert(status_of(child) == 1 << 8);
  }
}

static int signal_to_send;

static void *send_signals(void *unused) {
  for (;;) syscall(SYS_tgkill, getpid(), getpid(), signal_to_send), usleep(100);
}

static void sync_among(int signal) {
  signal_to_send = signal, start(send_signals, NULL);
  int disk = open("/data", O_RDONLY);
  for (int round = 0; round < 2000; round++) assert(syncfs(disk) == 0);
}

static void sync_after_own_tracer_has_left(void) {
  int parent = getpid(), child = fork();
  if (child == 0) {
    assert(ptrace(PTRACE_ATTACH, parent, 0, 0) == 0 && waitpid(parent, NULL, __WALL) == parent);
    _exit(ptrace(PTRACE_DETACH, parent, 0, 0));
  }
  assert(status_of(child) == 0);
  sync_among(SIGUSR2);
}

// SIGCHLD is ignored, so the child's end must not end the wait.
static void ignored_signal_and_timed_wait(void) {
  for (int round = 0; round < 3; round++) {
    if (fork() == 0) usleep(100000), _exit(0);
    assert(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 1000) == 0);
  }
}

static void ignored_signal_and_endless_wait(void) {
  int ends[2];
  aio_context_t context = 0;
  assert(pipe(ends) == 0 && syscall(SYS_io_setup, 1, &context) == 0);
  struct iocb readable = {.aio_lio_opcode = IOCB_CMD_POLL, .aio_fildes = ends[0], .aio_buf = POLLIN}, *list = &readable;
  assert(syscall(SYS_io_submit, context, 1, &list) == 1);
  if (fork() == 0) usleep(50000), kill(getppid(), SIGWINCH), usleep(50000), _exit(write(ends[1], "", 1));
  assert(syscall(SYS_io_getevents, context, 1, 1, &(struct io_event){0}, NULL) == 1);
}

static void *spawn(void *unused) {
  for (int round = 0, child; round < 50; round++) {
    assert(posix_spawnp(&child, "sh", NULL, NULL, (char *[]){"sh", "-c", "/bin/true; exit 3", NULL}, environ) == 0);
    assert(status_of(child) == 3 << 8);
  }
  return NULL;
}

static void spawns(void) {
  pthread_t threads[4];
  for (int index = 0; index < 4; index++) pthread_create(threads + index, NULL, spawn, NULL);
  for (int index = 0; index < 4; index++) pthread_join(threads[index], NULL);
}

int main(int count, char **arguments) {
  const char *name = arguments[1];
  if (!strcmp(name, "sync-among")) handle(atoi(arguments[2])), sync_among(atoi(arguments[2]));
  handle(SIGUSR2);
  if (!strcmp(name, "ends")) parent_is_told_of_each_end();
  if (!strcmp(name, "pidfd")) child_can_be_reaped_once_its_pidfd_is_ready();
  if (!strcmp(name, "killed")) child_that_is_killed_in_a_stop_can_be_reaped();
  if (!strcmp(name, "exec")) exec_among_new_handlers();
  if (!strcmp(name, "spawns")) spawns();
  if (!strcmp(name, "own-tracer")) sync_after_own_tracer_has_left();
  if (!strcmp(name, "timed-wait")) ignored_signal_and_timed_wait();
  if (!strcmp(name, "endless-wait")) ignored_signal_and_endless_wait();
  if (!strcmp(name, "crash")) start(idle, NULL), start(end, (void *)atol(arguments[2])), idle(NULL);
  puts("ok");
}
