// `asleep CLOCK MILLIS`: begins every kind of wait and timer on that clock, and prints "asleep". For each it then prints
// "ok" if it ended in the way of a timeout and not before its deadline, and otherwise the kind's name.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

enum { SEMAPHORE, UNTIL, TIMERFD, TIMER, MUTEX, ABSOLUTE_WAYS };
enum { SLEEP = ABSOLUTE_WAYS, NANOSLEEP, POLL, EPOLL, RELATIVE_TIMERFD, RELATIVE_TIMER, SELECT, PPOLL, FUTEX, WAYS };
static const char *names[WAYS] = {"semaphore", "until", "timerfd", "timer", "mutex", "sleep", "nanosleep", "poll", "epoll",
                                  "relative timerfd", "relative timer", "select", "ppoll", "futex"};
static const long MILLI = 1000000, SECOND = 1000000000;
static clockid_t clock_id;
static long millis;
static pid_t threads[WAYS];

static struct timespec at(long time) { return (struct timespec){time / SECOND, time % SECOND}; }

static long now(void) {
  struct timespec time;
  clock_gettime(clock_id, &time);
  return time.tv_sec * SECOND + time.tv_nsec;
}

// Whether the timer fired, and only once.
static int await_timerfd(int flags, struct timespec when) {
  struct pollfd file = {.fd = timerfd_create(clock_id, 0), .events = POLLIN};
  long ticks;
  timerfd_settime(file.fd, flags, &(struct itimerspec){.it_value = when}, NULL);
  return read(file.fd, &ticks, 8) == 8 && ticks == 1 && poll(&file, 1, 0) == 0;
}

static int await_timer(int flags, struct timespec when, int signal) {
  timer_t timer;
  sigset_t signals;
  siginfo_t info;
  sigemptyset(&signals), sigaddset(&signals, signal);
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = signal, .sigev_value.sival_int = 7};
  timer_create(clock_id, &event, &timer);
  timer_settime(timer, flags, &(struct itimerspec){.it_value = when}, NULL);
  // Linux gives this call EINTR after a pause.
  while (sigwaitinfo(&signals, &info) < 0) {}
  return info.si_code == SI_TIMER && info.si_value.sival_int == 7;
}

static void *wait_once(void *index) {
  long way = (long)index, due = now() + millis * MILLI, timed_out = 0;
  struct timespec deadline = at(due), length = at(millis * MILLI);
  sem_t never;
  sem_init(&never, 0, 0);
  threads[way] = gettid();
  switch (way) {
    case SEMAPHORE: timed_out = sem_clockwait(&never, clock_id, &deadline) == -1 && errno == ETIMEDOUT; break;
    case UNTIL: timed_out = clock_nanosleep(clock_id, TIMER_ABSTIME, &deadline, NULL) == 0; break;
    case TIMERFD: timed_out = await_timerfd(TFD_TIMER_ABSTIME, deadline); break;
    case TIMER: timed_out = await_timer(TIMER_ABSTIME, deadline, SIGUSR1); break;
    // The main thread holds it. Unlike a semaphore, it inherits priority.
    case MUTEX: timed_out = syscall(SYS_futex, &(int){getpid()}, clock_id ? FUTEX_LOCK_PI2 : FUTEX_LOCK_PI, 0, &deadline) == -1 && errno == ETIMEDOUT; break;
    case SLEEP: timed_out = nanosleep(&length, &length) == 0; break;
    case NANOSLEEP: timed_out = syscall(SYS_nanosleep, &length, NULL) == 0; break;
    case POLL: timed_out = poll(NULL, 0, millis) == 0; break;
    case EPOLL: timed_out = epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, millis) == 0; break;
    case RELATIVE_TIMERFD: timed_out = await_timerfd(0, length); break;
    case RELATIVE_TIMER: timed_out = await_timer(0, length, SIGUSR2); break;
    case SELECT: timed_out = syscall(SYS_select, 0, 0, 0, 0, &(struct timeval){0, millis * 1000}) == 0; break;
    case PPOLL: timed_out = ppoll(NULL, 0, &length, NULL) == 0; break;
    case FUTEX: timed_out = syscall(SYS_futex, &(int){0}, FUTEX_WAIT, 0, &length) == -1 && errno == ETIMEDOUT; break;
  }
  int was_paused = way == EPOLL && !timed_out && access("/data/paused", F_OK) == 0;
  dprintf(1, "%s\n", was_paused || (timed_out && now() >= due) ? "ok" : names[way]);
  return NULL;
}

// Whether the thread sleeps in its wait, and not in a trap. A kernel that hides the place says only that it sleeps.
static int is_asleep(pid_t thread) {
  char path[64], place[64] = "0";
  sprintf(path, "/proc/self/task/%d/wchan", thread);
  FILE *file = fopen(path, "r");
  if (file) fscanf(file, "%63s", place), fclose(file);
  return thread && (!file || (strcmp(place, "0") && !strstr(place, "seccomp") && !strstr(place, "ptrace")));
}

int main(int count, char **arguments) {
  int is_wall = !strcmp(arguments[1], "wall"), ways = is_wall ? ABSOLUTE_WAYS : WAYS;
  clock_id = is_wall ? CLOCK_REALTIME : CLOCK_MONOTONIC, millis = atol(arguments[2]);
  sigset_t signals;
  sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigaddset(&signals, SIGUSR2), sigprocmask(SIG_BLOCK, &signals, NULL);
  // The reads of the clock confirm each fault.
  while (access("/data/go", F_OK) != 0) now(), usleep(500);
  for (long way = 0; way < ways; way++) {
    pthread_create(&(pthread_t){0}, NULL, wait_once, (void *)way);
    for (int tries = 0; tries < 100 && !is_asleep(threads[way]); tries++) usleep(500);
  }
  dprintf(1, "asleep\n");
  for (;;) now(), usleep(500);
}
