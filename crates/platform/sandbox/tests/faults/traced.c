// Each case has a handler without SA_RESTART, so init traces it on a node that traps anything. Prints "ok" if it holds.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ptrace.h>
#include <sys/reg.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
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
  for (int round = 0; round < 2000; round++) {
    assert(syncfs(disk) == 0);
    if (round % 50 == 49) dprintf(1, "progress\n");
  }
}

static int is_traced_by_init(void) {
  char status[4096] = "";
  int file = open("/proc/thread-self/status", O_RDONLY);
  assert(read(file, status, sizeof status - 1) > 0 && close(file) == 0);
  return strstr(status, "TracerPid:\t1\n") != NULL;
}

enum { DETACHES, EXITS, STAYS };

static void meet_own_tracer(int way) {
  int parent = getpid(), status, attached[2], child = pipe(attached) ?: fork();
  if (child == 0) {
    assert(ptrace(PTRACE_ATTACH, parent, 0, 0) == 0 && waitpid(parent, NULL, __WALL) == parent);
    assert(write(attached[1], "", 1) == 1);
    for (int signal = 0; way == STAYS; signal = WSTOPSIG(status)) {
      if (ptrace(PTRACE_CONT, parent, 0, signal) != 0 || waitpid(parent, &status, __WALL) != parent) _exit(0);
    }
    _exit(way == DETACHES && ptrace(PTRACE_DETACH, parent, 0, 0) != 0);
  }
  assert(way == STAYS ? read(attached[0], &status, 1) == 1 : status_of(child) == 0);
  while (way == EXITS && !is_traced_by_init()) usleep(1000);
}

// The signals come from a timer, far sooner than a tracer can pass them on, or else one after another.
static void signals_under_own_tracer(int from_timer) {
  meet_own_tracer(STAYS), handle(SIGALRM);
  timer_t timers[2];
  for (int index = 0; from_timer && index < 2; index++) {
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = index ? SIGALRM : SIGUSR2};
    assert(timer_create(CLOCK_MONOTONIC, &event, timers + index) == 0);
  }
  for (int index = 0; from_timer && index < 2; index++) {
    assert(timer_settime(timers[index], 0, &(struct itimerspec){{0, 1000}, {0, 100000000}}, NULL) == 0);
  }
  if (from_timer) idle(NULL);
  for (int round = 0; round < 200; round++) raise(SIGUSR2);
}

// The tracer sends a signal as the thread enters its only sync, which is thus withdrawn before init can receive it.
static void sync_withdrawn_under_own_tracer(void) {
  int parent = getpid(), status, attached[2], child = pipe(attached) ?: fork();
  if (child == 0) {
    assert(ptrace(PTRACE_ATTACH, parent, 0, 0) == 0 && waitpid(parent, NULL, __WALL) == parent);
    assert(write(attached[1], "", 1) == 1);
    do assert(ptrace(PTRACE_SYSCALL, parent, 0, 0) == 0 && waitpid(parent, NULL, __WALL) == parent);
    while (ptrace(PTRACE_PEEKUSER, parent, 8 * ORIG_RAX, 0) != SYS_sync);
    assert(kill(parent, SIGUSR2) == 0 && ptrace(PTRACE_CONT, parent, 0, 0) == 0);
    while (waitpid(parent, &status, __WALL) == parent && ptrace(PTRACE_CONT, parent, 0, WSTOPSIG(status)) == 0) {}
    _exit(0);
  }
  assert(read(attached[0], &status, 1) == 1);
  sync();
}

static void *dump_stacks(void *pause) {
  for (int parent = getppid(), status;; usleep(2000)) {
    if (ptrace(PTRACE_ATTACH, parent, 0, 0) != 0) _exit(0);
    while (waitpid(parent, &status, __WALL) == parent && WSTOPSIG(status) != SIGSTOP) ptrace(PTRACE_CONT, parent, 0, WSTOPSIG(status));
    if (pause) kill(parent, SIGUSR2);
    ptrace(PTRACE_DETACH, parent, 0, 0);
  }
}

