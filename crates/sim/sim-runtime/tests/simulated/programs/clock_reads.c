// Reads the clocks many times from one site, as the simulator answers without entering its kernel.
#include "report.h"

// The call, with these arithmetic flags. It returns the result, or 1 if the flags have changed.
static __attribute__((noinline)) long read_clock(long clock, void *time, long flags) {
    long result, after;
    asm volatile("sub $128, %%rsp; push %[flags]; popfq; mov $228, %%eax; syscall; pushfq; pop %[after]; add $128, %%rsp"
                 : "=&a"(result), [after] "=r"(after) : "D"(clock), "S"(time), [flags] "r"(flags) : "rcx", "r11", "cc", "memory");
    return (after & 0x8d5) == flags ? result : 1;
}

int main(void) {
    struct timespec time;
    char *pages = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mprotect(pages + 4096, 4096, PROT_READ);
    for (int round = 0; round < 4; round++) {
        long flags = below(4096) & 0x8d5;
        SHOW(read_clock(CLOCK_MONOTONIC, &time, flags));
        SHOW(read_clock(CLOCK_BOOTTIME, &time, flags));
        SHOW(read_clock(99, &time, flags));
        SHOW(read_clock(CLOCK_REALTIME, NULL, flags));
        SHOW(read_clock(CLOCK_REALTIME, pages + 4088, flags));
        SHOW(read_clock(CLOCK_MONOTONIC, (void *)-4096, flags));
    }
    // Across the end of a second, and whichever way each read is answered, the clock never goes back.
    read_clock(CLOCK_MONOTONIC, &time, 0);
    struct timespec due = {time.tv_sec, 999900000};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
    long last = 0, wrong = 0;
    for (int round = 0; round < 20000; round++) {
        wrong += read_clock(CLOCK_MONOTONIC, &time, below(4096) & 0x8d5) != 0 || time.tv_nsec >= 1000000000;
        long now = time.tv_sec * 1000000000 + time.tv_nsec;
        wrong += now < last, last = now;
    }
    SHOW(wrong);
    SHOW(time.tv_sec > due.tv_sec || time.tv_nsec > due.tv_nsec);
}
