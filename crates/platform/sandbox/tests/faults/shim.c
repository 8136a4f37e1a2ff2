// `shim CASE`: checks one thing that Linux guarantees, once /data/go exists. Prints "ok", or aborts.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <linux/io_uring.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ptrace.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/timex.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static const long MILLI = 1000000, SECOND = 1000000000;

static long nanos(struct timespec time) { return time.tv_sec * SECOND + time.tv_nsec; }
static struct timespec at(long time) { return (struct timespec){time / SECOND, time % SECOND}; }

static long now(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return nanos(time);
}

static void ignore(int signal) {}

static void tick_every(long micros, int flags) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore, .sa_flags = flags}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, micros}, {0, micros}}, NULL);
}

// Each system call gives about the time that the vDSO does. TAI may be 37 s ahead.
static void raw_reads(void) {
  struct timeval old;
  struct timespec coarse, tai;
  long stored, seconds = syscall(SYS_time, &stored);
  syscall(SYS_gettimeofday, &old, NULL);
  syscall(SYS_clock_gettime, CLOCK_REALTIME_COARSE, &coarse);
  syscall(SYS_clock_gettime, CLOCK_TAI, &tai);
  long found[] = {seconds, stored, syscall(SYS_time, NULL), old.tv_sec, coarse.tv_sec, tai.tv_sec};
  for (int index = 0; index < 6; index++) assert(labs(found[index] - time(NULL)) < 100);
  assert(old.tv_usec < 1000000);
  struct timex raw = {0}, wrapped = {0};
  assert(syscall(SYS_adjtimex, &raw) >= 0 && clock_adjtime(CLOCK_REALTIME, &wrapped) >= 0);
  assert(labs(raw.time.tv_sec - time(NULL)) < 100 && labs(wrapped.time.tv_sec - time(NULL)) < 100);
  assert(raw.tick > 0 && raw.time.tv_usec < (raw.status & STA_NANO ? SECOND : 1000000));
  assert(syscall(SYS_adjtimex, NULL) == -1 && errno == EFAULT);
}

// The time left and the time slept add up to the length. A busy machine can only add to the sum, so some try is exact.
static void interrupted_sleep(void) {
  tick_every(50000, SA_RESTART);
  for (int way = 0; way < 2; way++) {
    for (long error = SECOND; error > 500 * MILLI;) {
      struct timespec left = at(10 * SECOND);
      long began = now(CLOCK_MONOTONIC);
      assert((way ? syscall(SYS_nanosleep, &left, &left) : nanosleep(&left, &left)) == -1 && errno == EINTR);
      error = now(CLOCK_MONOTONIC) - began + nanos(left) - 10 * SECOND;
      assert(error > -MILLI);
    }
  }
}

// Each timer fires, and not before its deadline. A deadline of 0 disarms it.
static void timers(void) {
  sigset_t signals;
  sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigprocmask(SIG_BLOCK, &signals, NULL);
  clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME};
  for (int index = 0; index < 3; index++) {
    clockid_t clock = clocks[index];
    struct pollfd file = {.fd = timerfd_create(clock, 0), .events = POLLIN};
    struct itimerspec setting = {.it_interval = at(SECOND), .it_value = at(now(clock) + 100 * MILLI)}, old;
    assert(timerfd_settime(file.fd, TFD_TIMER_ABSTIME, &setting, NULL) == 0 && poll(&file, 1, -1) == 1);
    assert(now(clock) >= nanos(setting.it_value));
    assert(timerfd_settime(file.fd, TFD_TIMER_ABSTIME, &(struct itimerspec){0}, &old) == 0 && poll(&file, 1, 20) == 0);
    assert(nanos(old.it_interval) == SECOND);

    timer_t timer;
    timer_create(clock, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1}, &timer);
    setting = (struct itimerspec){.it_value = at(now(clock) + 100 * MILLI)};
    assert(timer_settime(timer, TIMER_ABSTIME, &setting, NULL) == 0 && sigwaitinfo(&signals, NULL) == SIGUSR1);
    assert(now(clock) >= nanos(setting.it_value));
  }
}

