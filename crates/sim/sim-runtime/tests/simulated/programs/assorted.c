// The calls that no other program here covers: clocks, timers, directories, attributes, limits and growing memory.
#include "report.h"
#include <sched.h>
#include <sys/random.h>
#include <sys/sendfile.h>
#include <sys/statfs.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/times.h>
#include <sys/utsname.h>

enum { MILLISECOND = 1000000, PAGE = 4096 };
static char bytes[1 << 17];

// Whether the statements take at least 5 ms.
#define WAITS(...) ({ long began = nanoseconds(CLOCK_MONOTONIC); __VA_ARGS__; nanoseconds(CLOCK_MONOTONIC) - began >= 5 * MILLISECOND; })

static void clocks(void) {
    struct timespec pause = {0, 5 * MILLISECOND}, time;
    struct timeval now, timeout = {0, 5000};
    int epoll = epoll_create1(0);
    SHOW(clock_gettime(99, &time)), SHOW(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, 8));
    SHOW(clock_getres(CLOCK_REALTIME, &time)), SHOW(time.tv_sec);
    SHOW(gettimeofday(&now, NULL)), SHOW(labs(now.tv_sec - syscall(SYS_time, NULL)) < 1000);
    SHOW(nanosleep(&(struct timespec){0, 1000000000}, NULL));
    SHOW(WAITS(syscall(SYS_nanosleep, &pause, NULL)));
    SHOW(WAITS(poll(NULL, 0, 5)));
    SHOW(WAITS(syscall(SYS_epoll_wait, epoll, bytes, 1, 5)));
    SHOW(WAITS(syscall(SYS_select, 0, NULL, NULL, NULL, &timeout))), SHOW(timeout.tv_usec);
    SHOW(WAITS(long due = nanoseconds(CLOCK_MONOTONIC) + 5 * MILLISECOND;
               clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){due / 1000000000, due % 1000000000}, NULL)));

    int timer = TRY(timerfd_create(CLOCK_MONOTONIC, 0));
    uint64_t expirations;
    struct itimerspec setting;
    SHOW(readiness(timer));
    SHOW(WAITS(timerfd_settime(timer, 0, &(struct itimerspec){{0}, pause}, NULL), read(timer, &expirations, 8))), SHOW(expirations);
    SHOW(timerfd_settime(timer, 0, &(struct itimerspec){{0, MILLISECOND}, {0, MILLISECOND}}, &setting)), SHOW(setting.it_value.tv_nsec);
    nanosleep(&pause, NULL);
    SHOW(await(timer, POLLIN)), SHOW(read(timer, &expirations, 4)), SHOW(read(timer, &expirations, 8)), SHOW(expirations >= 5);
    SHOW(timerfd_gettime(timer, &setting)), SHOW(setting.it_interval.tv_nsec);
    SHOW(timerfd_settime(timer, TFD_TIMER_ABSTIME, &(struct itimerspec){{0}, {0, 1}}, NULL)), SHOW(await(timer, POLLIN));
    SHOW(timerfd_settime(timer, 0, &(struct itimerspec){0}, NULL)), SHOW(readiness(timer));
}

