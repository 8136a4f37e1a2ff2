// Processes, programs, threads and futexes.
#include "report.h"
#include <linux/futex.h>
#include <semaphore.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/prctl.h>

static char *own_path;

static void put(const char *path, const char *text, int mode) {
    int fd = open(path, O_WRONLY | O_CREAT, mode);
    write(fd, text, strlen(text)), close(fd);
}

static int spawn(const char *path) {
    pid_t child;
    int error = posix_spawn(&child, path, NULL, NULL, (char *[]){"name", "first", NULL}, (char *[]){"A=1", NULL});
    return error ? (errno = error, -1) : status_of(child);
}

static void ignore(int signal) {}

// What survives an exec.
static int after_exec(char **arguments) {
    struct sigaction first, second;
    sigset_t mask;
    sigaction(SIGUSR1, NULL, &first), sigaction(SIGUSR2, NULL, &second), sigprocmask(SIG_BLOCK, NULL, &mask);
    dprintf(1, "%s %s %s\n", arguments[0], arguments[1], getenv("A"));
    SHOW(first.sa_handler == SIG_IGN), SHOW(second.sa_handler == SIG_DFL), SHOW(sigismember(&mask, SIGHUP));
    SHOW(fcntl(30, F_GETFD)), SHOW(fcntl(31, F_GETFD)), SHOW(umask(0)), SHOW(getauxval(AT_PAGESZ));
    return 3;
}

static void programs(void) {
    sigset_t mask;
    sigemptyset(&mask), sigaddset(&mask, SIGHUP), sigprocmask(SIG_SETMASK, &mask, NULL);
    signal(SIGUSR1, SIG_IGN), signal(SIGUSR2, ignore), umask(027);
    dup2(1, 30), dup3(1, 31, O_CLOEXEC);
    SHOW(spawn(own_path));
    SHOW(IN_CHILD(execle(own_path, "other", "second", NULL, (char *[]){"A=2", NULL})));
    put("script", "#!/bin/sh -e\necho $0 $1 $A | tr a-z A-Z; (exit 4) & wait $!\n", 0755), SHOW(spawn("./script"));
    put("plain", "text", 0644), SHOW(spawn("./plain"));
    put("junk", "\177ELF junk", 0755), SHOW(spawn("./junk"));
    put("orphan", "#!/no/such/interpreter\n", 0755), SHOW(spawn("./orphan"));
    SHOW(spawn("./missing")), SHOW(spawn("."));
    SHOW(system("cp /bin/echo copy && ./copy from the disk > /dev/stdout"));
    char link[4096] = "";
    readlink("/proc/self/exe", link, sizeof link);
    dprintf(1, "%s\n", strrchr(link, '/'));
}

static void children(void) {
    int channel[2], status;
    siginfo_t info;
    pid_t parent = getpid();
    SHOW(wait(NULL));
    SHOW(IN_CHILD(_exit(getppid() == parent)));
    SHOW(IN_CHILD(SHOW(setsid() == getpid()), SHOW(setsid()), SHOW(getsid(0) == getpid()), SHOW(getpgrp() == getpid())));
    pipe(channel);
    pid_t child = fork();
    if (!child) close(channel[1]), _exit(read(channel[0], &status, 1) + 6);
    SHOW(setpgid(child, 0)), SHOW(getpgid(child) == child);
    SHOW(waitpid(child, &status, WNOHANG));
    close(channel[1]);
    SHOW(waitid(P_PID, child, &info, WEXITED | WNOWAIT)), SHOW(info.si_code), SHOW(info.si_status), SHOW(info.si_pid == child);
    SHOW(waitpid(-child, &status, 0) == child), SHOW(status);
    if (!(child = fork())) for (;;) pause();
    SHOW(kill(child, SIGKILL)), SHOW(status_of(child)), SHOW(waitpid(child, NULL, 0));
    SHOW(IN_CHILD(signal(SIGCHLD, SIG_IGN); if (!fork()) _exit(0); SHOW(wait(NULL))));
    volatile int shared = 0;
    if (!(child = vfork())) shared = 9, _exit(0);
    SHOW(shared), SHOW(status_of(child));

    // A process's lock ends when it closes any descriptor of the file.
    int fd = open("plain", O_RDWR);
    struct flock lock = {F_WRLCK, SEEK_SET, 2, 10}, probe = {F_RDLCK, SEEK_SET, 0, 0};
    SHOW(fcntl(fd, F_SETLK, &lock));
    IN_CHILD(SHOW(fcntl(fd, F_SETLK, &probe)), fcntl(fd, F_GETLK, &probe), SHOW(probe.l_start), SHOW(probe.l_len), SHOW(probe.l_pid == parent));
    if (!(child = fork())) _exit(fcntl(fd, F_SETLKW, &probe));
    close(open("plain", O_RDONLY));
    SHOW(status_of(child));
}

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static pthread_spinlock_t spinlock;
static long turn, total;
static __thread long own_number;