static pthread_mutex_t held;

static void *wait_for_the_mutex(void *unused) {
  for (clockid_t clock = CLOCK_REALTIME; clock <= CLOCK_MONOTONIC; clock++) {
    for (long length = 100 * MILLI, round = 0; round < 200; round++, length = 0) {
      struct timespec deadline = at(now(clock) + length);
      assert(pthread_mutex_clocklock(&held, clock, &deadline) == ETIMEDOUT && now(clock) >= nanos(deadline));
    }
  }
  return NULL;
}

// Such a mutex has futex operations of its own, which no signal interrupts.
static void mutex_that_inherits_priority(void) {
  pthread_mutexattr_t inherits;
  pthread_t waiter;
  pthread_mutexattr_init(&inherits), pthread_mutexattr_setprotocol(&inherits, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(&held, &inherits), pthread_mutex_lock(&held);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, NULL);
  pthread_create(&waiter, NULL, wait_for_the_mutex, NULL);
  while (pthread_tryjoin_np(waiter, NULL) != 0) pthread_kill(waiter, SIGUSR1), usleep(300);
}

static int unwound;
static void note_unwinding(int *unused) { unwound++; }

static void *wait_for_long(void *way) {
  __attribute__((cleanup(note_unwinding))) int guard;
  struct timespec deadline = at(now(CLOCK_REALTIME) + 100 * SECOND);
  sem_t never;
  sem_init(&never, 0, 0);
  switch ((long)way) {
    case 0: sem_timedwait(&never, &deadline); break;
    case 1: clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &deadline, NULL); break;
    case 2: sleep(100); break;
    case 3: poll(NULL, 0, 100000); break;
    case 4: epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 100000); break;
  }
  return NULL;
}

static void cancel(void) {
  for (long way = 0; way < 5; way++) {
    pthread_t thread;
    pthread_create(&thread, NULL, wait_for_long, (void *)way);
    usleep(50000);
    pthread_cancel(thread), pthread_join(thread, NULL);
    assert(unwound == way + 1);
  }
}

static void sync_among_signals(void) {
  tick_every(200, 0);
  for (int round = 0; round < 2000; round++) {
    assert(syscall(SYS_sync) == 0);
    if (round % 50 == 49) dprintf(1, "progress\n");
  }
}

static void *make_trapped_calls(void *unused) {
  int disk = open("/data", O_RDONLY), timer = timerfd_create(CLOCK_MONOTONIC, 0);
  struct itimerspec distant = {.it_value = at(now(CLOCK_MONOTONIC) + 1000 * SECOND)};
  for (int round = 0; round < 300; round++) {
    struct timespec time;
    assert(syncfs(disk) == 0);
    assert(syscall(SYS_clock_gettime, CLOCK_REALTIME, &time) == 0);
    assert(timerfd_settime(timer, TFD_TIMER_ABSTIME, &distant, NULL) == 0);
    assert(waitpid(getpid(), NULL, WNOHANG) == -1 && errno == ECHILD);
    assert(waitid(P_PID, getpid(), &(siginfo_t){0}, WEXITED | WNOHANG) == -1 && errno == ECHILD);
    assert(execl("/missing", "missing", NULL) == -1 && errno == ENOENT);
    assert(sigaction(SIGUSR2, &(struct sigaction){.sa_handler = ignore}, NULL) == 0);
  }
  return NULL;
}

static volatile int is_done;
static int signal_to_send;
static pthread_t target;

static void *send_signals(void *unused) {
  while (!is_done) assert(pthread_kill(target, signal_to_send) == 0), usleep(100);
  return NULL;
}