static void directories(void) {
    struct stat status;
    char path[4096];
    umask(022);
    SHOW(mkdirat(AT_FDCWD, "folder", 0750));
    int folder = TRY(open("folder", O_RDONLY | O_DIRECTORY)), file = TRY(openat(folder, "file", O_RDWR | O_CREAT, 0666));
    SHOW(openat(file, "below", O_RDONLY)), SHOW(openat(99, "below", O_RDONLY)), SHOW(open("", O_RDONLY));
    SHOW(rename("folder", "moved")), SHOW(fstatat(folder, "file", &status, 0)), SHOW(status.st_mode);
    SHOW(fchmod(file, 0600)), SHOW(fstatat(file, "", &status, AT_EMPTY_PATH)), SHOW(status.st_mode);
    SHOW(access("moved/file", X_OK)), SHOW(chmod("moved/file", 0700)), SHOW(faccessat(folder, "file", R_OK | W_OK | X_OK, 0));
    SHOW(fchown(file, -1, -1)), SHOW(chown("moved/file", getuid(), -1)), SHOW(lchown("missing", -1, -1));
    SHOW(futimens(file, (struct timespec[]){{0, UTIME_OMIT}, {1234, 5000}})), fstat(file, &status), SHOW(status.st_mtim.tv_nsec);
    SHOW(write(file, "x", 1)), fstat(file, &status), SHOW(status.st_mtime > 1234);
    SHOW(symlinkat("file", folder, "link")), SHOW(readlinkat(folder, "link", path, 99)), SHOW(linkat(folder, "link", folder, "hard", AT_SYMLINK_FOLLOW));
    SHOW(renameat2(folder, "hard", folder, "link", RENAME_NOREPLACE)), SHOW(renameat(folder, "hard", folder, "other"));
    SHOW(unlinkat(folder, "other", AT_REMOVEDIR)), SHOW(unlinkat(folder, "other", 0));
    int only_path = TRY(open("moved/file", O_PATH));
    SHOW(read(only_path, path, 1)), SHOW(fstat(only_path, &status)), SHOW(fcntl(file, F_GETFL));
    memset(path, 'n', 300), path[300] = 0, SHOW(open(path, O_RDONLY | O_CREAT, 0600));
    SHOW(fchdir(folder)), SHOW(strcmp(strrchr(getcwd(path, sizeof path), '/'), "/moved")), SHOW(syscall(SYS_getcwd, path, 2));
    SHOW(mkdir("gone", 0700)), SHOW(chdir("gone")), SHOW(rmdir("../gone")), SHOW(syscall(SYS_getcwd, path, sizeof path));
    SHOW(creat("new", 0600)), SHOW(fchdir(file)), SHOW(fchdir(folder));

    // A listing goes on from where it was, although its entries are being removed.
    for (int number = 0; number < 2000; number++) sprintf(path, "entry-%d", number), close(creat(path, 0600));
    int removed = 0;
    DIR *listing = opendir(".");
    for (struct dirent *entry; (entry = readdir(listing));) removed += entry->d_name[0] == 'e' && !unlink(entry->d_name);
    SHOW(removed);
    struct statfs system;
    SHOW(statfs(".", &system)), SHOW(fstatfs(file, &system)), SHOW(system.f_bavail > 0), SHOW(fsync(folder));
    SHOW(posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED)), SHOW(sync_file_range(file, 0, 1, SYNC_FILE_RANGE_WRITE));
    SHOW(lseek(file, 5, SEEK_DATA)), SHOW(lseek(file, 0, SEEK_HOLE)), SHOW(isatty(file));
}

static void copies(void) {
    int source = open("source", O_RDWR | O_CREAT, 0600), target = open("target", O_RDWR | O_CREAT, 0600), pair[2];
    off_t offset = 2;
    write(source, "0123456789", 10), lseek(source, 4, SEEK_SET), socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    SHOW(sendfile(pair[0], source, &offset, 5)), SHOW(offset), SHOW(read(pair[1], bytes, 99)), SHOW(digest(bytes, 5));
    SHOW(sendfile(target, source, NULL, 99)), SHOW(lseek(source, 0, SEEK_CUR)), SHOW(lseek(target, 0, SEEK_CUR));
    SHOW(sendfile(target, source, NULL, 99)), SHOW(pread(target, bytes, 99, 0)), SHOW(digest(bytes, 6));
}

static void descriptors(void) {
    int pair[2], null = open("/dev/null", O_RDWR), zero = open("/dev/zero", O_RDONLY);
    SHOW(write(null, bytes, 9)), SHOW(read(null, bytes, 9)), SHOW(read(zero, bytes, 9)), SHOW(digest(bytes, 9));
    SHOW(read(open("/dev/urandom", O_RDONLY), bytes, 9)), SHOW(getrandom(bytes, 9, 0)), SHOW(getrandom(bytes, 9, 99));
    SHOW(fcntl(null, F_DUPFD_CLOEXEC, 50)), SHOW(dup2(50, 50)), SHOW(dup3(50, 50, 0)), SHOW(ioctl(50, FIONCLEX)), SHOW(fcntl(50, F_GETFD));
    SHOW(syscall(SYS_pipe, pair)), SHOW(ioctl(pair[1], FIONBIO, &(int){1})), SHOW(fcntl(pair[1], F_SETPIPE_SZ, PAGE));
    SHOW(write(pair[1], bytes, sizeof bytes)), SHOW(write(pair[1], bytes, 1)), SHOW(readiness(pair[1]));
    SHOW(readv(pair[0], &(struct iovec){bytes, sizeof bytes}, 1)), SHOW(readiness(pair[1]));
    SHOW(pwritev(pair[1], &(struct iovec){bytes, 1}, 1, 0)), SHOW(fsync(pair[1]));
    SHOW(epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, open(".", O_RDONLY), &(struct epoll_event){0}));
    struct rlimit limit;
    SHOW(IN_CHILD(SHOW(setrlimit(RLIMIT_NOFILE, &(struct rlimit){60, 60})), getrlimit(RLIMIT_NOFILE, &limit), SHOW(limit.rlim_cur);
                  while (dup(null) >= 0) {} SHOW(pipe(pair)), SHOW(dup2(null, 60))));
}

