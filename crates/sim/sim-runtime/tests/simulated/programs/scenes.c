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

// A synced file of two pages, each of which begins with "old".
static int two_pages(void) {
    int fd = open("pages", O_RDWR | O_CREAT, 0600);
    ftruncate(fd, 8192), pwrite(fd, "old", 3, 0), pwrite(fd, "old", 3, 4096), fsync(fd);
    return fd;
}

// With syncs of 50 ms, its last one is under way at 1 s.
static void late_sync(void) {
    int fd = two_pages();
    usleep(925000), pwrite(fd, "new", 3, 0), fsync(fd), pause();
}

// Changes both pages, and syncs the second alone, in the way that the argument names.
static void partial_sync(void) {
    static _Alignas(512) char sector[512] = "new";
    int fd = two_pages(), is_read_only = !strcmp(arguments[2], "read-only");
    char *map = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0), byte;
    if (!strcmp(arguments[2], "direct")) write(open("pages", O_RDWR | O_DIRECT), sector, 512);
    else strcpy(map, "new"), pread(fd, &byte, 1, 0);
    if (!strcmp(arguments[2], "dsync")) pwrite(open("pages", O_RDWR | O_DSYNC), "new", 3, 4096), pause();
    strcpy(map + 4096, "new");
    if (is_read_only) map = mmap(NULL, 8192, PROT_READ, MAP_SHARED, open("pages", O_RDONLY), 0);
    msync(map + 4096, 3, MS_SYNC), pause();
}

// Its msync at 200 ms is to fail. It then puts the same bytes in the page again, as the argument says, and repeats the sync.
static void repeated_msync(void) {
    int fd = two_pages(), ends[2];
    volatile char *map = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    usleep(200000), strcpy((char *)map, "new"), pipe(ends), write(ends[1], "n", 1);
    if (!msync((void *)map, 3, MS_SYNC)) exit(1);
    if (!strcmp(arguments[2], "store")) *map = 'n';
    if (!strcmp(arguments[2], "call")) read(ends[0], (void *)map, 1);
    if (!strcmp(arguments[2], "child")) IN_CHILD(map = mmap(NULL, 3, PROT_WRITE, MAP_SHARED, fd, 0), *map = 'n');
    msync((void *)map, 3, MS_SYNC), pause();
}

// Prints the errno of each call that a node's mounts or its disk refuse.
static void refusals(void) {
    static _Alignas(512) char bytes[1024];
    int fd = open("/tmp/draft", O_RDWR | O_CREAT | O_DIRECT, 0600);
    mkdir("/tmp/inner", 0700);
    SHOW(rename("/tmp/draft", "/data/draft")), SHOW(link("/tmp/draft", "/var/draft")), SHOW(rename("/tmp/draft", "/tmp/inner/draft"));
    SHOW(pwrite(fd, bytes, 100, 0)), SHOW(pwrite(fd, bytes, 512, 100)), SHOW(pwrite(fd, bytes + 1, 512, 0)), SHOW(pwrite(fd, bytes, 512, 512));
    SHOW(pread(fd, bytes, 100, 0)), SHOW(pread(fd, bytes, 100, 1024));
}

static void many_mappings(void) {
    long count = 0;
    for (void *map; count < number(2) && (map = mmap(NULL, 1, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) != MAP_FAILED; count++) munmap(map, 1);
    printf("%ld", count);
}

// Prints how many milliseconds a sleep of a second takes on the raw clock.
static void raw_second(void) {
    long began = nanoseconds(CLOCK_MONOTONIC_RAW);
    sleep(1), printf("%ld", (nanoseconds(CLOCK_MONOTONIC_RAW) - began) / 1000000);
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

static void bind_port(void) {
    struct sockaddr_in address = {AF_INET, htons(number(2))};
    printf(bind(socket(AF_INET, SOCK_STREAM, 0), (struct sockaddr *)&address, sizeof address) ? "%m" : "bound");
}

static int listen_for_echoes(void) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    bind(listener, (struct sockaddr *)&(struct sockaddr_in){AF_INET, htons(7000)}, sizeof(struct sockaddr_in));
    listen(listener, 8);
    return listener;
}

// A supervisor opens the port and hands it to a server, which fails.
static void inherited_port(void) {
    int listener = listen_for_echoes();
    if (!fork()) usleep(100000), exit(1);
    close(listener), pause();
}

static int connect_for_echoes(void) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    connect(fd, (struct sockaddr *)&(struct sockaddr_in){AF_INET, htons(7000), {inet_addr("198.18.0.1")}}, sizeof(struct sockaddr_in));
    return fd;
}

