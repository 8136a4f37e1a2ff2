// Signals: masks, handlers, interrupted calls and faults.
#include "report.h"
#include <setjmp.h>
#include <sys/time.h>
#include <ucontext.h>

static volatile int count, code, was_blocked, was_on_own_stack;
static char own_stack[1 << 16];
static int channel[2];
static char *page;

static void note(int signal, siginfo_t *info, void *context) {
    sigset_t mask;
    sigprocmask(SIG_BLOCK, NULL, &mask);
    count++, code = info->si_code, was_blocked = sigismember(&mask, signal);
    was_on_own_stack = (char *)&mask >= own_stack && (char *)&mask < own_stack + sizeof own_stack;
}

static void handle(int signal, void (*handler)(int, siginfo_t *, void *), int flags) {
    count = 0;
    sigaction(signal, &(struct sigaction){.sa_sigaction = handler, .sa_flags = flags | SA_SIGINFO}, NULL);
}

static sigset_t only(int signal) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, signal);
    return set;
}

static void masks(void) {
    sigset_t set = only(SIGUSR1), none, pending;
    sigemptyset(&none);
    SHOW(sigaction(SIGKILL, &(struct sigaction){.sa_handler = SIG_IGN}, NULL));
    SHOW(kill(getpid(), 99)), SHOW(kill(getpid(), 0));
    handle(SIGUSR1, note, 0);
    SHOW(kill(getpid(), SIGUSR1)), SHOW(count), SHOW(code), SHOW(was_blocked);
    handle(SIGUSR1, note, SA_NODEFER);
    SHOW(raise(SIGUSR1)), SHOW(code), SHOW(was_blocked);
    SHOW(IN_CHILD(handle(SIGUSR1, note, SA_RESETHAND), raise(SIGUSR1), SHOW(count), raise(SIGUSR1)));

    for (int signal = SIGUSR1; signal <= SIGRTMIN; signal += SIGRTMIN - SIGUSR1) {
        sigset_t one = only(signal);
        handle(signal, note, 0);
        sigprocmask(SIG_BLOCK, &one, NULL);
        raise(signal), raise(signal), sigpending(&pending);
        SHOW(count), SHOW(sigismember(&pending, signal));
        sigprocmask(SIG_UNBLOCK, &one, NULL);
        SHOW(count);
    }

    handle(SIGUSR1, note, SA_RESTART);
    sigprocmask(SIG_BLOCK, &set, NULL);
    int epoll = epoll_create1(0);
    raise(SIGUSR1), SHOW(sigsuspend(&none));
    raise(SIGUSR1), SHOW(ppoll(NULL, 0, NULL, &none));
    raise(SIGUSR1), SHOW(pselect(0, NULL, NULL, NULL, NULL, &none));
    raise(SIGUSR1), SHOW(epoll_pwait(epoll, &(struct epoll_event){0}, 1, -1, &none));
    raise(SIGUSR1), SHOW(count);
    siginfo_t info;
    SHOW(sigtimedwait(&set, &info, NULL)), SHOW(info.si_pid == getpid());
    SHOW(sigtimedwait(&set, &info, &(struct timespec){0, 1000000}));
    raise(SIGUSR1), signal(SIGUSR1, SIG_IGN), sigpending(&pending);
    SHOW(sigismember(&pending, SIGUSR1));
    sigprocmask(SIG_UNBLOCK, &set, NULL);
    SHOW(IN_CHILD(raise(SIGTERM))), SHOW(IN_CHILD(raise(SIGURG))), SHOW(IN_CHILD(abort()));
}

static void feed_at_third(int signal, siginfo_t *info, void *context) {
    if (++count == 3) write(channel[1], "x", 1);
}

// The timer repeats, so one signal is sure to come while the call waits.
static void interruptions(void) {
    char byte;
    struct itimerval every = {{0, 5000}, {0, 5000}}, never = {0}, left;
    struct timespec remaining;
    pipe(channel);
    handle(SIGALRM, note, 0);
    SHOW(setitimer(ITIMER_REAL, &every, NULL));
    SHOW(read(channel[0], &byte, 1));
    SHOW(pause());
    handle(SIGALRM, feed_at_third, SA_RESTART);
    SHOW(read(channel[0], &byte, 1));
    SHOW(poll(NULL, 0, -1));
    SHOW(nanosleep(&(struct timespec){9000}, &remaining)), SHOW(remaining.tv_sec > 8000);
    SHOW(getitimer(ITIMER_REAL, &left)), SHOW(left.it_interval.tv_usec);
    SHOW(setitimer(ITIMER_REAL, &never, NULL));
    SHOW(alarm(9000)), SHOW(alarm(0) > 8000), SHOW(alarm(0));
}

static void unprotect(int signal, siginfo_t *info, void *context) {
    note(signal, info, context);
    SHOW(info->si_addr == page + 5);
    mprotect(page, 4096, PROT_READ | PROT_WRITE);
}

static void skip_instruction(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    registers[REG_RIP] += 2, registers[REG_RBX] += signal;
}

static int overflow(volatile int depth) {
    volatile char frame[1000] = {depth};
    return depth < 0 ? 0 : overflow(depth + 1) + frame[0];
}

static void exit_with_stack(int signal, siginfo_t *info, void *context) {
    note(signal, info, context);
    _exit(was_on_own_stack);
}

static void *overflow_thread(void *unused) {
    sigaltstack(&(stack_t){own_stack, 0, sizeof own_stack}, NULL);
    return (void *)(long)overflow(0);
}

static void faults(void) {
    stack_t old;
    SHOW(sigaltstack(&(stack_t){own_stack, 0, 100}, NULL));
    SHOW(sigaltstack(&(stack_t){own_stack, 0, sizeof own_stack}, &old)), SHOW(old.ss_flags);
    page = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    SHOW(IN_CHILD(*(volatile char *)page = 1));
    SHOW(IN_CHILD(((void (*)(void))0x6000dead0000)()));
    SHOW(IN_CHILD(asm volatile("int3")));
    SHOW(IN_CHILD(asm volatile("xor %%ecx, %%ecx; div %%ecx" ::: "rax", "rcx", "rdx")));
    handle(SIGSEGV, unprotect, SA_ONSTACK);
    *(volatile char *)(page + 5) = 7;
    SHOW(page[5]), SHOW(code), SHOW(was_on_own_stack);
    handle(SIGILL, skip_instruction, 0);
    long value = 100;
    asm volatile("ud2" : "+b"(value));
    SHOW(value);
    pthread_t thread;
    pthread_attr_t small;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 1 << 18);
    SHOW(IN_CHILD(handle(SIGSEGV, exit_with_stack, SA_ONSTACK), pthread_create(&thread, &small, overflow_thread, NULL), pause()));
}

int main(void) {
    sigset_t none;
    sigemptyset(&none), sigprocmask(SIG_SETMASK, &none, NULL);
    setrlimit(RLIMIT_CORE, &(struct rlimit){0});
    masks(), interruptions(), faults();
}
