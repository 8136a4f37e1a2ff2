// What a descriptor, a socket or a waiting call keeps of a file, who may use a file, and the coarse clocks.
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

// A node's processes have no privilege.
static void permissions(void) {
    mkdir("own", 0777), chmod("own", 0777), chdir("own");
    if (!getuid()) setuid(65534);
    mkdir("\xff", 0700), chdir("\xff"), mkdir("inner", 0700);
    int fd = TRY(open("inner/file", O_RDWR | O_CREAT, 0400));
    TRY(open("inner/file", O_WRONLY)), TRY(open("inner/file", O_RDONLY | O_TRUNC)), TRY(open("inner/file", O_RDONLY));
    SHOW(truncate("inner/file", 1)), SHOW(ftruncate(fd, 1)), SHOW(access("inner/file", W_OK));
    fchmod(fd, 0200), TRY(open("inner/file", O_RDONLY)), TRY(open("inner/file", O_PATH));
    chmod("inner", 0500), TRY(creat("inner/other", 0600)), SHOW(unlink("inner/file")), SHOW(rename("inner/file", "moved"));
    chmod("inner", 0600), SHOW(access("inner/file", F_OK)), SHOW(chdir("inner")), chmod("inner", 0700);
}

// Each of two processes holds one byte and waits for the other's. The later one is refused, and gives way.
static void deadlock(void) {
    int fd = open("locked", O_RDWR | O_CREAT, 0600), ends[2];
    struct flock first = {F_WRLCK, SEEK_SET, 0, 1}, second = {F_WRLCK, SEEK_SET, 1, 1};
    char byte;
    pipe(ends), fcntl(fd, F_SETLK, &first);
    pid_t child = fork();
    if (!child) fcntl(fd, F_SETLK, &second), write(ends[1], "", 1), _exit(fcntl(fd, F_SETLKW, &first) ? errno : 0);
    read(ends[0], &byte, 1);
    int error = fcntl(fd, F_SETLKW, &second) ? errno : 0;
    close(fd), SHOW(error + (status_of(child) >> 8) == EDEADLK);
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
    sent_pages(), unlinked_file(), waiting_calls(), deadlock(), coarse_clocks(), SHOW(IN_CHILD(permissions()));
}