// A child stops the thread again and again. The signals come only while it is stopped, or at any time.
static void sync_among_stack_dumps(int only_while_stopped) {
  if (fork() == 0) dump_stacks((void *)(long)only_while_stopped);
  // Signal 0 is never delivered.
  sync_among(only_while_stopped ? 0 : SIGUSR2);
}

static void crash_after_dumps(int dumps) {
  for (int parent = getpid(); dumps-- > 0;) {
    int child = fork();
    if (child == 0) _exit(ptrace(PTRACE_ATTACH, parent, 0, 0) || waitpid(parent, NULL, __WALL) != parent || ptrace(PTRACE_DETACH, parent, 0, 0));
    assert(status_of(child) == 0);
  }
  _exit(1);
}

static void dump_at_abort(int signal) { crash_after_dumps(2); }

static int await_tracer(void *done) {
  while (!is_traced_by_init()) usleep(1000);
  return *(volatile int *)done = 1;
}

// CLONE_UNTRACED stands for a thread whose `clone` was under way when init attached to its parent.
static void thread_that_init_missed(void) {
  static char stack[1 << 16];
  static volatile int done;
  int flags = CLONE_VM | CLONE_SIGHAND | CLONE_THREAD | CLONE_UNTRACED;
  assert(clone(await_tracer, stack + sizeof stack, flags, (void *)&done) > 0);
  while (!done) usleep(1000);
}

// SIGCHLD is ignored, so the child's end must not end the wait.
static void ignored_signal_and_timed_wait(void) {
  for (int round = 0; round < 3; round++) {
    if (fork() == 0) usleep(100000), _exit(0);
    assert(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 1000) == 0);
  }
}

static long millis_now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

enum { EPOLL, EPOLL2, SIGNAL, SEMAPHORE, AIO, URING, RECEIVE, SEND, WAITS };

// Returns 0 if the wait times out, and otherwise its error. A socket's timeout is counted in ticks of up to 10 ms.
static int wait_for(int way, long millis) {
  struct timespec length = {millis / 1000, millis % 1000 * 1000000};
  struct timeval coarse = {millis / 1000, millis % 1000 * 1000 + 10000};
  struct io_uring_getevents_arg argument = {.ts = (long)&length};
  aio_context_t context = 0;
  sigset_t none = {0};
  int ends[2], expected = way == EPOLL || way == EPOLL2 || way == AIO ? 0 : way == URING ? ETIME : EAGAIN;
  char buffer[4096] = "";
  assert(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
  setsockopt(ends[0], SOL_SOCKET, way == SEND ? SO_SNDTIMEO : SO_RCVTIMEO, &coarse, sizeof coarse);
  while (send(ends[0], buffer, sizeof buffer, MSG_DONTWAIT) > 0) {}
  int ring = syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){0});
  assert(ring >= 0 && syscall(SYS_io_setup, 1, &context) == 0);
  errno = 0;
  switch (way) {
    case EPOLL: epoll_wait(epoll_create1(0), (void *)buffer, 1, millis); break;
    case EPOLL2: syscall(SYS_epoll_pwait2, epoll_create1(0), buffer, 1, &length, &none, 8); break;
    case SIGNAL: sigtimedwait(&none, NULL, &length); break;
    case SEMAPHORE: semtimedop(semget(IPC_PRIVATE, 1, 0600), &(struct sembuf){.sem_op = -1}, 1, &length); break;
    case AIO: syscall(SYS_io_getevents, context, 1, 1, buffer, &length); break;
    case URING: syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG, &argument, sizeof argument); break;
    case RECEIVE: read(ends[0], buffer, 1); break;
    case SEND: write(ends[0], buffer, 1); break;
  }
  return errno == expected ? 0 : errno ?: -1;
}

// A wait that began afresh at each signal would never end. One whose signal has a handler must end long before its time.
static void timed_waits_among(int signal) {
  signal_to_send = signal, start(send_signals, NULL);
  for (int way = 0; way < WAITS; way++) {
    long began = millis_now();
    if (signal == SIGUSR2) assert(wait_for(way, 1000000) == EINTR);
    else assert(wait_for(way, 100) == 0 && millis_now() - began >= 100);
  }
}

