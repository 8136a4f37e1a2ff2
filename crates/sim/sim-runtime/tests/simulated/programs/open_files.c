// What a descriptor, a socket or a waiting call keeps of a file, and the coarse clocks.
#include "report.h"
#include <sys/sendfile.h>
#include <sys/timerfd.h>

static struct sockaddr_in address = {AF_INET};
static int listener, near, far;

static void connect_pair(void) {
    near = socket(AF_INET, SOCK_STREAM, 0), connect(near, (struct sockaddr *)&address, sizeof address), await(listener, POLLIN);
}

static void show_received(int length) {
    char bytes[99] = "";
    SHOW(recv(far, bytes, length, MSG_WAITALL)), dprintf(1, "%s\n", bytes);
}

static void sent_pages(void) {
    int fd = open("sent", O_RDWR | O_CREAT, 0600);
    write(fd, "old bytes", 9), write(near, "<", 1), SHOW(sendfile(near, fd, &(off_t){1}, 8)), write(near, ">", 1);
    pwrite(fd, "new", 3, 0), show_received(2), pwrite(fd, "ABCDE", 5, 0), show_received(8);
    // A truncation takes the page out of the file.
    SHOW(sendfile(near, fd, &(off_t){0}, 5)), ftruncate(fd, 0), pwrite(fd, "later", 5, 0), show_received(5);
    SHOW(sendfile(open("appended", O_WRONLY | O_CREAT | O_APPEND, 0600), fd, &(off_t){0}, 5));
}

static void unlinked_file(void) {
    char path[99], bytes[9] = "";
    int fd = open("gone", O_RDWR | O_CREAT, 0600);
    write(fd, "first", 5), unlink("gone"), write(open("gone", O_RDWR | O_CREAT, 0600), "other", 5);
    sprintf(path, "/proc/self/fd/%d", fd), SHOW(read(open(path, O_RDONLY), bytes, 8)), dprintf(1, "%s\n", bytes);
}

static void *send_more(void *unused) { return usleep(10000), write(near, "cd", 2), NULL; }

static void *close_polled(void *unused) { return usleep(100000), close(far), NULL; }

static void waiting_calls(void) {
    pthread_t thread;
    char bytes[4];
    write(near, "ab", 2), pthread_create(&thread, NULL, send_more, NULL);
    SHOW(recv(far, bytes, 4, MSG_PEEK | MSG_WAITALL)), pthread_join(thread, NULL), show_received(4);

    // On a busy machine the close may come first, and the call then returns at once. So the longest of several counts.
    long longest = 0;
    for (int round = 0; round < 20 && longest < 200000000; round++) {
        long began = nanoseconds(CLOCK_MONOTONIC);
        connect_pair(), far = accept(listener, NULL, NULL), pthread_create(&thread, NULL, close_polled, NULL);
        poll(&(struct pollfd){far, POLLIN}, 1, 200), longest = nanoseconds(CLOCK_MONOTONIC) - began, pthread_join(thread, NULL);
    }
    SHOW(longest >= 200000000);

    fd_set set = {0};
    FD_SET(1, &set), SHOW(syscall(SYS_select, 2, NULL, &set, NULL, &(struct timeval){0, 1000000}));
    connect_pair();
    SHOW(IN_CHILD(setrlimit(RLIMIT_NOFILE, &(struct rlimit){1, 1}), SHOW(accept(listener, NULL, NULL)))), SHOW(readiness(listener));
}

static void coarse_clocks(void) {
    int repeats = 0;
    for (int round = 0; round < 100; round++) repeats += nanoseconds(CLOCK_MONOTONIC_COARSE) == nanoseconds(CLOCK_MONOTONIC_COARSE);
    struct timespec resolution;
    clock_getres(CLOCK_REALTIME_COARSE, &resolution), SHOW(repeats > 0), SHOW(resolution.tv_nsec >= 1000000);
    SHOW(clock_nanosleep(CLOCK_MONOTONIC_RAW, 0, &resolution, NULL)), SHOW(timerfd_create(CLOCK_MONOTONIC_COARSE, 0));
}

int main(void) {
    listener = socket(AF_INET, SOCK_STREAM, 0), address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    bind(listener, (struct sockaddr *)&address, sizeof address), listen(listener, 8);
    getsockname(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address});
    connect_pair(), far = accept(listener, NULL, NULL);
    sent_pages(), unlinked_file(), waiting_calls(), coarse_clocks();
}