// Only calls that Linux can interrupt get EINTR. The signal's handler is set after this thread has started.
static void *be_interrupted(void *has_handler) {
  pthread_t sender;
  int never[2];
  while (sem_wait(has_handler) != 0) {}
  target = pthread_self(), is_done = 0;
  pthread_create(&sender, NULL, send_signals, NULL);
  make_trapped_calls(NULL);
  assert(pipe(never) == 0 && read(never[0], never, 1) == -1 && errno == EINTR);
  assert(poll(NULL, 0, 100000) == -1 && errno == EINTR);
  assert(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, -1) == -1 && errno == EINTR);
  is_done = 1, pthread_join(sender, NULL);
  return NULL;
}

static void calls_among_signals(int signal) {
  pthread_t thread;
  sem_t has_handler;
  sem_init(&has_handler, 0, 0), pthread_create(&thread, NULL, be_interrupted, &has_handler);
  sigaction(signal_to_send = signal, &(struct sigaction){.sa_handler = ignore}, NULL);
  sem_post(&has_handler), pthread_join(thread, NULL);
  // A child inherits the handler.
  int status;
  if (fork() == 0) sem_post(&has_handler), be_interrupted(&has_handler), _exit(0);
  assert(wait(&status) > 0 && status == 0);
}

// A process with such a handler can still ignore a signal, be stopped and continued, and be traced.
static void handler_changes_nothing_else(void) {
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, NULL);
  int status, child = fork();
  if (child == 0) usleep(20000), _exit(7);
  int epoll = epoll_create1(0), timer = timerfd_create(CLOCK_MONOTONIC, 0);
  timerfd_settime(timer, 0, &(struct itimerspec){.it_value = at(100 * MILLI)}, NULL);
  epoll_ctl(epoll, EPOLL_CTL_ADD, timer, &(struct epoll_event){EPOLLIN});
  assert(epoll_wait(epoll, &(struct epoll_event){0}, 1, -1) == 1);
  assert(wait(&status) == child && WEXITSTATUS(status) == 7);

  if ((child = fork()) == 0) raise(SIGSTOP), _exit(8);
  assert(waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status));
  usleep(20000);
  assert(waitpid(child, &status, WNOHANG) == 0 && kill(child, SIGCONT) == 0);
  assert(wait(&status) == child && WEXITSTATUS(status) == 8);

  if ((child = fork()) == 0) _exit(ptrace(PTRACE_TRACEME, 0, 0, 0));
  assert(wait(&status) == child && status == 0);
  if ((child = fork()) == 0) for (;;) pause();
  assert(ptrace(PTRACE_ATTACH, child, 0, 0) == 0 && wait(&status) == child && WIFSTOPPED(status));
  kill(child, SIGKILL);
}

static void other_timeouts(void) {
  long began = now(CLOCK_MONOTONIC);
  assert(select(0, NULL, NULL, NULL, &(struct timeval){.tv_sec = 1}) == 0);
  assert(now(CLOCK_MONOTONIC) - began >= SECOND);
}

enum { SELECT, PSELECT, PPOLL, POLL, EPOLL, EPOLL2, SIGNAL, SEMAPHORE, AIO, PAIO, FUTEX, SLEEP, TIMER, WAITS };

