// Small programs for tests of faults and limits. The first argument names one.
#include "report.h"
#include <netdb.h>
#include <netinet/tcp.h>

static char **arguments;
static long number(int index) { return atol(arguments[index]); }

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long balance;

// Reads and writes in two locked sections, with no call between them.
static void *deposit(void *unused) {
    for (int round = 0; round < 10000; round++) {
        pthread_mutex_lock(&mutex);
        long seen = balance;
        pthread_mutex_unlock(&mutex);
        pthread_mutex_lock(&mutex);
        balance = seen + 1;
        pthread_mutex_unlock(&mutex);
        getppid();
    }
    return NULL;
}

static void lost_update(void) {
    pthread_t threads[3];
    for (int index = 0; index < 3; index++) pthread_create(&threads[index], NULL, deposit, NULL);
    for (int index = 0; index < 3; index++) pthread_join(threads[index], NULL);
    printf("%ld", 30000 - balance);
}

static long term;

// Checks the term in one locked section and acts on it in the next, with no call between them.
static void *propose(void *unused) {
    for (;; usleep(20000)) {
        pthread_mutex_lock(&mutex);
        long checked = term;
        pthread_mutex_unlock(&mutex);
        pthread_mutex_lock(&mutex);
        long missed = term - checked;
        pthread_mutex_unlock(&mutex);
        if (missed >= 3) dprintf(1, "missed terms\n");
    }
    return NULL;
}

// A term begins every 10 ms, so a proposal misses three only if its thread stands still for 20 ms while this one runs.
static void stale_check(void) {
    pthread_t thread;
    for (int index = 0; index < 4; index++) pthread_create(&thread, NULL, propose, NULL);
    for (;; usleep(10000)) pthread_mutex_lock(&mutex), term++, pthread_mutex_unlock(&mutex);
}

static void *lock_often(void *unused) {
    for (;; usleep(100)) {
        pthread_mutex_lock(&mutex), term++, pthread_mutex_unlock(&mutex);
        pthread_mutex_lock(&mutex), term--, pthread_mutex_unlock(&mutex);
    }
    return NULL;
}

// Passes the library's atomic instructions from two callers, thousands of times a second.
static void busy_locks(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, lock_often, NULL);
    lock_often(NULL);
}

static volatile long flag, phase;

static void *raise_flag(void *unused) {
    usleep(3000);
    printf("%ld\n", phase), flag = 1;
    return NULL;
}

// Waits with no call, in a cycle of 16 turns. The other thread prints the turn in which it was stopped.
static void busy_wait(void) {
    for (int round = 0; round < 5; round++) {
        pthread_t thread;
        flag = 0, pthread_create(&thread, NULL, raise_flag, NULL);
        while (!flag) phase = (phase + 1) % 16;
        pthread_join(thread, NULL);
    }
}

static long turns;

