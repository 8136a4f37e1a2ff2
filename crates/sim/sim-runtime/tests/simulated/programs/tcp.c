// TCP on loopback. Each step waits for its packet, since Linux may deliver one late on a busy machine.
#include "report.h"
#include <netinet/tcp.h>

static struct sockaddr_in address;
static int listener, client, server;
static char bytes[8 << 20];

static int option(int fd, int level, int name) {
    int value = -2;
    return getsockopt(fd, level, name, &value, &(socklen_t){sizeof value}) ? -1 : value;
}

static int tcp_state(int fd) {
    struct tcp_info info;
    return getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}) ? -1 : info.tcpi_state;
}

static int set(int fd, int level, int name, int value) { return setsockopt(fd, level, name, &value, sizeof value); }
static int dial(int fd) { return connect(fd, (struct sockaddr *)&address, sizeof address); }

static void reconnect(const char *title) {
    dprintf(1, "# %s\n", title);
    close(client), close(server);
    dial(client = socket(AF_INET, SOCK_STREAM, 0));
    server = accept(listener, NULL, NULL);
}

static void listening(void) {
    address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    listener = TRY(socket(AF_INET, SOCK_STREAM, 0));
    SHOW(readiness(listener));
    SHOW(accept(listener, NULL, NULL));
    SHOW(read(listener, bytes, 1));
    SHOW(write(listener, bytes, 1));
    SHOW(shutdown(socket(AF_INET, SOCK_STREAM, 0), SHUT_RDWR));
    SHOW(getpeername(listener, (struct sockaddr *)bytes, &(socklen_t){16}));
    SHOW(bind(listener, (struct sockaddr *)&address, 4));
    SHOW(bind(listener, (struct sockaddr *)&address, sizeof address));
    SHOW(bind(listener, (struct sockaddr *)&address, sizeof address));
    SHOW(getsockname(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address}));

    dprintf(1, "# A port that is bound, and not listened on\n");
    client = socket(AF_INET, SOCK_STREAM, 0);
    SHOW(dial(client));
    close(client), client = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    SHOW(dial(client));
    SHOW(await(client, POLLOUT));
    SHOW(readiness(client));
    SHOW(option(client, SOL_SOCKET, SO_ERROR));
    SHOW(option(client, SOL_SOCKET, SO_ERROR));

    dprintf(1, "# Listening\n");
    SHOW(set(listener, SOL_SOCKET, SO_KEEPALIVE, 5));
    SHOW(listen(listener, 8));
    SHOW(option(listener, SOL_SOCKET, SO_ACCEPTCONN));
    SHOW(readiness(listener));
    int rival = socket(AF_INET, SOCK_STREAM, 0);
    SHOW(set(rival, SOL_SOCKET, SO_REUSEADDR, 1));
    SHOW(bind(rival, (struct sockaddr *)&address, sizeof address));
    close(client), client = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    SHOW(dial(client));
    SHOW(await(client, POLLOUT));
    SHOW(dial(client));
    SHOW(dial(client));
    SHOW(await(listener, POLLIN));
    struct sockaddr_in peer, own;
    server = TRY(accept4(listener, (struct sockaddr *)&peer, &(socklen_t){sizeof peer}, SOCK_NONBLOCK | SOCK_CLOEXEC));
    getsockname(client, (struct sockaddr *)&own, &(socklen_t){sizeof own});
    SHOW(memcmp(&peer, &own, sizeof own));
    SHOW(fcntl(server, F_GETFL)), SHOW(fcntl(server, F_GETFD));
    SHOW(option(server, SOL_SOCKET, SO_KEEPALIVE));
    SHOW(read(server, bytes, 1));
    SHOW(listen(server, 1));
}

static void options(void) {
    reconnect("Options");
    SHOW(option(client, SOL_SOCKET, SO_TYPE)), SHOW(option(client, SOL_SOCKET, SO_DOMAIN));
    SHOW(set(client, IPPROTO_TCP, TCP_NODELAY, 7)), SHOW(option(client, IPPROTO_TCP, TCP_NODELAY));
    SHOW(set(client, IPPROTO_TCP, TCP_KEEPIDLE, 0));
    SHOW(set(client, IPPROTO_TCP, TCP_KEEPIDLE, 9)), SHOW(option(client, IPPROTO_TCP, TCP_KEEPIDLE));
    SHOW(set(client, IPPROTO_TCP, TCP_USER_TIMEOUT, 600000)), SHOW(option(client, IPPROTO_TCP, TCP_USER_TIMEOUT));
    SHOW(set(client, SOL_SOCKET, SO_SNDBUF, 20000)), SHOW(option(client, SOL_SOCKET, SO_SNDBUF));
    SHOW(setsockopt(client, SOL_SOCKET, SO_KEEPALIVE, bytes, 1));
    SHOW(set(0, SOL_SOCKET, SO_KEEPALIVE, 1));
    struct timeval timeout = {0, 20000};
    SHOW(setsockopt(client, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout));
    SHOW(read(client, bytes, 1));
    SHOW(setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout));
    while (write(client, bytes, sizeof bytes) > 0) {}
    SHOW(errno = 0, write(client, bytes, sizeof bytes) < (long)sizeof bytes);
}