// The signal comes after 750 ms of 1,000, so a wait that took its whole timeout again would last over 1,700. A busy
// machine can lengthen any wait, so some try must be shorter.
static void late_signal(void) {
  for (long took = 1700; took >= 1700;) {
    if (fork() == 0) usleep(750000), _exit(0);
    long began = millis_now();
    assert(wait_for(EPOLL, 1000) == 0 && (took = millis_now() - began) >= 1000);
  }
}

// The reader sends an ignored signal once the pipe is full.
static void ignored_signal_and_long_write(void) {
  static char bytes[1 << 20];
  int ends[2];
  assert(pipe(ends) == 0);
  if (fork() == 0) {
    assert(read(ends[0], bytes, 1) == 1), kill(getppid(), SIGWINCH), usleep(100000), close(ends[1]);
    while (read(ends[0], bytes, sizeof bytes) > 0) {}
    _exit(0);
  }
  assert(write(ends[1], bytes, sizeof bytes) == sizeof bytes);
  // A reader that leaves does cut it short, with a signal that is ignored too.
  assert(signal(SIGPIPE, SIG_IGN) != SIG_ERR && pipe(ends) == 0);
  if (fork() == 0) _exit(read(ends[0], bytes, 1));
  long written = close(ends[0]) ?: write(ends[1], bytes, sizeof bytes);
  assert(written > 0 && written < sizeof bytes);
}

static void ignored_signal_and_named_pipe(void) {
  static char bytes[1 << 20];
  assert(mkfifo("/data/pipe", 0600) == 0);
  if (fork() == 0) {
    int end = open("/data/pipe", O_RDONLY);
    assert(read(end, bytes, 1) == 1), kill(getppid(), SIGWINCH), usleep(100000);
    while (read(end, bytes, sizeof bytes) > 0) {}
    _exit(0);
  }
  assert(write(open("/data/pipe", O_WRONLY), bytes, sizeof bytes) == sizeof bytes);
}

// The flag joins the parts of a stream up to its end, and never two datagrams.
static void reads_of_all_among_ignored_signals(void) {
  signal_to_send = SIGWINCH, start(send_signals, NULL);
  for (int type = SOCK_STREAM, ends[2]; type <= SOCK_DGRAM; type++) {
    assert(socketpair(AF_UNIX, type, 0, ends) == 0);
    if (fork() == 0) {
      for (unsigned char byte = 0; byte < 250; byte++) assert(write(ends[1], &byte, 1) == 1), usleep(500);
      _exit(0);
    }
    close(ends[1]);
    unsigned char found[100];
    for (int next = 0; next < 250;) {
      long length = recv(ends[0], found, sizeof found, MSG_WAITALL);
      assert(length == (type == SOCK_DGRAM ? 1 : next < 200 ? 100 : 50));
      for (int index = 0; index < length; index++) assert(found[index] == next++);
    }
  }
}

static void *wait_often(void *unused) {
  for (int epoll = epoll_create1(0);;) assert(epoll_wait(epoll, &(struct epoll_event){0}, 1, 20) == 0);
}

// The signals are for the whole process, so the thread that one wakes need not be the thread that takes it.
static void waits_of_many_threads_among_ignored_signals(void) {
  for (int thread = 0; thread < 4; thread++) start(wait_often, NULL);
  int parent = getpid(), child = fork();
  for (long end = millis_now() + 5000; child == 0; usleep(rand() % 150)) {
    if (kill(parent, rand() % 2 ? SIGWINCH : SIGURG) != 0 || millis_now() > end) _exit(0);
  }
  assert(status_of(child) == 0);
}

enum { IGNORED, HANDLED, FOR_ONE_THREAD, ALONE, APART, LONG_AGO };

// Only the first and the last of these ways could have ended another thread's wait. The other thread blocks the
// signals, so that this one takes them all.
static void take_signals(int way) {
  sigset_t all, before;
  sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, &before);
  if (way != ALONE) start(idle, NULL);
  pthread_sigmask(SIG_SETMASK, &before, NULL);
  for (int round = 0; round < (way == APART ? 3 : 100); round++) {
    if (way == APART) usleep(200000);
    way == FOR_ONE_THREAD ? raise(SIGWINCH) : kill(getpid(), way == HANDLED ? SIGUSR2 : SIGWINCH);
  }
  if (way == LONG_AGO) sleep(3);
}