// A supervisor opens the port and keeps it. One child only inherits it, and another accepts on it. Each fails.
static void pre_forked(void) {
    int listener = listen_for_echoes();
    if (!fork()) exit(1);
    if (!fork()) accept(listener, 0, 0), exit(2);
    connect_for_echoes(), pause();
}

// Connects to n1, and after a second sends 2 KiB every 10 ms. It prints how many KiB the socket took before it was full.
static void fill_socket(void) {
    static char record[2048];
    int fd = connect_for_echoes(), kib = 0;
    for (sleep(1); send(fd, record, sizeof record, MSG_DONTWAIT) == sizeof record; usleep(10000)) kib += 2;
    printf("%d", kib);
}

// Connects to n1, and after a second closes with a linger of 5 s. It prints how many tenths of a second that took.
static void lingering_close(void) {
    int fd = connect_for_echoes();
    setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 5}, sizeof(struct linger)), sleep(1);
    long began = nanoseconds(CLOCK_MONOTONIC);
    close(fd), printf("%ld", (nanoseconds(CLOCK_MONOTONIC) - began) / 100000000);
}

// Answers each connection with so many bytes.
static void source_server(void) {
    for (int listener = listen_for_echoes(), fd;; close(fd)) fd = accept(listener, NULL, NULL), write(fd, calloc(1, number(2)), number(2));
}

// Reads all that n1 sends, and prints how many milliseconds that took.
static void fetch(void) {
    static char bytes[1 << 16];
    long began = nanoseconds(CLOCK_MONOTONIC);
    for (int fd = connect_for_echoes(); read(fd, bytes, sizeof bytes) > 0;) {}
    printf("%ld", (nanoseconds(CLOCK_MONOTONIC) - began) / 1000000);
}

static void echo_server(void) {
    int listener = listen_for_echoes();
    for (char bytes[1 << 16];;) {
        int fd = accept(listener, NULL, NULL);
        for (long count; (count = read(fd, bytes, sizeof bytes)) > 0;) write(fd, bytes, count);
        close(fd);
    }
}

// Reads while it writes, since the sockets' buffers don't hold a long message and its echo.
static long exchange(int fd, char *sent, char *received, long length) {
    long written = 0, got = 0;
    for (long count; written < length; written += count > 0 ? count : 0) {
        if (written && await(fd, POLLIN | POLLOUT) == POLLIN && (count = read(fd, received + got, length - got)) > 0) got += count;
        if ((count = send(fd, sent + written, length - written, MSG_DONTWAIT)) < 0 && errno != EAGAIN) return -1;
    }
    long count = recv(fd, received + got, length ? length - got : 1, MSG_WAITALL);
    return count > 0 ? got + count : count;
}

// echo_client HOST USER_TIMEOUT_MS KEEPALIVE_S. For each number on its input it sends so many bytes and reads them
// back, where 0 waits for a byte. It prints how many milliseconds that took, and any error.
static void echo_client(void) {
    static char sent[1 << 20], received[sizeof sent];
    struct addrinfo *found;
    int fd = socket(AF_INET, SOCK_STREAM, 0), timeout = number(3), keepalive = number(4);
    getaddrinfo(arguments[2], "7000", &(struct addrinfo){.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, &found);
    setsockopt(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout, sizeof timeout);
    setsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &keepalive, sizeof keepalive);
    setsockopt(fd, IPPROTO_TCP, TCP_KEEPIDLE, &keepalive, sizeof keepalive);
    setsockopt(fd, IPPROTO_TCP, TCP_KEEPINTVL, &keepalive, sizeof keepalive);
    for (long length, is_connected = 0; scanf("%ld", &length) == 1; is_connected = 1) {
        long began = nanoseconds(CLOCK_MONOTONIC), count = -1;
        for (long index = 0; index < length; index++) sent[index] = below(256);
        if (is_connected || !connect(fd, found->ai_addr, found->ai_addrlen))
            count = length || write(fd, sent, 0) >= 0 ? exchange(fd, sent, received, length) : -1;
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
    SCENE(counted_wait); SCENE(stale_check); SCENE(busy_locks); SCENE(late_sync); SCENE(partial_sync); SCENE(repeated_msync);
    SCENE(refusals); SCENE(many_mappings); SCENE(raw_second); SCENE(inherited_port); SCENE(pre_forked); SCENE(fill_socket); SCENE(source_server); SCENE(fetch);
    SCENE(bind_port); SCENE(lingering_close);
    return 2;
}