// The wait times out, and lasts at least this long.
static void check_wait(int way, long length) {
  struct timespec time = at(length);
  struct timeval coarse = {0, length / 1000};
  struct pollfd timer = {timerfd_create(CLOCK_MONOTONIC, 0), POLLIN};
  static aio_context_t context;
  assert(context || syscall(SYS_io_setup, 1, &context) == 0);
  int epoll = epoll_create1(0), semaphore = semget(1, 1, IPC_CREAT | 0600), millis = (length + MILLI - 1) / MILLI;
  long events[4] = {0}, began = now(CLOCK_MONOTONIC);
  switch (way) {
    case SELECT: assert(syscall(SYS_select, 0, 0, 0, 0, &coarse) == 0 && !timerisset(&coarse)); break;
    case PSELECT: assert(syscall(SYS_pselect6, 0, 0, 0, 0, &time, 0) == 0 && nanos(time) == 0); break;
    case PPOLL: assert(syscall(SYS_ppoll, 0, 0, &time, 0, 8) == 0 && nanos(time) == 0); break;
    case POLL: assert(poll(NULL, 0, millis) == 0); break;
    case EPOLL: assert(epoll_wait(epoll, (void *)events, 1, millis) == 0); break;
    case EPOLL2: assert(syscall(SYS_epoll_pwait2, epoll, events, 1, &time, 0, 8) == 0); break;
    case SIGNAL: assert(sigtimedwait(&(sigset_t){0}, NULL, &time) == -1 && errno == EAGAIN); break;
    case SEMAPHORE: assert(semtimedop(semaphore, &(struct sembuf){.sem_op = -1}, 1, &time) == -1 && errno == EAGAIN); break;
    case AIO: assert(syscall(SYS_io_getevents, context, 1, 1, events, &time) == 0); break;
    case PAIO: assert(syscall(SYS_io_pgetevents, context, 1, 1, events, &time, 0) == 0); break;
    case FUTEX: assert(syscall(SYS_futex, events, FUTEX_WAIT_PRIVATE, 0, &time) == -1 && errno == ETIMEDOUT); break;
    case SLEEP: assert(nanosleep(&time, NULL) == 0); break;
    case TIMER: assert(timerfd_settime(timer.fd, 0, &(struct itimerspec){.it_value = time}, NULL) == 0 && poll(&timer, 1, -1) == 1);
  }
  assert(now(CLOCK_MONOTONIC) - began >= length);
  close(epoll), close(timer.fd);
}

static void every_length(void) {
  long lengths[] = {40000, 900000, 20 * MILLI, 110 * MILLI};
  for (int index = 0; index < 4 * WAITS; index++) check_wait(index / 4, lengths[index % 4]);
}

// As for a sleep, when a descriptor ends the wait. Linux leaves a read-only timeout as it is.
static void time_left_of_select(void) {
  static const struct timespec constant = {0, 110 * MILLI};
  assert(syscall(SYS_ppoll, 0, 0, &constant, 0, 8) == 0);
  for (int unit = 1; unit <= 1000; unit *= 1000) {
    for (long error = SECOND; error > 500 * MILLI;) {
      int timer = timerfd_create(CLOCK_MONOTONIC, 0);
      long ready = 1L << timer, left[2] = {10, 0}, began = now(CLOCK_MONOTONIC);
      timerfd_settime(timer, 0, &(struct itimerspec){.it_value = at(50 * MILLI)}, NULL);
      assert(syscall(unit == 1 ? SYS_pselect6 : SYS_select, timer + 1, &ready, 0, 0, left, 0) == 1);
      error = now(CLOCK_MONOTONIC) - began + left[0] * SECOND + left[1] * unit - 10 * SECOND;
      assert(error > -MILLI && left[1] * unit < SECOND && close(timer) == 0);
    }
  }
}

// A compiler may keep a comparison's result across a system call, as Rust's does in rustix.
static void flags(void) {
  long result = SYS_poll;
  char has_carry;
  asm volatile("stc; syscall; setc %1" : "+a"(result), "=q"(has_carry) : "D"(0), "S"(0), "d"(110) : "rcx", "r11");
  assert(result == 0 && has_carry);
}

static void interval(void) {
  long ticks, began = now(CLOCK_MONOTONIC);
  int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  timerfd_settime(timer, 0, &(struct itimerspec){at(SECOND), at(MILLI)}, NULL);
  for (long count = 0; count < 2; count += ticks) assert(read(timer, &ticks, 8) == 8);
  assert(now(CLOCK_MONOTONIC) - began >= SECOND);
}

