// Hangs in three ways, and says so if a call is ever interrupted.

#include <pthread.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <unistd.h>

static pthread_mutex_t held = PTHREAD_MUTEX_INITIALIZER;
static volatile int is_done;

__attribute__((noinline)) static void *wait_for_lock(void *unused) {
    pthread_mutex_lock(&held);
    puts("got the lock");
    return NULL;
}

__attribute__((noinline)) static void *spin(void *unused) {
    while (!is_done) {}
    return NULL;
}

int main(void) {
    pthread_t thread;
    struct epoll_event event;
    int epoll = epoll_create1(0);
    setbuf(stdout, NULL);
    pthread_mutex_lock(&held);
    for (int count = 0; count < 2; count++) pthread_create(&thread, NULL, wait_for_lock, NULL);
    pthread_create(&thread, NULL, spin, NULL);
    while (access("go-on", F_OK)) {
        if (epoll_wait(epoll, &event, 1, 500) < 0) puts("interrupted");
    }
    puts("went on");
    pause();
}