static void memory(void) {
    char *start = sbrk(0), *map = mmap(NULL, 3 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    SHOW(sbrk(3 * PAGE) == start), start[2 * PAGE] = 1, sbrk(-3 * PAGE), sbrk(3 * PAGE), SHOW(start[2 * PAGE]);
    map[PAGE] = 7;
    TRY(mremap(map + PAGE, PAGE, 2 * PAGE, 0));
    char *moved = (char *)TRY(mremap(map + PAGE, PAGE, 1000 * PAGE, MREMAP_MAYMOVE));
    SHOW(moved[0]), SHOW(moved[999 * PAGE]), SHOW(mincore(map + PAGE, PAGE, (void *)bytes));
    SHOW(mremap(moved, 1000 * PAGE, PAGE, 0) == moved), SHOW(mlock(moved, 1)), SHOW(munlock(moved, 1));
    SHOW(mmap(NULL, 0, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)), SHOW(mmap(NULL, 1, PROT_READ, MAP_PRIVATE, 99, 0));

    // A shared mapping, `write` and a child all see one file.
    int file = open("mapped", O_RDWR | O_CREAT, 0600);
    char *shared = mmap(NULL, 100 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    SHOW(pwrite(file, "abc", 3, 5 * PAGE)), SHOW(shared[5 * PAGE + 1]);
    IN_CHILD(shared[1] = 'x');
    SHOW(msync(shared, PAGE, MS_SYNC)), SHOW(pread(file, bytes, 2, 0)), SHOW(bytes[1]);
    ftruncate(file, 5 * PAGE + 1), ftruncate(file, 9 * PAGE), SHOW(shared[5 * PAGE]), SHOW(shared[5 * PAGE + 1]);
}

static void machine(void) {
    struct utsname names;
    struct sysinfo information;
    struct rusage usage;
    cpu_set_t cpus;
    uid_t ids[3];
    SHOW(uname(&names)), dprintf(1, "%s %s\n", names.sysname, names.machine);
    SHOW(sysinfo(&information)), SHOW(information.totalram > 0);
    SHOW(getrusage(RUSAGE_SELF, &usage)), SHOW(getrusage(9, &usage)), SHOW(times(&(struct tms){0}) > 0);
    SHOW(sched_getaffinity(0, sizeof cpus, &cpus)), SHOW(CPU_ISSET(sched_getcpu(), &cpus)), SHOW(sched_setaffinity(0, sizeof cpus, &cpus));
    SHOW(getresuid(ids, ids + 1, ids + 2)), SHOW(*ids == geteuid()), SHOW(setuid(getuid())), SHOW(setgid(getgid()));
    SHOW(syscall(SYS_gettid) == getpid()), SHOW(syscall(9999));
}

// Calls that the C library no longer makes, or that few programs do.
static void rare_calls(void) {
    struct stat status;
    struct rlimit limit;
    struct sched_param parameters = {0};
    gid_t ids[3];
    int file = TRY(syscall(SYS_open, "rare", O_RDWR | O_CREAT, 0600));
    SHOW(syscall(SYS_fchmodat, AT_FDCWD, "rare", 0640)), SHOW(fchownat(AT_FDCWD, "rare", -1, -1, 0)), symlink("rare", "to-rare");
    SHOW(syscall(SYS_stat, "to-rare", &status)), SHOW(status.st_mode), SHOW(syscall(SYS_lstat, "to-rare", &status)), SHOW(status.st_size);
    SHOW(syscall(SYS_fstat, file, &status)), SHOW(status.st_mode), SHOW(readahead(99, 0, 1)), SHOW(syncfs(99));
    SHOW(read(syscall(SYS_eventfd, 3), bytes, 8)), SHOW(*bytes);
    SHOW(syscall(SYS_getrlimit, RLIMIT_CORE, &limit)), SHOW(syscall(SYS_setrlimit, RLIMIT_CORE, &(struct rlimit){1, 0}));
    pid_t child = syscall(SYS_fork);
    if (!child) syscall(SYS_tkill, syscall(SYS_gettid), SIGKILL);
    SHOW(status_of(child));
    SHOW(getresgid(ids, ids + 1, ids + 2)), SHOW(*ids == getegid()), TRY(getgroups(0, NULL));
    SHOW(setreuid(-1, geteuid())), SHOW(setregid(-1, -1)), SHOW(setresuid(-1, -1, -1)), SHOW(setresgid(-1, getegid(), -1));
    SHOW(setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0)));
    TRY(syscall(SYS_ioprio_get, 1, 0)), SHOW(syscall(SYS_ioprio_set, 1, 0, 3 << 13));
    SHOW(sched_getparam(0, &parameters)), SHOW(sched_setscheduler(0, SCHED_BATCH, &parameters)), TRY(sched_getscheduler(0));
    for (int policy = 0; policy < 5; policy++) SHOW(sched_get_priority_min(policy)), SHOW(sched_get_priority_max(policy));
    SHOW(mlockall(0)), SHOW(munlockall());
}

int main(void) { clocks(), directories(), copies(), descriptors(), memory(), machine(), rare_calls(); }