// Returns once the timer has expired, if it is one that does.
static void set_timer(const char *way) {
  struct timeval brief = {0, 20000};
  struct itimerspec once = {at(0), at(20 * MILLI)}, often = {at(20 * MILLI), at(20 * MILLI)};
  timer_t timer;
  int peer = socket(AF_UNIX, SOCK_STREAM, 0), is_closed = !strcmp(way, "closed");
  signal(SIGALRM, SIG_IGN);
  if (!strcmp(way, "alarm")) alarm(1), sleep(1);
  if (!strcmp(way, "setitimer")) setitimer(ITIMER_REAL, &(struct itimerval){.it_value = brief}, NULL);
  if (!strcmp(way, "socket") || is_closed) setsockopt(peer, SOL_SOCKET, SO_RCVTIMEO, &brief, sizeof brief);
  if (is_closed) close(peer);
  if (!strcmp(way, "io_uring")) syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){0});
  if (!strcmp(way, "polled-ring")) syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){.flags = IORING_SETUP_SQPOLL});
  if (!strcmp(way, "interval")) timerfd_settime(timerfd_create(CLOCK_MONOTONIC, 0), 0, &often, NULL);
  if (!strcmp(way, "once")) timerfd_settime(timerfd_create(CLOCK_MONOTONIC, 0), 0, &once, NULL);
  if (!strcmp(way, "profiler")) timer_create(CLOCK_PROCESS_CPUTIME_ID, NULL, &timer), timer_settime(timer, 0, &often, NULL);
  if (!strcmp(way, "disarm")) alarm(2), alarm(0), setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL), sleep(1);
  if (!strcmp(way, "child")) fork() ? wait(NULL) : (alarm(60), _exit(0));
  if (!strcmp(way, "ended-child")) fork() ? wait(NULL) : (set_timer("setitimer"), _exit(0));
  if (!strcmp(way, "living-child")) fork() ? waitpid(-1, NULL, WUNTRACED) : (set_timer("setitimer"), raise(SIGSTOP), pause());
  if (!strcmp(way, "pending")) alarm(60);
  usleep(50000);
}

static void *sleep_from_the_start(void *unused) {
  struct timespec deadline = at(now(CLOCK_MONOTONIC) + 3 * SECOND);
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL);
  assert(now(CLOCK_MONOTONIC) >= nanos(deadline));
  return NULL;
}

int main(int count, char **arguments) {
  pthread_t sleeper;
  if (!strcmp(arguments[1], "asleep")) pthread_create(&sleeper, NULL, sleep_from_the_start, NULL);
  while (access("/data/go", F_OK) != 0) now(CLOCK_MONOTONIC), usleep(500);
  if (!strcmp(arguments[1], "raw-reads")) raw_reads();
  if (!strcmp(arguments[1], "interrupted-sleep")) interrupted_sleep();
  if (!strcmp(arguments[1], "timers")) timers();
  if (!strcmp(arguments[1], "mutex")) mutex_that_inherits_priority();
  if (!strcmp(arguments[1], "cancel")) cancel();
  if (!strcmp(arguments[1], "sync")) sync_among_signals();
  if (!strcmp(arguments[1], "calls")) calls_among_signals(SIGUSR1);
  if (!strcmp(arguments[1], "calls-and-sigterm")) calls_among_signals(SIGTERM);
  if (!strcmp(arguments[1], "handler")) handler_changes_nothing_else();
  if (!strcmp(arguments[1], "select")) other_timeouts();
  if (!strcmp(arguments[1], "lengths")) every_length();
  if (!strcmp(arguments[1], "select-left")) time_left_of_select();
  if (!strcmp(arguments[1], "flags")) flags();
  if (!strcmp(arguments[1], "interval")) interval();
  if (!strcmp(arguments[1], "crash")) set_timer(arguments[2]), abort();
  if (!strcmp(arguments[1], "hang")) set_timer(arguments[2]), dprintf(1, "ok\n");
  while (!strcmp(arguments[1], "hang")) now(CLOCK_MONOTONIC), usleep(500);
  if (!strcmp(arguments[1], "asleep")) pthread_join(sleeper, NULL);
  puts("ok");
}
