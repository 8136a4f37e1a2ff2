// For programs that run on Linux and in the simulator, and must print the same on both.
// They print no address, id or time, and make their files in the working directory.
#include <arpa/inet.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#pragma GCC diagnostic ignored "-Wunused-result"
#pragma GCC diagnostic ignored "-Wunused-function"

// Prints an expression with its value, or with its errno if that is -1.
#define SHOW(...) show(#__VA_ARGS__, (errno = 0, (long)(__VA_ARGS__)))
// The same, for a value that may differ, such as a descriptor or a process id.
#define TRY(...) try(#__VA_ARGS__, (errno = 0, (long)(__VA_ARGS__)))

static int hides_errors;

static long show(const char *text, long value) {
    if (value == -1) dprintf(1, "%s fails with %s\n", text, hides_errors ? "an error" : strerror(errno));
    else dprintf(1, "%s = %ld\n", text, value);
    return value;
}

static long try(const char *text, long value) {
    show(text, value == -1 ? -1 : 0);
    return value;
}

static unsigned long digest(const void *bytes, long length) {
    unsigned long hash = 5381;
    for (long index = 0; index < length; index++) hash = hash * 33 + ((const unsigned char *)bytes)[index];
    return hash >> 1;
}

static uint64_t random_state;

static unsigned below(unsigned limit) {
    random_state = random_state * 6364136223846793005u + 1442695040888963407u;
    return (random_state >> 33) % limit;
}

#define PICK(...) ({ const long choices[] = {__VA_ARGS__}; choices[below(sizeof choices / sizeof *choices)]; })

static int status_of(pid_t child) {
    int status = -1;
    waitpid(child, &status, 0);
    return status & ~WCOREFLAG;
}

// Runs the statements in a child, and gives its status.
#define IN_CHILD(...) ({ pid_t child = fork(); if (!child) { __VA_ARGS__; _exit(0); } status_of(child); })

static int readiness(int fd) {
    struct pollfd entry = {fd, POLLIN | POLLOUT | POLLRDHUP};
    poll(&entry, 1, 0);
    return entry.revents;
}

// Waits with no timeout, so that a busy machine can't change the result.
static int await(int fd, int events) {
    struct pollfd entry = {fd, events};
    poll(&entry, 1, -1);
    return entry.revents & (events | POLLERR);
}

static long nanoseconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}