static void *send_everything(void *unused) {
    for (unsigned index = 0; index < sizeof bytes; index++) bytes[index] = index % 251;
    return (void *)write(client, bytes, sizeof bytes);
}

static void transfers(void) {
    reconnect("Messages");
    char text[16] = "";
    struct iovec out[] = {{"one ", 4}, {"two", 3}}, in[] = {{text, 2}, {text + 2, 9}};
    SHOW(sendmsg(client, &(struct msghdr){.msg_iov = out, .msg_iovlen = 2}, MSG_NOSIGNAL));
    SHOW(recv(server, text, 3, MSG_PEEK));
    int unread;
    SHOW(ioctl(server, FIONREAD, &unread)), SHOW(unread);
    struct msghdr message = {text + 12, 4, in, 2};
    SHOW(recvmsg(server, &message, 0)), SHOW(message.msg_namelen), SHOW(message.msg_flags), SHOW(digest(text, 7));
    SHOW(recv(server, text, 1, MSG_DONTWAIT));
    SHOW(syscall(SYS_write, client, 8, 1));

    reconnect("More than the buffers hold");
    pthread_t thread;
    void *sent, *copy = malloc(sizeof bytes);
    pthread_create(&thread, NULL, send_everything, NULL);
    SHOW(recv(server, copy, sizeof bytes, MSG_WAITALL));
    pthread_join(thread, &sent);
    SHOW(sent), SHOW(memcmp(copy, bytes, sizeof bytes));

    reconnect("Edge-triggered events");
    int epoll = epoll_create(1);
    struct epoll_event event = {EPOLLIN | EPOLLET};
    epoll_ctl(epoll, EPOLL_CTL_ADD, server, &event);
    for (int round = 0; round < 2; round++) {
        write(client, "x", 1);
        SHOW(epoll_wait(epoll, &event, 1, -1)), SHOW(event.events);
        SHOW(epoll_wait(epoll, &event, 1, 0));
    }
}

static void endings(void) {
    reconnect("Half closing");
    SHOW(write(client, "last", 4));
    SHOW(shutdown(client, SHUT_WR));
    SHOW(write(client, "x", 1));
    SHOW(await(server, POLLRDHUP)), SHOW(readiness(server));
    SHOW(read(server, bytes, 9)), SHOW(read(server, bytes, 9));
    SHOW(write(server, "reply", 5)), SHOW(read(client, bytes, 9));
    SHOW(shutdown(server, SHUT_WR));
    SHOW(read(client, bytes, 9)), SHOW(readiness(client));

    reconnect("Writing to a peer that has closed");
    close(server), server = -1;
    SHOW(read(client, bytes, 1));
    SHOW(write(client, "x", 1));
    SHOW(await(client, 0)), SHOW(readiness(client));
    SHOW(read(client, bytes, 1));
    SHOW(write(client, "x", 1));
    SHOW(IN_CHILD(signal(SIGPIPE, SIG_DFL), write(client, "x", 1)));
    SHOW(IN_CHILD(signal(SIGPIPE, SIG_DFL), send(client, "x", 1, MSG_NOSIGNAL)));

    reconnect("Closing with unread data");
    write(client, "unread", 6), write(server, "early", 5);
    await(server, POLLIN), await(client, POLLIN), close(server), server = -1;
    SHOW(await(client, 0)), SHOW(readiness(client));
    SHOW(read(client, bytes, 9)), SHOW(read(client, bytes, 9)), SHOW(read(client, bytes, 9));
    SHOW(write(client, "x", 1));
    SHOW(getpeername(client, (struct sockaddr *)bytes, &(socklen_t){16}));
    SHOW(shutdown(client, SHUT_RDWR));

    reconnect("Closing with a linger of 0");
    SHOW(setsockopt(server, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)));
    close(server), server = -1;
    SHOW(await(client, 0)), SHOW(write(client, "x", 1)), SHOW(write(client, "x", 1));

    dprintf(1, "# Closing a listener that has a connection waiting\n");
    close(client), dial(client = socket(AF_INET, SOCK_STREAM, 0));
    await(listener, POLLIN), close(listener);
    SHOW(read(client, bytes, 1));
}

static void states(void) {
    reconnect("TCP_INFO");
    SHOW(tcp_state(socket(AF_INET, SOCK_DGRAM, 0))), SHOW(tcp_state(socket(AF_INET, SOCK_STREAM, 0)));
    SHOW(tcp_state(listener)), SHOW(tcp_state(client)), SHOW(tcp_state(server));
    shutdown(client, SHUT_WR), await(server, POLLRDHUP), SHOW(tcp_state(server));
    while (tcp_state(client) == TCP_FIN_WAIT1) usleep(1000);
    SHOW(tcp_state(client)), shutdown(server, SHUT_WR);
    while (tcp_state(server) == TCP_LAST_ACK) usleep(1000);
    SHOW(tcp_state(server));
}

int main(void) {
    signal(SIGPIPE, SIG_IGN);
    listening(), options(), transfers(), states(), endings();
}
