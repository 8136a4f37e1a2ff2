// Prints all that a program could learn of the real machine. On Linux, much of it differs in every run.
#include "report.h"
#include <cpuid.h>
#include <sched.h>
#include <sys/auxv.h>
#include <sys/random.h>
#include <x86intrin.h>

// These bytes are those of `cpuid` and `rdtsc`, and are data although they are in the text.
asm(".text\n.globl table\ntable: .byte 0x0f, 0xa2, 0x0f, 0x31, 6, 6, 6, 6\n");
extern const unsigned char table[8];

static long run_generated(const char *code, int length) {
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(page, code, length), mprotect(page, 4096, PROT_READ | PROT_EXEC);
    return ((long (*)(void))page)();
}

int main(int count, char **arguments) {
    // push %rbx; mov $1, %eax; cpuid; pop %rbx; ret. Then rdtsc; ret.
    if (count > 1) return SHOW(run_generated("\x53\xb8\1\0\0\0\x0f\xa2\x5b\xc3", 10)), SHOW(run_generated("\x0f\x31\xc3", 3)), 0;

    unsigned a, b, c, d, core;
    unsigned long random, seed, id = 9;
    char has_random;
    __cpuid(1, a, b, c, d);
    printf("model %x, core %d, rdrand %d\n", a, b >> 24, !!(c & bit_RDRND));
    __cpuid_count(7, 0, a, b, c, d);
    printf("avx2 %d, avx512 %d\n", !!(b & bit_AVX2), !!(b & bit_AVX512F));
    asm volatile("xgetbv" : "=a"(a), "=d"(d) : "c"(0));
    asm volatile("rdpid %0" : "+r"(id));
    asm volatile("rdrand %0; setc %1" : "=r"(random), "=r"(has_random));
    asm volatile("rdseed %0" : "=r"(seed));
    unsigned long ticks = __rdtsc(), later_ticks = __rdtscp(&core);
    printf("xcr0 %x, rdpid %lu, rdtscp %u, getcpu %d, carry %d, ticks %lu\n", a, id, core, sched_getcpu(), has_random, later_ticks - ticks);
    printf("table %x %x, vdso %lu\n", table[0], table[2], getauxval(AT_SYSINFO_EHDR));

    printf("rdrand %lx\nrdseed %lx\nrdtsc %lu\n", random, seed, ticks);
    getrandom(&random, sizeof random, 0);
    printf("getrandom %lx\nAT_RANDOM %lx\n", random, *(long *)getauxval(AT_RANDOM));
    printf("monotonic %ld\n", nanoseconds(CLOCK_MONOTONIC));
    struct stat status;
    stat("/bin/sh", &status);
    printf("%p %p %p %p, pid %d, inode %lu, time %ld\n", main, printf, &a, malloc(1), getpid(), status.st_ino, status.st_mtime);
}
