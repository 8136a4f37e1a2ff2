// A client of registers, with a thread for each worker: client resp|grpc WORKERS
//
// Each line of input is "WORKER NODE VALUE", which writes the value to the worker's key through that node, or reads the
// key if the value is 0. The reply is "WORKER VALUE", or "WORKER error".
#include <netdb.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { MAX_NODES = 16, FAILED = -1 };
enum { DATA = 0, HEADERS = 1, RESET = 3, SETTINGS = 4, PING = 6, WINDOW_UPDATE = 8 };
enum { END_STREAM = 1, ACK = 1, END_HEADERS = 4 };

struct connection { int fd, next_stream; FILE *input; };
struct worker { int number, node; long value; sem_t request; struct connection connections[MAX_NODES]; };
static int is_grpc;

static int add_frame(char *to, int type, int flags, int stream, const void *payload, int length) {
    char header[] = {length >> 16, length >> 8, length, type, flags, stream >> 24, stream >> 16, stream >> 8, stream};
    memcpy(mempcpy(to, header, 9), payload, length);
    return 9 + length;
}

static int send_all(struct connection *connection, const void *bytes, int length) {
    return write(connection->fd, bytes, length) == length;
}

static int open_connection(struct connection *connection, int node) {
    char name[16], greeting[64] = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    struct addrinfo *found, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    struct timeval timeout = {1, 0};
    sprintf(name, "n%d", node);
    if (getaddrinfo(name, is_grpc ? "2379" : "6379", &hints, &found)) abort();
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    *connection = (struct connection){fd, 1, fdopen(fd, "r")};
    setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    int is_open = !connect(fd, found->ai_addr, found->ai_addrlen);
    freeaddrinfo(found);
    int length = 24 + add_frame(greeting + 24, SETTINGS, 0, 0, "", 0);
    length += add_frame(greeting + length, WINDOW_UPDATE, 0, 0, "\x7f\0\0\0", 4);
    return is_open && (!is_grpc || send_all(connection, greeting, length));
}

static long ask_by_resp(struct connection *connection, const char *key, const char *value) {
    char line[256];
    int length = sprintf(line, "*%d\r\n$3\r\n%s\r\n$%zu\r\n%s\r\n", *value ? 3 : 2, *value ? "SET" : "GET", strlen(key), key);
    if (*value) length += sprintf(line + length, "$%zu\r\n%s\r\n", strlen(value), value);
    if (!send_all(connection, line, length) || !fgets(line, sizeof line, connection->input)) return FAILED;
    if (!strchr(line, '\n') || line[0] == '-') return FAILED;
    if (line[0] == '+' || line[1] == '-') return 0;
    return fgets(line, sizeof line, connection->input) && strchr(line, '\n') ? atol(line + 1) : FAILED;
}

// etcd's Put and Range, over just enough of HTTP/2.
static long ask_by_grpc(struct connection *connection, const char *key, const char *value) {
    char headers[128], message[64] = "", bytes[1 << 14];
    const char *path = *value ? "/etcdserverpb.KV/Put" : "/etcdserverpb.KV/Range";
    int stream = connection->next_stream;
    connection->next_stream += 2;
    int length = sprintf(headers, "\x83\x86\x04%c%s\x01\x01n\x0f\x10\x10%s", (int)strlen(path), path, "application/grpc");
    length = add_frame(bytes, HEADERS, END_HEADERS, stream, headers, length);
    message[4] = sprintf(message + 5, "\x0a%c%s", (int)strlen(key), key);
    if (*value) message[4] += sprintf(message + 5 + message[4], "\x12%c%s", (int)strlen(value), value);
    length += add_frame(bytes + length, DATA, END_STREAM, stream, message, 5 + message[4]);
    if (!send_all(connection, bytes, length)) return FAILED;
    for (long result = FAILED;;) {
        unsigned char header[9];
        if (!fread(header, 9, 1, connection->input)) return FAILED;
        int length = header[1] << 8 | header[2], type = header[3], flags = header[4];
        if (type == RESET || (length && !fread(bytes, length, 1, connection->input))) return FAILED;
        if ((type == SETTINGS || type == PING) && !(flags & ACK))
            send_all(connection, message, add_frame(message, type, ACK, 0, bytes, type == PING ? length : 0));
        if (type == DATA) {
            // A value is the 9 bytes of field 5.
            char *found = memmem(bytes, length, "\x2a\x09v", 3);
            result = found ? atol(found + 3) : 0;
        }
        if (type == HEADERS && flags & END_STREAM) return result;
    }
}

static void *work(void *argument) {
    for (struct worker *worker = argument;;) {
        char key[16], value[32] = "", reply[48];
        sem_wait(&worker->request);
        sprintf(key, "key%d", worker->number);
        if (worker->value) sprintf(value, "v%08ld", worker->value);
        struct connection *connection = &worker->connections[worker->node];
        long result = FAILED;
        if (connection->input || open_connection(connection, worker->node))
            result = (is_grpc ? ask_by_grpc : ask_by_resp)(connection, key, value);
        if (result == FAILED) fclose(connection->input), connection->input = NULL;
        int length = sprintf(reply, result == FAILED ? "%d error\n" : "%d %ld\n", worker->number, result);
        if (write(1, reply, length) != length) abort();
    }
    return NULL;
}

int main(int count, char **arguments) {
    is_grpc = !strcmp(arguments[1], "grpc");
    struct worker *workers = calloc(atoi(arguments[2]), sizeof *workers);
    signal(SIGPIPE, SIG_IGN);
    for (int number = 0; number < atoi(arguments[2]); number++) {
        workers[number].number = number;
        sem_init(&workers[number].request, 0, 0);
        pthread_create(&(pthread_t){0}, NULL, work, &workers[number]);
    }
    long value;
    for (int number, node; scanf("%d %d %ld", &number, &node, &value) == 3; sem_post(&workers[number].request))
        workers[number].node = node, workers[number].value = value;
}
