// UDP on loopback, and the C library's use of it to order addresses.
#include "report.h"
#include <netdb.h>

static char bytes[1 << 17];

static int bound(struct sockaddr_in *address) {
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    *address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    bind(fd, (struct sockaddr *)address, sizeof *address);
    getsockname(fd, (struct sockaddr *)address, &(socklen_t){sizeof *address});
    return fd;
}

int main(void) {
    struct sockaddr_in address, other, sender, own;
    socklen_t size = sizeof sender;
    int server = bound(&address), client = TRY(socket(AF_INET, SOCK_DGRAM, 0)), number;
    struct sockaddr *to = (struct sockaddr *)&address;
    SHOW(getsockopt(client, SOL_SOCKET, SO_TYPE, &number, &(socklen_t){4})), SHOW(number);
    SHOW(bind(socket(AF_INET, SOCK_DGRAM, 0), to, size));
    SHOW(listen(server, 1)), SHOW(accept(server, NULL, NULL)), SHOW(readiness(server));
    SHOW(write(client, "x", 1)), SHOW(getpeername(client, (struct sockaddr *)&own, &size));
    SHOW(recv(server, bytes, 9, MSG_DONTWAIT)), SHOW(sendto(client, bytes, 65508, 0, to, size));

    dprintf(1, "# Datagrams keep their bounds\n");
    SHOW(sendto(client, "first", 5, 0, to, size)), SHOW(await(server, POLLIN));
    SHOW(ioctl(server, FIONREAD, &number)), SHOW(number);
    SHOW(recv(server, bytes, 2, MSG_PEEK | MSG_TRUNC));
    SHOW(recvfrom(server, bytes, 3, 0, (struct sockaddr *)&sender, &size)), SHOW(digest(bytes, 3)), SHOW(size);
    getsockname(client, (struct sockaddr *)&own, &size);
    SHOW(own.sin_port == sender.sin_port), SHOW(own.sin_addr.s_addr), SHOW(sender.sin_addr.s_addr);
    SHOW(sendto(client, "", 0, 0, to, size)), SHOW(read(server, bytes, 9));
    struct iovec piece = {"second", 6}, room = {bytes, 4};
    struct msghdr message = {&other, sizeof other, &room, 1};
    SHOW(sendmsg(server, &(struct msghdr){&sender, size, &piece, 1}, 0));
    SHOW(recvmsg(client, &message, 0)), SHOW(message.msg_flags), SHOW(other.sin_port == address.sin_port);

    dprintf(1, "# A connected socket hears only its peer, and learns of a closed port\n");
    SHOW(connect(client, to, size)), getsockname(client, (struct sockaddr *)&own, &size), SHOW(own.sin_addr.s_addr);
    SHOW(sendto(bound(&other), "stranger", 8, 0, (struct sockaddr *)&own, size));
    SHOW(sendto(server, "peer", 4, 0, (struct sockaddr *)&own, size)), SHOW(read(client, bytes, 99));
    close(server);
    SHOW(write(client, "x", 1)), SHOW(await(client, 0)), SHOW(read(client, bytes, 9)), SHOW(readiness(client));
    SHOW(shutdown(client, SHUT_RDWR)), SHOW(readiness(client)), SHOW(read(client, bytes, 9)), SHOW(write(client, "x", 1));
    SHOW(connect(client, &(struct sockaddr){AF_UNSPEC}, size)), SHOW(getpeername(client, (struct sockaddr *)&own, &size));

    struct addrinfo *found;
    SHOW(getaddrinfo(NULL, "80", &(struct addrinfo){.ai_flags = AI_PASSIVE, .ai_socktype = SOCK_STREAM}, &found));
}
