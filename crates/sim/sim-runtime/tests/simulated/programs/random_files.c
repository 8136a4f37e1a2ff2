// Seeded random sequences of calls on a few names and descriptors: random_files FIRST_SEED SEEDS
#include "report.h"

enum { SLOTS = 4, STEPS = 300 };
static int fds[SLOTS];
static char bytes[3 * 4096];

static const char *any_path(void) {
    static const char *paths[] = {"a", "b", "c", "d", "d", "e", "d/a", "d/b", "d/e", "e/a", "d/e/a", "d/../b", "./a", "a/", "d/", "d/."};
    return paths[below(sizeof paths / sizeof *paths)];
}

static int is_plain(const char *path) { return !strchr("/.", path[strlen(path) - 1]); }

static void describe(long result, struct stat *status) {
    int is_directory = S_ISDIR(status->st_mode);
    // File systems count a directory's size and links in their own ways.
    if (!result) dprintf(1, "mode %o, size %ld, links %ld\n", status->st_mode & ~S_ISGID, is_directory ? 0 : status->st_size, is_directory ? 0 : status->st_nlink);
}

static void list(const char *path) {
    struct dirent **entries;
    for (int count = SHOW(scandir(path, &entries, NULL, alphasort)), index = 0; index < count; index++)
        dprintf(1, " %s\n", entries[index]->d_name);
}

static void step(void) {
    const char *path = any_path(), *other = any_path();
    int *slot = &fds[below(SLOTS)], fd = *slot;
    long offset = PICK(0, 1, 100, 4095, 4096, 9000), length = PICK(0, 1, 7, 4096, 5000), count;
    struct stat status;
    struct iovec pieces[] = {{bytes, length / 2}, {bytes + length / 2, 0}, {bytes + length / 2, length - length / 2}};
    int is_file = !fstat(fd, &status) && S_ISREG(status.st_mode);
    for (unsigned index = 0, start = below(256); index < sizeof bytes; index++) bytes[index] = start + index / 3;
    dprintf(1, "%s, %s, slot %ld, %ld, %ld: ", path, other, slot - fds, offset, length);
    // Versions of Linux differ in which error comes first for a path that ends with a slash or a dot.
    hides_errors = !is_plain(path) || !is_plain(other);
    switch (below(30)) {
    case 0 ... 3: {
        int flags = PICK(O_RDONLY, O_WRONLY, O_RDWR, O_RDWR);
        flags |= PICK(0, O_CREAT, O_CREAT, O_CREAT | O_EXCL);
        flags |= PICK(0, 0, 0, O_APPEND, O_NOFOLLOW, O_DSYNC, flags & O_ACCMODE ? O_TRUNC : 0, flags & O_CREAT ? 0 : O_DIRECTORY);
        dprintf(1, "flags %o: ", flags);
        int opened = TRY(open(path, flags, 0766));
        if (opened >= 0) close(fd), *slot = opened;
        break;
    }
    case 4: SHOW(close(fd)), *slot = -1; break;
    case 5: SHOW(write(fd, bytes, length)); break;
    case 6: SHOW(pwrite(fd, bytes, length, offset)); break;
    case 7: SHOW(writev(fd, pieces, 3)); break;
    case 8: if (length) count = SHOW(read(fd, bytes, length)), SHOW(digest(bytes, count)); break;
    case 9: if (length) count = SHOW(preadv(fd, pieces, 3, offset)), SHOW(digest(bytes, count)); break;
    case 10: if (is_file) SHOW(lseek(fd, offset - 100, PICK(SEEK_SET, SEEK_CUR, SEEK_END))); break;
    case 11: SHOW(ftruncate(fd, offset)); break;
    case 12: SHOW(truncate(path, offset)); break;
    case 13: SHOW(fsync(fd)), SHOW(fdatasync(fd)); break;
    case 14: SHOW(mkdir(path, 0777)); break;
    case 15: SHOW(rmdir(path)); break;
    case 16: SHOW(unlink(path)); break;
    case 17 ... 18: SHOW(rename(path, other)); break;
    case 19: SHOW(link(path, other)); break;
    // No link leads out of the working directory.
    case 20: if (!strstr(other, "..") && is_plain(other) && !below(2)) SHOW(symlink(other, path)); break;
    case 21: count = SHOW(readlink(path, bytes, 4)), SHOW(digest(bytes, count)); break;
    case 22: describe(SHOW(stat(path, &status)), &status); break;
    case 23: describe(SHOW(lstat(path, &status)), &status); break;
    case 24: describe(SHOW(fstat(fd, &status)), &status); break;
    case 25: list(path); break;
    case 26: SHOW(flock(fd, PICK(LOCK_SH, LOCK_EX, LOCK_UN) | LOCK_NB)); break;
    case 27: {
        struct flock lock = {PICK(F_RDLCK, F_WRLCK, F_UNLCK), SEEK_SET, offset, length};
        if (is_file) SHOW(fcntl(fd, F_OFD_SETLK, &lock));
        break;
    }
    case 28: {
        if (!is_file || status.st_size == 0) break;
        char *map = (char *)TRY(mmap(NULL, status.st_size, PROT_READ | PROT_WRITE, PICK(MAP_SHARED, MAP_SHARED, MAP_PRIVATE), fd, 0));
        if (map == MAP_FAILED) break;
        map[offset % status.st_size] = length;
        count = SHOW(pread(fd, bytes, sizeof bytes, 0)), SHOW(digest(bytes, count));
        SHOW(digest(map, status.st_size));
        SHOW(munmap(map, status.st_size));
        break;
    }
    case 29: if (is_file) SHOW(fallocate(fd, PICK(0, FALLOC_FL_KEEP_SIZE, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE), offset, length + 1)); break;
    }
    dprintf(1, "\n");
}

int main(int count, char **arguments) {
    umask(022);
    for (long seed = atol(arguments[1]), end = seed + atol(arguments[2]); seed < end; seed++) {
        char folder[32];
        sprintf(folder, "seed%ld", seed);
        if (mkdir(folder, 0777) || chdir(folder)) abort();
        dprintf(1, "%s\n", folder);
        random_state = seed;
        memset(fds, -1, sizeof fds);
        for (int index = 0; index < STEPS; index++) step();
        for (int slot = 0; slot < SLOTS; slot++) close(fds[slot]);
        chdir("..");
    }
}