// As a JVM waits for its compiler: it has generated code, and counts its turns with an atomic instruction.
static void counted_wait(void) {
    pthread_t thread;
    mmap(NULL, 4096, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (!arguments[2]) pthread_create(&thread, NULL, raise_flag, NULL);
    else pthread_create(&thread, NULL, (void *)pause, NULL);
    while (!flag) __atomic_add_fetch(&turns, 1, __ATOMIC_SEQ_CST), phase++;
    printf("%s", turns == phase ? "counted" : "miscounted");
}

static int log_file;

static void *append_during_sync(void *unused) {
    usleep(100);
    write(log_file, " late", 5);
    return NULL;
}

static void write_during_sync(void) {
    pthread_t thread;
    log_file = open("log", O_WRONLY | O_CREAT, 0600);
    write(log_file, "early", 5);
    pthread_create(&thread, NULL, append_during_sync, NULL);
    fsync(log_file);
    pthread_join(thread, NULL);
}

// Stores to a mapping, syncs it, stores again and waits.
static void mapped_stores(void) {
    int fd = open("mapped", O_RDWR | O_CREAT, 0600);
    ftruncate(fd, 3);
    char *map = mmap(NULL, 3, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    strcpy(map, "old"), msync(map, 3, MS_SYNC), strcpy(map, "new"), pause();
}

// Appends 8 KiB to a file and syncs it, and then renames the file.
static void save(void) {
    static char block[8192];
    int fd = open("state.tmp", O_WRONLY | O_CREAT | O_APPEND, 0600);
    long began = nanoseconds(CLOCK_MONOTONIC);
    if (write(fd, block, sizeof block) < (long)sizeof block) dprintf(1, "write: %m");
    else if (!arguments[2] ? fsync(fd) : strcmp(arguments[2], "sync") ? syncfs(fd) : syscall(SYS_sync)) dprintf(1, "sync: %m");
    else rename("state.tmp", "state"), dprintf(1, "saved in %ld s", (nanoseconds(CLOCK_MONOTONIC) - began) / 1000000000);
}

static void echo_server(void) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    bind(listener, (struct sockaddr *)&(struct sockaddr_in){AF_INET, htons(7)}, sizeof(struct sockaddr_in));
    listen(listener, 8);
    for (char bytes[1 << 16];;) {
        int fd = accept(listener, NULL, NULL);
        for (long count; (count = read(fd, bytes, sizeof bytes)) > 0;) write(fd, bytes, count);
        close(fd);
    }
}

// echo_client HOST USER_TIMEOUT_MS KEEPALIVE_S. For each number on its input it sends so many bytes and reads them
// back, where 0 waits for a byte. It prints how many milliseconds that took, and any error.
static void echo_client(void) {
    static char sent[1 << 20], received[sizeof sent];
    struct addrinfo *found;
    int fd = socket(AF_INET, SOCK_STREAM, 0), timeout = number(3), keepalive = number(4);
    getaddrinfo(arguments[2], "7", &(struct addrinfo){.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, &found);
    setsockopt(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout, sizeof timeout);
    setsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &keepalive, sizeof keepalive);
    setsockopt(fd, IPPROTO_TCP, TCP_KEEPIDLE, &keepalive, sizeof keepalive);
    setsockopt(fd, IPPROTO_TCP, TCP_KEEPINTVL, &keepalive, sizeof keepalive);
    for (long length, is_connected = 0; scanf("%ld", &length) == 1; is_connected = 1) {
        long began = nanoseconds(CLOCK_MONOTONIC), count = -1;
        for (long index = 0; index < length; index++) sent[index] = below(256);
        if ((is_connected || !connect(fd, found->ai_addr, found->ai_addrlen)) && write(fd, sent, length) >= 0)
            count = recv(fd, received, length ? length : 1, MSG_WAITALL);
        const char *outcome = count < 0 ? strerror(errno) : !count ? "closed" : memcmp(sent, received, length) ? "garbled" : "ok";
        dprintf(1, "%ld %s\n", (nanoseconds(CLOCK_MONOTONIC) - began) / 1000000, outcome);
    }
}

// Sleeps until a clock, which is 0 for the wall's, has advanced by so many seconds.
static void sleep_on(void) {
    struct timespec due;
    clock_gettime(number(2), &due), due.tv_sec += number(3);
    clock_nanosleep(number(2), TIMER_ABSTIME, &due, NULL);
}

// Every 10 ms it syncs one more byte, and prints the milliseconds on the wall clock and on the monotonic one.
static void ticker(void) {
    for (int fd = open("ticks", O_WRONLY | O_CREAT | O_APPEND, 0600);; usleep(10000)) {
        if (write(fd, "x", 1) != 1 || fsync(fd)) dprintf(2, "fatal: %m\n"), exit(3);
        dprintf(1, "tick %ld %ld\n", nanoseconds(CLOCK_REALTIME) / 1000000, nanoseconds(CLOCK_MONOTONIC) / 1000000);
    }
}

static void call(void) { SHOW(syscall(number(2), number(3), number(4), number(5), number(6))); }
static void cycle(void) { for (;;) asm volatile(""); }
static void count(void) { for (volatile long turns = 0;; turns++) {} }
static void storm(void) { for (;;) getppid(); }

int main(int length, char **list) {
    arguments = list;
#define SCENE(name) if (!strcmp(list[1], #name)) return name(), 0
    SCENE(lost_update); SCENE(write_during_sync); SCENE(mapped_stores); SCENE(save); SCENE(echo_server); SCENE(echo_client);
    SCENE(sleep_on); SCENE(call); SCENE(cycle); SCENE(count); SCENE(busy_wait); SCENE(storm); SCENE(ticker);
    SCENE(counted_wait); SCENE(stale_check); SCENE(busy_locks);
    return 2;
}
