// Seeded random sequences of calls on pipes, Unix sockets, eventfds and an epoll: random_descriptors FIRST_SEED SEEDS
//
// No buffer gets full, since Linux counts its room in pages and packets.
#include "report.h"

enum { SLOTS = 8, FIRST_FD = 20, STEPS = 300 };
static int epoll;

static void put(int fd, int slot) {
    dup2(fd, FIRST_FD + slot);
    close(fd);
}

static int by_data(const void *one, const void *other) {
    uint64_t first = ((struct epoll_event *)one)->data.u64, second = ((struct epoll_event *)other)->data.u64;
    return (first > second) - (first < second);
}

static void step(int index) {
    int slot = below(SLOTS), other = (slot + 1 + below(SLOTS - 1)) % SLOTS, fd = FIRST_FD + slot, pair[2], number = 0;
    long length = PICK(0, 3, 8, 8, 8, 20), count;
    uint64_t words[3] = {below(4), below(100), 7};
    struct epoll_event events[STEPS], event = {PICK(EPOLLIN, EPOLLOUT, EPOLLIN | EPOLLOUT | EPOLLRDHUP, 0), {.u64 = index}};
    struct stat status = {0};
    fstat(fd, &status);
    dprintf(1, "slots %d, %d, length %ld: ", slot, other, length);
    switch (below(24)) {
    case 0: SHOW(pipe2(pair, O_NONBLOCK)), put(pair[0], slot), put(pair[1], other); break;
    case 1: SHOW(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair)), put(pair[0], slot), put(pair[1], other); break;
    case 2: put(TRY(eventfd(below(2), EFD_NONBLOCK | PICK(0, EFD_SEMAPHORE))), slot); break;
    case 3: SHOW(close(fd)); break;
    case 4: SHOW(dup3(fd, FIRST_FD + other, PICK(0, O_CLOEXEC))); break;
    // Only some versions of Linux let an eventfd be written with more than 8 bytes.
    case 5 ... 8: SHOW(write(fd, words, status.st_mode & S_IFMT ? length : 8)); break;
    case 9 ... 11: count = SHOW(read(fd, words, length)), SHOW(digest(words, count)); break;
    case 12: if (length) count = SHOW(recv(fd, words, length, MSG_PEEK)), SHOW(digest(words, count)); break;
    case 13: SHOW(shutdown(fd, PICK(SHUT_RD, SHUT_WR, SHUT_RDWR))); break;
    case 14 ... 15: SHOW(readiness(fd)); break;
    case 16: if (status.st_mode & S_IFMT) SHOW(ioctl(fd, FIONREAD, &number)), SHOW(number); break;
    case 17: SHOW(fcntl(fd, F_GETFL)), SHOW(fcntl(fd, F_GETFD)), SHOW(lseek(fd, 0, SEEK_CUR) < 0); break;
    case 18 ... 19: event.events |= PICK(0, 0, EPOLLONESHOT), SHOW(epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &event)); break;
    case 20: SHOW(epoll_ctl(epoll, PICK(EPOLL_CTL_MOD, EPOLL_CTL_MOD, EPOLL_CTL_DEL), fd, &event)); break;
    case 21 ... 22:
        SHOW(readiness(epoll));
        count = SHOW(epoll_wait(epoll, events, STEPS, 0));
        qsort(events, count, sizeof *events, by_data);
        for (int at = 0; at < count; at++) dprintf(1, " %lu: %x\n", events[at].data.u64, events[at].events);
        break;
    case 23: {
        fd_set sets[2] = {0};
        FD_SET(fd, &sets[0]), FD_SET(fd, &sets[1]);
        if (SHOW(select(fd + 1, &sets[0], &sets[1], NULL, &(struct timeval){0})) >= 0) SHOW(FD_ISSET(fd, &sets[0]));
        break;
    }
    }
    dprintf(1, "\n");
}

int main(int count, char **arguments) {
    signal(SIGPIPE, SIG_IGN);
    for (long seed = atol(arguments[1]), end = seed + atol(arguments[2]); seed < end; seed++) {
        dprintf(1, "seed %ld\n", seed);
        random_state = seed;
        epoll = epoll_create1(0);
        for (int index = 0; index < STEPS; index++) step(index);
        for (int slot = 0; slot < SLOTS; slot++) close(FIRST_FD + slot);
        close(epoll);
    }
}
