// Unix sockets that have a name, and memfd_create.
#include "report.h"
#include <stddef.h>
#include <sys/un.h>

static struct sockaddr_un name;
static socklen_t length;

static struct sockaddr *at(const char *path) {
    name = (struct sockaddr_un){AF_UNIX};
    strcpy(name.sun_path, path), length = sizeof name;
    return (struct sockaddr *)&name;
}

static int stream(int flags) { return socket(AF_UNIX, SOCK_STREAM | flags, 0); }

static void show_name(int (*get)(int, struct sockaddr *, socklen_t *), int fd) {
    struct sockaddr_un found = {0};
    socklen_t size = sizeof found;
    if (SHOW(get(fd, (struct sockaddr *)&found, &size)) == 0) dprintf(1, "%u bytes: '%s'\n", size, found.sun_path);
}

static int peer_process(int fd) {
    struct ucred credentials;
    getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &credentials, &(socklen_t){sizeof credentials});
    return credentials.uid == getuid() ? credentials.pid : 0;
}

static void paths(void) {
    int listener = stream(0), client = stream(0), other = stream(0);
    char byte;
    struct stat status;
    SHOW(connect(client, at("s"), sizeof name)), SHOW(listen(listener, 1)), SHOW(write(client, "x", 1));
    SHOW(bind(listener, at("none/s"), sizeof name)), SHOW(bind(listener, at("s"), sizeof name + 1));
    SHOW(bind(listener, at("s"), sizeof name)), SHOW(bind(other, at("s"), sizeof name));
    stat("s", &status), SHOW(S_ISSOCK(status.st_mode)), SHOW(open("s", O_RDONLY)), SHOW(chmod("s", 0700));
    SHOW(connect(client, at("s"), sizeof name)), SHOW(connect(client, at("."), sizeof name)), SHOW(accept(listener, 0, 0));
    SHOW(listen(listener, 1)), SHOW(readiness(listener));
    SHOW(connect(socket(AF_UNIX, SOCK_DGRAM, 0), at("s"), sizeof name));
    show_name((void *)getsockname, listener), show_name((void *)getpeername, listener), show_name((void *)getsockname, client);

    SHOW(connect(client, at("s"), sizeof name)), SHOW(readiness(listener)), SHOW(readiness(client));
    SHOW(connect(client, at("s"), sizeof name)), SHOW(write(client, "x", 1));
    socklen_t size = sizeof name;
    int server = TRY(accept4(listener, (struct sockaddr *)&name, &size, SOCK_NONBLOCK));
    SHOW(size), SHOW(read(server, &byte, 1)), SHOW(read(server, &byte, 1)), SHOW(peer_process(server) == getpid());
    show_name((void *)getsockname, server), show_name((void *)getpeername, server), show_name((void *)getpeername, client);
    close(server), SHOW(read(client, &byte, 1));

    // The socket follows its inode, and not its name.
    rename("s", "t"), symlink("t", "link");
    SHOW(connect(other, at("s"), sizeof name)), SHOW(connect(other, at("link"), sizeof name));
    close(listener), SHOW(read(other, &byte, 1)), SHOW(read(other, &byte, 1));
    SHOW(connect(stream(0), at("t"), sizeof name)), SHOW(unlink("t")), SHOW(bind(stream(0), at("t"), sizeof name));
}

static void backlog(void) {
    int listener = stream(0);
    bind(listener, at("full"), sizeof name), listen(listener, 1);
    for (int count = 0; count < 3; count++) SHOW(connect(stream(SOCK_NONBLOCK), at("full"), sizeof name));
    for (int closes = 0; closes < 2; closes++) {
        pid_t child = fork();
        if (!child) close(listener), _exit(connect(stream(0), at("full"), sizeof name) ? errno : 0);
        usleep(20000), closes ? close(listener) : accept(listener, 0, 0);
        SHOW(status_of(child));
    }
}

static void abstract_names(void) {
    int listener = stream(0);
    // Other copies of this program may be running.
    at(""), length = offsetof(struct sockaddr_un, sun_path) + 1 + sprintf(name.sun_path + 1, "%019ld%09d", nanoseconds(CLOCK_REALTIME), getpid());
    struct sockaddr *address = (struct sockaddr *)&name;
    SHOW(connect(stream(0), address, length)), SHOW(bind(listener, address, length)), SHOW(bind(stream(0), address, length));
    listen(listener, 5), show_name((void *)getsockname, listener);
    pid_t child = fork();
    if (!child) {
        int client = stream(0);
        _exit(connect(client, address, length) || peer_process(client) != getppid());
    }
    SHOW(peer_process(accept(listener, 0, 0)) == child), SHOW(status_of(child));
    close(listener), SHOW(bind(stream(0), address, length));
}

static void memory_files(void) {
    char long_name[251] = {0}, text[3] = {0};
    struct stat status;
    SHOW(memfd_create(memset(long_name, 'a', 250), 0)), SHOW(memfd_create("a", 1 << 20));
    int first = TRY(memfd_create("a", MFD_CLOEXEC)), second = TRY(memfd_create("a", 0));
    SHOW(fcntl(first, F_GETFD)), SHOW(fcntl(second, F_GETFD)), SHOW(write(first, "ab", 2)), SHOW(read(second, text, 2));
    char *shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, first, 0);
    SHOW(IN_CHILD(shared[1] = 'c')), SHOW(shared[1]), SHOW(pread(first, text, 2, 0)), SHOW(text[1]);
    fstat(first, &status), SHOW(status.st_nlink), SHOW(S_ISREG(status.st_mode)), SHOW(status.st_size);
}

int main(void) {
    signal(SIGPIPE, SIG_IGN);
    paths(), backlog(), abstract_names(), memory_files();
}
