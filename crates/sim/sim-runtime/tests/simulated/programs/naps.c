// One thread sleeps for 20 us at a time, as Go's monitor does. Prints its naps a second while the other sleeps, and while that syncs.
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static atomic_long naps;

static void *nap(void *unused) {
    for (;; naps++) usleep(20);
}

static long milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, nap, NULL);
    sleep(1);
    long idle = naps, end = milliseconds() + 1000;
    for (int fd = open("file", O_WRONLY | O_CREAT, 0600); milliseconds() < end;)
        if (write(fd, "x", 1) != 1 || fsync(fd)) return 1;
    printf("%ld %ld", idle, naps - idle);
}
