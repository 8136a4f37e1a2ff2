// Seeded random sequences of calls on the pages of one region: random_memory FIRST_SEED SEEDS
#include "report.h"

enum { PAGE = 4096, PAGES = 24, STEPS = 200 };
static int probe[2];

// Prints each page's first byte, and whether it can be written. A call reports a bad address where an access would fault.
static void describe(char *region) {
    for (char *page = region, byte; page < region + PAGES * PAGE; page += PAGE) {
        if (write(probe[1], page, 1) < 0) {
            dprintf(1, " -");
            continue;
        }
        int is_writable = read(probe[0], page, 1) == 1;
        if (!is_writable) read(probe[0], &byte, 1);
        dprintf(1, " %d%s", *page, is_writable ? "w" : "");
        if (is_writable && !below(4)) *page = below(100);
    }
    dprintf(1, "\n");
}

int main(int count, char **arguments) {
    pipe(probe);
    // Nothing else is mapped so far from the program and its libraries.
    char *region = (char *)0x100000000000;
    for (long seed = atol(arguments[1]), end = seed + atol(arguments[2]); seed < end; seed++) {
        dprintf(1, "seed %ld\n", seed);
        random_state = seed;
        munmap(region, PAGES * PAGE);
        for (int index = 0; index < STEPS; index++) {
            long first = below(PAGES - 6), length = 1 + below(6 * PAGE);
            char *start = region + first * PAGE + !below(30);
            int protection = PICK(PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE, PROT_READ | PROT_WRITE);
            int flags = MAP_ANONYMOUS | PICK(MAP_PRIVATE, MAP_PRIVATE, MAP_SHARED);
            dprintf(1, "page %ld, length %ld, protection %d, flags %x: ", first, length, protection, flags);
            switch (below(8)) {
            case 0 ... 1: TRY(mmap(start, length, protection, flags | MAP_FIXED, -1, 0)); break;
            case 2: TRY(mmap(start, length, protection, flags | MAP_FIXED_NOREPLACE, -1, 0)); break;
            case 3: SHOW(munmap(start, length)); break;
            // A call that meets a hole has already changed a part of its range, which programs can't rely on.
            case 4 ... 5: if (!SHOW(msync(start, length, MS_ASYNC))) SHOW(mprotect(start, length, protection)); break;
            case 6: if (!SHOW(msync(start, length, MS_ASYNC))) SHOW(madvise(start, length, MADV_DONTNEED)); break;
            case 7: SHOW(IN_CHILD(describe(region))); break;
            }
            describe(region);
        }
    }
}
