// Mappings of files, robust mutexes and the first thread's stack.
#include "report.h"

enum { PAGE = 4096, READ_WRITE = PROT_READ | PROT_WRITE };

static void private_mappings(void) {
    int fd = open("private", O_RDWR | O_CREAT, 0600);
    ftruncate(fd, 3 * PAGE);
    volatile char *own = mmap(NULL, 2 * PAGE, READ_WRITE, MAP_PRIVATE, fd, 0), *shared = mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, fd, 0);
    char byte;
    SHOW(own[0]), pwrite(fd, "a", 1, 0), SHOW(own[0]), shared[0] = 'b', SHOW(own[0]);
    own[1] = 'c', pwrite(fd, "d", 1, 0), pwrite(fd, "e", 1, PAGE), pread(fd, &byte, 1, 1), SHOW(own[0]), SHOW(own[PAGE]), SHOW(byte);
    SHOW(madvise((void *)own, PAGE, MADV_DONTNEED)), SHOW(own[0]), SHOW(own[1]);
    pwrite(fd, "f", 1, 2 * PAGE), own = mremap((void *)own, 2 * PAGE, 3 * PAGE, MREMAP_MAYMOVE), SHOW(own[2 * PAGE]);

    int reader = open("private", O_RDONLY);
    SHOW(mprotect(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, reader, 0), PAGE, READ_WRITE));
    SHOW(mprotect(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, reader, 0), PAGE, READ_WRITE));
}

static void beyond_the_end(int kind) {
    int fd = open("short", O_RDWR | O_CREAT | O_TRUNC, 0600), ends[2];
    write(fd, "a", 1), pipe(ends);
    volatile char *map = mmap(NULL, 2 * PAGE, READ_WRITE, kind, fd, 0);
    SHOW(map[PAGE - 1]), SHOW(IN_CHILD(map[PAGE])), SHOW(IN_CHILD(map[PAGE] = 1)), SHOW(write(ends[1], (void *)map + PAGE, 1));
    IN_CHILD(pwrite(fd, "b", 1, PAGE));
    SHOW(write(ends[1], (void *)map + PAGE, 1)), SHOW(map[PAGE]);
    map = mremap((void *)map, 2 * PAGE, 4 * PAGE, MREMAP_MAYMOVE), SHOW(IN_CHILD(map[3 * PAGE]));
    map = mremap((void *)map, 4 * PAGE, 9 * PAGE, MREMAP_MAYMOVE), fallocate(fd, 0, 0, 4 * PAGE), SHOW(map[3 * PAGE]);
    ftruncate(fd, 0), SHOW(IN_CHILD(map[0]));
}

static void *lock(void *mutex) { return (void *)(long)pthread_mutex_lock(mutex); }

static pthread_mutex_t *robust_mutex(int kind) {
    pthread_mutex_t *mutex = mmap(NULL, PAGE, READ_WRITE, kind | MAP_ANONYMOUS, -1, 0);
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes), pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED), pthread_mutex_init(mutex, &attributes);
    return mutex;
}

static void take_over(pthread_mutex_t *mutex) {
    SHOW(pthread_mutex_lock(mutex)), pthread_mutex_consistent(mutex), SHOW(pthread_mutex_unlock(mutex));
}

static void robust_mutexes(void) {
    pthread_mutex_t *own = robust_mutex(MAP_PRIVATE), *first = robust_mutex(MAP_SHARED), *second = robust_mutex(MAP_SHARED);
    pthread_t thread;
    pthread_create(&thread, NULL, lock, own), pthread_join(thread, NULL), take_over(own);
    IN_CHILD(lock(first), lock(second)), take_over(first), take_over(second);
    IN_CHILD(lock(first), pthread_mutex_unlock(first)), take_over(first);
    IN_CHILD(lock(first), execlp("true", "true", NULL)), take_over(first);

    // Another process kills the owner, while this one waits.
    int ends[2];
    char byte;
    pipe(ends);
    pid_t owner = fork();
    if (!owner) lock(first), write(ends[1], "", 1), pause();
    read(ends[0], &byte, 1);
    if (!fork()) usleep(10000), kill(owner, SIGKILL), _exit(0);
    take_over(first);
}

static long descend(long mebibytes) {
    volatile char frame[1 << 20];
    for (long at = sizeof frame; at > 0; at -= PAGE) frame[at - 1] = 0;
    return mebibytes > 1 ? descend(mebibytes - 1) + frame[PAGE - 1] : 0;
}

static void limit_stack(long mebibytes) {
    struct rlimit limit;
    getrlimit(RLIMIT_STACK, &limit), limit.rlim_cur = mebibytes << 20, setrlimit(RLIMIT_STACK, &limit);
}

int main(int count, char **arguments) {
    if (count > 1) return descend(atol(arguments[1]));
    setrlimit(RLIMIT_CORE, &(struct rlimit){0});
    private_mappings(), beyond_the_end(MAP_SHARED), beyond_the_end(MAP_PRIVATE), robust_mutexes();
    SHOW(IN_CHILD(limit_stack(8), descend(16))), SHOW(IN_CHILD(limit_stack(32), descend(16)));
    SHOW(IN_CHILD(limit_stack(32), execl(arguments[0], arguments[0], "16", NULL)));
    SHOW(IN_CHILD(limit_stack(2), execl(arguments[0], arguments[0], "4", NULL)));
}