static void crash_after_worker(int way) {
  int child = fork();
  if (child == 0) take_signals(IGNORED), way == 1 ? abort() : way > 2 ? (void)raise(way == 3 ? SIGTERM : SIGSEGV) : _exit(way == 0);
  status_of(child), _exit(1);
}

// Each way of writing sends the same bytes in three buffers, or in one. Only a handler may cut it short, and the count
// must then be right.
static void long_writes_among(int signal) {
  static unsigned char bytes[1 << 19];
  for (int index = 0; index < sizeof bytes; index++) bytes[index] = index % 251;
  signal_to_send = signal, start(send_signals, NULL);
  for (int way = 0, ends[2], results[2]; way < 6; way++) {
    assert((way < 2 ? pipe(ends) : socketpair(AF_UNIX, SOCK_STREAM, 0, ends)) == 0 && pipe2(results, O_NONBLOCK) == 0);
    long count = 0, written;
    int child = fork();
    if (child == 0) {
      unsigned char found[8192];
      close(ends[1]);
      for (long length; (length = read(ends[0], found, sizeof found)) > 0; count += length, usleep(200)) {
        assert(memcmp(found, bytes + count, length) == 0);
      }
      _exit(write(results[1], &count, 8) != 8);
    }
    struct iovec parts[] = {{bytes, 300001}, {bytes, 0}, {bytes + 300001, sizeof bytes - 300001}};
    if (way == 4) written = send(ends[1], bytes, sizeof bytes, 0);
    else if (way == 5) written = sendmsg(ends[1], &(struct msghdr){.msg_iov = parts, .msg_iovlen = 3}, 0);
    else written = way % 2 ? writev(ends[1], parts, 3) : write(ends[1], bytes, sizeof bytes);
    assert(written == sizeof bytes || (signal == SIGUSR2 && written > 0));
    for (close(ends[1]); waitpid(child, NULL, 0) != child;) {}
    assert(read(results[0], &count, 8) == 8 && count == written);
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
  if (!strcmp(name, "own-tracer")) meet_own_tracer(atoi(arguments[2])), sync_among(SIGUSR2);
  if (!strcmp(name, "own-tracer-signals")) signals_under_own_tracer(atoi(arguments[2]));
  for (char *step = arguments[2]; !strcmp(name, "syncs-and-dumps") && *step; step++) *step == 's' ? sync() : meet_own_tracer(DETACHES);
  if (!strcmp(name, "withdrawn-sync")) sync_withdrawn_under_own_tracer();
  if (!strcmp(name, "dumps")) sync_among_stack_dumps(atoi(arguments[2]));
  if (!strcmp(name, "crash-after-dumps")) crash_after_dumps(atoi(arguments[2]));
  if (!strcmp(name, "dumps-after-abort")) signal(SIGABRT, dump_at_abort), abort();
  if (!strcmp(name, "missed")) thread_that_init_missed();
  if (!strcmp(name, "waits-among")) timed_waits_among(atoi(arguments[2]));
  if (!strcmp(name, "late-signal")) late_signal();
  if (!strcmp(name, "writes-among")) long_writes_among(atoi(arguments[2]));
  if (!strcmp(name, "long-write")) ignored_signal_and_long_write();
  if (!strcmp(name, "named-pipe")) ignored_signal_and_named_pipe();
  if (!strcmp(name, "reads-of-all")) reads_of_all_among_ignored_signals();
  if (!strcmp(name, "many-waits")) waits_of_many_threads_among_ignored_signals();
  if (!strcmp(name, "crash-after-signals")) take_signals(atoi(arguments[2])), _exit(1);
  if (!strcmp(name, "crash-after-worker")) crash_after_worker(atoi(arguments[2]));
  if (!strcmp(name, "timed-wait")) ignored_signal_and_timed_wait();
  if (!strcmp(name, "endless-wait")) ignored_signal_and_endless_wait();
  if (!strcmp(name, "crash")) start(idle, NULL), start(end, (void *)atol(arguments[2])), idle(NULL);
  puts("ok");
}
