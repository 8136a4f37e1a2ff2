// `deadlines WAY CLOCK MILLIS`: once /data/go exists, prints "waiting" and waits in that way. Then prints "ok" if the
// wait timed out, and not before its deadline.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <liburing.h>
#include <linux/futex.h>
#include <mqueue.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { FUTEX_WAIT_CALL = 455 };
static const long MILLI = 1000000, SECOND = 1000000000;

static struct timespec at(long time) { return (struct timespec){time / SECOND, time % SECOND}; }

static long now(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * SECOND + time.tv_nsec;
}

static int await_ring(const char *way, struct timespec deadline, int flags) {
  struct io_uring ring;
  struct io_uring_cqe *completion;
  struct __kernel_timespec when = {deadline.tv_sec, deadline.tv_nsec};
  if (io_uring_queue_init(1, &ring, strcmp(way, "ring-polled") ? 0 : IORING_SETUP_SQPOLL) < 0) return 0;
  if (!strcmp(way, "ring-registered") && io_uring_register_ring_fd(&ring) < 0) return 0;
  io_uring_prep_timeout(io_uring_get_sqe(&ring), &when, 0, flags);
  return io_uring_submit(&ring) == 1 && io_uring_wait_cqe(&ring, &completion) == 0 && completion->res == -ETIME;
}

int main(int count, char **arguments) {
  const char *way = arguments[1];
  clockid_t clock = strcmp(arguments[2], "wall") ? CLOCK_MONOTONIC : CLOCK_REALTIME;
  int ring_clock = clock == CLOCK_REALTIME ? IORING_TIMEOUT_REALTIME : 0;
  long millis = atol(arguments[3]);
  // The reads of the clock confirm the fault.
  while (access("/data/go", F_OK) != 0) now(clock), usleep(500);

  mqd_t queue = mq_open("/queue", O_RDWR | O_CREAT, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 1});
  int word = 0, poller = epoll_create1(0), timed_out = 0;
  struct futex_waitv waiter = {.uaddr = (long)&word, .flags = FUTEX_32};
  sigset_t none;
  timer_t timer;
  sigemptyset(&none);
  timer_create(CLOCK_REALTIME, NULL, &timer);
  timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){.it_value = at(now(CLOCK_REALTIME) + 99999 * SECOND)}, NULL);
  if (!strcmp(way, "send")) mq_send(queue, "", 1, 0);

  long due = now(clock) + millis * MILLI;
  struct timespec deadline = at(due), length = at(millis * MILLI);
  dprintf(1, "waiting\n");
  if (!strcmp(way, "receive")) timed_out = mq_timedreceive(queue, &(char){0}, 1, NULL, &deadline) < 0 && errno == ETIMEDOUT;
  if (!strcmp(way, "send")) timed_out = mq_timedsend(queue, "", 1, 0, &deadline) < 0 && errno == ETIMEDOUT;
  if (!strcmp(way, "wait")) {
    timed_out = syscall(FUTEX_WAIT_CALL, &word, 0L, 1L, FUTEX_32, &deadline, clock) < 0 && errno == ETIMEDOUT;
    // Linux has this call since 6.7.
    if (errno == ENOSYS) way = "waitv";
  }
  if (!strcmp(way, "waitv")) timed_out = syscall(SYS_futex_waitv, &waiter, 1, 0, &deadline, clock) < 0 && errno == ETIMEDOUT;
  if (!strcmp(way, "ring-length")) timed_out = await_ring(way, length, ring_clock);
  else if (!strncmp(way, "ring", 4)) timed_out = await_ring(way, deadline, IORING_TIMEOUT_ABS | ring_clock);
  if (!strcmp(way, "epoll")) timed_out = epoll_wait(poller, &(struct epoll_event){0}, 1, millis) == 0;
  if (!strcmp(way, "signal")) timed_out = sigtimedwait(&none, NULL, &length) < 0 && errno == EAGAIN;
  dprintf(1, "%s\n", !timed_out ? strerror(errno) : now(clock) < due ? "early" : "ok");
  pause();
}
