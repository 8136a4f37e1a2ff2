// POSIX timers, signalfd, and the list of processes that `pgrep` reads.
#include "report.h"
#include <semaphore.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>

static const struct itimerspec soon = {.it_value.tv_nsec = 1000000}, in_a_day = {{7}, {86400}}, never;

static sigset_t blocked(int signal) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, signal), sigprocmask(SIG_BLOCK, &set, NULL);
    return set;
}

static timer_t timer_for(int signal, clockid_t clock) {
    timer_t timer;
    SHOW(timer_create(clock, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = signal, .sigev_value.sival_int = 42}, &timer));
    return timer;
}

static void post(union sigval value) { sem_post(value.sival_ptr); }

static void posix_timers(void) {
    sigset_t set = blocked(SIGUSR1);
    timer_t timer = timer_for(SIGUSR1, CLOCK_MONOTONIC), other;
    struct itimerspec setting;
    siginfo_t info;
    timer_for(0, CLOCK_MONOTONIC), timer_for(SIGUSR1, 99);
    SHOW(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = -1}, NULL));
    SHOW(timer_settime(timer, 0, &in_a_day, &setting)), SHOW(setting.it_value.tv_sec);
    SHOW(timer_gettime(timer, &setting)), SHOW(setting.it_value.tv_sec / 1000), SHOW(setting.it_interval.tv_sec);
    SHOW(IN_CHILD(SHOW(timer_gettime(timer, &setting))));

    long began = nanoseconds(CLOCK_MONOTONIC);
    timer_settime(timer, 0, &soon, NULL), SHOW(sigwaitinfo(&set, &info)), SHOW(nanoseconds(CLOCK_MONOTONIC) - began >= 1000000);
    SHOW(info.si_code), SHOW(info.si_value.sival_int), SHOW(info.si_overrun), SHOW(timer_getoverrun(timer));
    timer_gettime(timer, &setting), SHOW(setting.it_value.tv_nsec);

    // Ten periods have passed, and the next ends in an hour.
    other = timer_for(SIGUSR1, CLOCK_REALTIME);
    SHOW(timer_settime(other, TIMER_ABSTIME, &(struct itimerspec){{3600}, {time(0) - 36001}}, NULL));
    sigwaitinfo(&set, &info), SHOW(info.si_overrun), SHOW(timer_getoverrun(other)), SHOW(timer_delete(other));
    SHOW(timer_delete(other)), SHOW(timer_getoverrun(other));

    timer_settime(timer, 0, &(struct itimerspec){soon.it_value, soon.it_value}, NULL), usleep(20000);
    sigwaitinfo(&set, &info), SHOW(info.si_overrun >= 10), SHOW(timer_settime(timer, 0, &never, NULL));
    sigtimedwait(&set, &info, &never.it_value);

    SHOW(IN_CHILD(timer_create(CLOCK_MONOTONIC, NULL, &other), timer_settime(other, 0, &soon, NULL), pause()));
    SHOW(IN_CHILD(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &other),
                  timer_settime(other, 0, &soon, NULL), usleep(5000), timer_gettime(other, &setting), SHOW(setting.it_value.tv_nsec)));
    SHOW(IN_CHILD(execlp("timeout", "timeout", "0.01", "sleep", "1000", NULL)));
}

static void timer_with_a_thread(void) {
    sem_t done;
    timer_t timer;
    sem_init(&done, 0, 0);
    SHOW(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_THREAD, .sigev_notify_function = post, .sigev_value.sival_ptr = &done}, &timer));
    timer_settime(timer, 0, &soon, NULL), SHOW(sem_wait(&done));
}

static void signal_files(void) {
    sigset_t set = blocked(SIGUSR2), of_children = blocked(SIGCHLD);
    struct signalfd_siginfo records[2];
    struct epoll_event event = {EPOLLIN};
    int fd = TRY(signalfd(-1, &set, SFD_NONBLOCK)), epoll = epoll_create1(0);
    SHOW(signalfd(-1, &set, 1)), SHOW(signalfd(epoll, &set, 0)), SHOW(write(fd, records, sizeof records));
    SHOW(readiness(fd)), SHOW(read(fd, records, sizeof records)), SHOW(read(fd, records, 127));
    epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &event), kill(getpid(), SIGUSR2), kill(getpid(), SIGUSR2);
    SHOW(readiness(fd)), SHOW(epoll_wait(epoll, &event, 1, 0)), SHOW(read(fd, records, sizeof records));
    SHOW(records->ssi_signo), SHOW(records->ssi_code), SHOW(records->ssi_pid == getpid()), SHOW(epoll_wait(epoll, &event, 1, 0));

    timer_settime(timer_for(SIGUSR2, CLOCK_MONOTONIC), 0, &soon, NULL), SHOW(epoll_wait(epoll, &event, 1, -1));
    read(fd, records, sizeof records), SHOW(records->ssi_code), SHOW(records->ssi_int), SHOW(records->ssi_overrun);

    SHOW(syscall(SYS_signalfd, fd, &of_children, 8) == fd), fcntl(fd, F_SETFL, 0);
    pid_t child = fork();
    if (!child) usleep(5000), _exit(3);
    SHOW(read(fd, records, sizeof records)), SHOW(records->ssi_code), SHOW(records->ssi_status), SHOW(records->ssi_pid == child);
}

static void listed_processes(void) {
    int channel[2];
    char text[32] = {0}, path[32];
    pipe(channel);
    pid_t child = fork();
    if (!child) prctl(PR_SET_NAME, "a name"), write(channel[1], "", 1), pause();
    read(channel[0], text, 1);
    DIR *all = opendir("/proc");
    for (struct dirent *entry; (entry = readdir(all));)
        if (atoi(entry->d_name) == child) sprintf(path, "/proc/%d/comm", child), SHOW(read(open(path, O_RDONLY), text, 31));
    dprintf(1, "%s", text), kill(child, SIGKILL), SHOW(status_of(child));
}

static void *describe_thread(void *unused) {
    char text[512] = {0};
    int threads = 0, fields = 1;
    read(open("/proc/thread-self/stat", O_RDONLY), text, sizeof text - 1);
    for (char *at = text; *at; at++) fields += *at == ' ';
    DIR *all = opendir("/proc/self/task");
    for (struct dirent *entry; (entry = readdir(all));) threads += atoi(entry->d_name) > 0;
    SHOW(atoi(text) == gettid()), SHOW(fields), SHOW(threads);
    return NULL;
}

int main(void) {
    pthread_t thread;
    posix_timers(), signal_files(), listed_processes();
    pthread_create(&thread, NULL, describe_thread, NULL), pthread_join(thread, NULL);
    timer_with_a_thread();
}