static void *take_turns(void *number) {
    own_number = (long)number;
    for (int round = 0; round < 50; round++) {
        pthread_mutex_lock(&mutex);
        while (turn % 4 != own_number) pthread_cond_wait(&changed, &mutex);
        turn++, pthread_cond_broadcast(&changed), pthread_mutex_unlock(&mutex);
        pthread_spin_lock(&spinlock), total += own_number, sched_yield(), pthread_spin_unlock(&spinlock);
    }
    return (void *)own_number;
}

static void *sleep_for_ever(void *unused) {
    for (;;) pause();
    return NULL;
}

static void *exit_with_five(void *unused) { exit(5); }

static long futex(int *word, int operation, int value, const void *timeout, int *other, int last) {
    return syscall(SYS_futex, word, operation, value, timeout, other, last);
}

static int words[2];
static void *wait_on_first_word(void *unused) { return (void *)futex(words, FUTEX_WAIT_BITSET, 0, NULL, NULL, 2); }

static void threads(void) {
    pthread_t threads[4];
    void *result;
    pthread_spin_init(&spinlock, 0);
    for (long number = 0; number < 4; number++) pthread_create(&threads[number], NULL, take_turns, (void *)number);
    for (int number = 0; number < 4; number++) pthread_join(threads[number], &result), SHOW(result);
    SHOW(turn), SHOW(total);
    pthread_create(threads, NULL, sleep_for_ever, NULL), usleep(1000);
    SHOW(pthread_cancel(*threads)), pthread_join(*threads, &result), SHOW(result == PTHREAD_CANCELED);
    SHOW(IN_CHILD(pthread_create(threads, NULL, exit_with_five, NULL), pause()));
    SHOW(IN_CHILD(pthread_create(threads, NULL, sleep_for_ever, NULL), execl("/bin/true", "true", NULL)));
    char name[16];
    prctl(PR_SET_NAME, "a name that is too long"), prctl(PR_GET_NAME, name), dprintf(1, "%s\n", name);

    SHOW(futex(words, FUTEX_WAIT, 1, NULL, NULL, 0));
    SHOW(futex(words, FUTEX_WAIT, 0, &(struct timespec){0, 1000000}, NULL, 0));
    SHOW(futex(words, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, 0, &(struct timespec){1}, NULL, -1));
    SHOW(futex(words, FUTEX_WAIT, 0, &(struct timespec){0, -1}, NULL, 0));
    SHOW(futex((int *)((char *)words + 1), FUTEX_WAKE, 1, NULL, NULL, 0));
    SHOW(futex(NULL, FUTEX_WAIT, 0, NULL, NULL, 0));
    SHOW(futex(words, FUTEX_CMP_REQUEUE, 0, (void *)1, words + 1, 7));
    pthread_create(threads, NULL, wait_on_first_word, NULL);
    while (!futex(words, FUTEX_CMP_REQUEUE, 0, (void *)1, words + 1, 0)) usleep(100);
    SHOW(futex(words, FUTEX_WAKE, 1, NULL, NULL, 0));
    SHOW(futex(words + 1, FUTEX_WAKE_BITSET, 1, NULL, NULL, 1));
    SHOW(futex(words + 1, FUTEX_WAKE_BITSET, 1, NULL, NULL, 2));
    pthread_join(*threads, &result), SHOW(result);

    sem_t *semaphore = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    sem_init(semaphore, 1, 0);
    pid_t child = fork();
    if (!child) _exit(sem_wait(semaphore));
    usleep(1000), sem_post(semaphore), SHOW(status_of(child));
}

int main(int count, char **arguments) {
    if (count > 1) return after_exec(arguments);
    own_path = arguments[0];
    programs(), children(), threads();
}
