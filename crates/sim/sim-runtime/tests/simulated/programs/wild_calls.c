// Makes random calls with arguments that are often wrong: wild_calls SEED. Never run it on a real kernel.
#include "report.h"
#include <sys/time.h>
#include <sys/utsname.h>

static const int calls[] = {
    SYS_read, SYS_write, SYS_close, SYS_stat, SYS_fstat, SYS_lstat, SYS_poll, SYS_lseek, SYS_pread64, SYS_pwrite64, SYS_readv,
    SYS_writev, SYS_preadv, SYS_pwritev, SYS_access, SYS_pipe, SYS_select, SYS_pselect6, SYS_ppoll, SYS_msync, SYS_mincore,
    SYS_dup, SYS_dup2, SYS_dup3, SYS_nanosleep, SYS_getitimer, SYS_sendfile, SYS_connect, SYS_accept, SYS_accept4, SYS_shutdown,
    SYS_bind, SYS_listen, SYS_getsockname, SYS_getpeername, SYS_wait4, SYS_waitid, SYS_uname, SYS_flock, SYS_fsync, SYS_truncate,
    SYS_ftruncate, SYS_getcwd, SYS_chdir, SYS_fchdir, SYS_rename, SYS_renameat2, SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_creat,
    SYS_link, SYS_linkat, SYS_unlink, SYS_unlinkat, SYS_symlink, SYS_readlink, SYS_chmod, SYS_fchmod, SYS_gettimeofday,
    SYS_getrlimit, SYS_getrusage, SYS_sysinfo, SYS_times, SYS_setpgid, SYS_getsid, SYS_rt_sigpending, SYS_rt_sigtimedwait,
    SYS_statfs, SYS_fstatfs, SYS_mlock, SYS_sync, SYS_syncfs, SYS_time, SYS_sched_getaffinity, SYS_getdents64, SYS_clock_gettime,
    SYS_clock_getres, SYS_epoll_wait, SYS_epoll_ctl, SYS_newfstatat, SYS_utimensat, SYS_fallocate, SYS_timerfd_create,
    SYS_timerfd_gettime, SYS_eventfd2, SYS_epoll_create1, SYS_getrandom, SYS_getcpu, SYS_munmap, SYS_execve,
    SYS_timer_create, SYS_timer_gettime, SYS_timer_getoverrun, SYS_timer_delete, SYS_signalfd4,
};
// These have flags, of which most values end a simulation.
static const int calls_with_flags[] = {
    SYS_open, SYS_openat, SYS_ioctl, SYS_fcntl, SYS_futex, SYS_sendto, SYS_recvfrom, SYS_sendmsg, SYS_recvmsg, SYS_setsockopt,
    SYS_getsockopt, SYS_timerfd_settime, SYS_clock_nanosleep, SYS_mprotect, SYS_mremap, SYS_madvise, SYS_sigaltstack,
    SYS_timer_settime, SYS_memfd_create,
};
enum { ARENA_BYTES = 1 << 16 };
static char *const arena = (char *)0x100000000000;

static long any_number(void) {
    return below(3) ? below(18) : PICK(-1, AT_FDCWD, 100, 4096, INT32_MAX, INT32_MIN, 1L << 32, 1L << 45, INT64_MAX, INT64_MIN, -4096);
}

static long any_argument(void) {
    if (below(2)) return any_number();
    if (below(2)) return PICK((long)"a", (long)"b", (long)"a/b", (long)".", (long)"..", (long)"", (long)"/", (long)"/data", (long)"/proc/self/fd/5");
    return (long)arena + PICK(0, 0, 16, 4096, ARENA_BYTES - 4);
}

static void interrupt(int signal) {}

int main(int count, char **arguments) {
    struct utsname names;
    int pair[2];
    if (uname(&names) || !strstr(names.version, "simulated")) return 1;
    random_state = atol(arguments[1]);
    signal(SIGPIPE, SIG_IGN);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = interrupt}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
    pipe(pair), socketpair(AF_UNIX, SOCK_STREAM, 0, pair), open("b", O_RDWR | O_CREAT, 0700), open(".", O_RDONLY);
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address;
    listen(listener, 1), getsockname(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address});
    connect(socket(AF_INET, SOCK_STREAM, 0), (struct sockaddr *)&address, sizeof address);
    epoll_create1(0), eventfd(0, 0), syscall(SYS_timerfd_create, 1, 0), open("/dev/zero", O_RDWR), open("/bin/sh", O_RDONLY);
    connect(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&address, sizeof address);
    for (int step = 0; step < 3000; step++) {
        if (mmap(arena, ARENA_BYTES, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != arena) return 1;
        for (int word = 0; word < 12; word++) ((long *)arena)[word] = any_argument();
        long list[6];
        for (int index = 0; index < 6; index++) list[index] = any_argument();
        int call = step < 2000 || below(2) ? calls[below(sizeof calls / sizeof *calls)] : calls_with_flags[below(sizeof calls_with_flags / sizeof(int))];
        // This program's own pages stay as they are.
        if (call == SYS_munmap || call == SYS_mprotect || call == SYS_mremap || call == SYS_madvise) list[0] = (long)arena, list[1] %= 1L << 40;
        if (!below(50)) mmap(arena + ARENA_BYTES, any_number() % (1L << 40), below(4), MAP_FIXED | PICK(MAP_SHARED, MAP_PRIVATE), below(16), any_number());
        syscall(call, list[0], list[1], list[2], list[3], list[4], list[5]);
    }
}
