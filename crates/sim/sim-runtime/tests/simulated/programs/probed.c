// Functions whose first instruction the simulator itself replaces, each called 10 times by each of two threads and a child.

#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define FUNCTION(name, code) \
    long name(long *);       \
    __asm__(".text\n.type " #name ", @function\n" #name ": .cfi_startproc\n" code "\nret\n.cfi_endproc\n.size " #name ", .-" #name)

FUNCTION(begins_with_atomic, "lock incq (%rdi)");
FUNCTION(begins_with_call, "mov $39, %eax\nsyscall");
FUNCTION(begins_with_rdtsc, "rdtsc");
FUNCTION(in_busy_wait, "mov (%rdi), %rax");

__attribute__((noinline)) long plain(long round) {
    return usleep(round * 20);
}

static long count, flag;

static void *call_each(void *unused) {
    for (long round = 0; round < 10; round++) {
        begins_with_atomic(&count), begins_with_call(NULL), begins_with_rdtsc(NULL), plain(round);
    }
    return NULL;
}

static void *raise_flag(void *unused) {
    usleep(100);
    flag = 1;
    return NULL;
}

static void *wait_for_ever(void *unused) {
    for (;;) pause();
    return NULL;
}

static void store_and_send(void) {
    int file = open("mapped", O_RDWR | O_CREAT, 0600), socket_fd = socket(AF_INET, SOCK_DGRAM, 0);
    ftruncate(file, 4);
    memcpy(mmap(NULL, 4, PROT_WRITE, MAP_SHARED, file, 0), "kept", 4);
    struct sockaddr_in nobody = {AF_INET, htons(9), {htonl(0xc6120002)}};
    sendto(socket_fd, "hello", 5, 0, (struct sockaddr *)&nobody, sizeof nobody);
    usleep(1000);
    puts("stored"), fflush(stdout);
    fsync(file);
}

int main(int argc, char **argv) {
    pthread_t thread;
    if (argc > 1 && !strcmp(argv[1], "store")) return store_and_send(), 0;
    if (argc > 1) return pthread_create(&thread, NULL, wait_for_ever, NULL), usleep(500000), call_each(NULL), 0;
    if (!fork()) return call_each(NULL), 0;
    pthread_create(&thread, NULL, call_each, NULL), call_each(NULL), pthread_join(thread, NULL);
    pthread_create(&thread, NULL, raise_flag, NULL);
    while (!in_busy_wait(&flag)) {}
    wait(NULL);
    printf("%ld", count);
}
