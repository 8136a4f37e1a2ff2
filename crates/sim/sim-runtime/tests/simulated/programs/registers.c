// Threads fill their vector and x87 registers, make a call and take a signal, and check that nothing has changed.
// It uses AVX-512 if the real processor has that, as a program that was compiled for it would.
#include "report.h"
#include <fenv.h>

#define EACH(count, line) ".set n, 0\n.rept " #count "\n.altmacro\n" line " %%n\n.set n, n + 1\n.endr\n"
asm(".macro load_ymm n\nvmovdqu 64*\\n(%rdi), %ymm\\n\n.endm\n.macro store_ymm n\nvmovdqu %ymm\\n, 64*\\n(%rsi)\n.endm\n"
    ".macro load_zmm n\nvmovdqu64 64*\\n(%rdi), %zmm\\n\n.endm\n.macro store_zmm n\nvmovdqu64 %zmm\\n, 64*\\n(%rsi)\n.endm\n");
// tgkill(pid, tid, SIGUSR1) and then sched_yield, with the carry flag set.
#define CALLS "mov %%rdi, %%r8; mov %%rsi, %%r9; mov %k[pid], %%edi; mov %k[tid], %%esi; mov $10, %%edx; stc\n" \
              "mov $234, %%eax; syscall; mov $24, %%eax; syscall; setc %[carry]; mov %%r8, %%rdi; mov %%r9, %%rsi\n"
#define OPERANDS : [carry] "=&r"(carry), "+t"(number) : "D"(before), "S"(after), [pid] "r"(pid), [tid] "r"(tid) : "rax", "rcx", "rdx", "r8", "r9", "r11", "memory"

static int has_avx512;

static void clobber(int signal) {
    if (fegetround() != FE_TONEAREST) abort();
    asm volatile("vzeroall; fninit");
    if (has_avx512) asm volatile("vpternlogd $255, %zmm31, %zmm31, %zmm31");
}

static void *check(void *argument) {
    long index = (long)argument;
    int pid = getpid(), tid = gettid(), rounding = index % 2 ? FE_UPWARD : FE_DOWNWARD;
    for (int round = 0; round < 50; round++) {
        unsigned char before[32 * 64], after[sizeof before], carry;
        long double number = index + round;
        for (unsigned at = 0; at < sizeof before; at++) before[at] = at * 7 + index * 31 + round;
        memset(after, 0, sizeof after);
        fesetround(rounding);
        if (has_avx512) asm volatile(EACH(32, "load_zmm") CALLS EACH(32, "store_zmm") OPERANDS);
        else asm volatile(EACH(16, "load_ymm") CALLS EACH(16, "store_ymm") OPERANDS);
        for (int at = 0; at < (has_avx512 ? 32 : 16); at++)
            if (memcmp(before + 64 * at, after + 64 * at, has_avx512 ? 64 : 32)) abort();
        if (!carry || number != index + round || fegetround() != rounding) abort();
    }
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[4];
    has_avx512 = !strcmp(arguments[1], "true");
    signal(SIGUSR1, clobber);
    for (long index = 0; index < 4; index++) pthread_create(&threads[index], NULL, check, (void *)index);
    for (int index = 0; index < 4; index++) pthread_join(threads[index], NULL);
}
