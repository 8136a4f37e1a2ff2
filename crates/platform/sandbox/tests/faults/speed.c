// Makes each common kind of wait over and over, and aborts if one ends early by the node's clock or has the wrong result.
// After each round it prints, for each kind, the least that one took in ms, and the fewest times that one blocked.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <linux/futex.h>
#include <poll.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { MILLIS = 32, KINDS = 7, REPEATS = 8 };
static const struct timespec length = {0, MILLIS * 1000000};
static int word, events;

static long now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec * 1000000000 + it.tv_nsec;
}

static long blocks(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
}

static int times_out(int kind) {
    long end = now() + length.tv_nsec;
    struct timespec deadline = {end / 1000000000, end % 1000000000};
    struct epoll_event event;
    switch (kind) {
    case 0: return syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &length) < 0 && errno == ETIMEDOUT;
    case 1: return syscall(SYS_futex, &word, FUTEX_WAIT_BITSET, 0, &deadline, 0, -1) < 0 && errno == ETIMEDOUT;
    case 2: return syscall(SYS_nanosleep, &length, 0) == 0;
    case 3: return clock_nanosleep(CLOCK_MONOTONIC, 0, &length, &deadline) == 0;
    case 4: return syscall(SYS_poll, 0, 0, MILLIS) == 0;
    case 5: return epoll_wait(events, &event, 1, MILLIS) == 0;
    default: return syscall(SYS_epoll_pwait, events, &event, 1, MILLIS, 0, 8) == 0;
    }
}

int main(void) {
    events = epoll_create1(0);
    for (;; fflush(stdout))
        for (int kind = 0; kind < KINDS; kind++) {
            long shortest = 1L << 60, fewest = 1L << 60;
            for (int repeat = 0; repeat < REPEATS; repeat++) {
                long began = now(), before = blocks();
                assert(times_out(kind));
                long blocked = blocks() - before, took = now() - began;
                assert(took >= length.tv_nsec);
                if (took < shortest) shortest = took;
                if (blocked < fewest) fewest = blocked;
            }
            printf("%ld %ld%c", shortest / 1000000, fewest, kind == KINDS - 1 ? '\n' : ',');
        }
}
