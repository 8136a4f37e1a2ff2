// A key-value store of one node with one rare race, for docs/guides/debugging.md.
//
// It syncs each write to a log before it answers. A checkpoint saves the table, so that a restart replays only the log's end.
// It speaks just enough of the reference store's protocol for that adapter.

#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { KEYS = 64, WORD = 64, PORT = 6379, CHECKPOINT_MICROS = 75000 };

struct entry { char key[WORD], value[WORD]; };
struct table { struct entry entries[KEYS]; };
// The table, and how many of the log's writes it has. A checkpoint's file holds one.
struct state { struct table table; long writes; };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static struct state live;
static int log_file;

static void require(int holds, const char *what) {
    if (!holds) { perror(what); abort(); }
}

static struct entry *slot_of(const char *key) {
    struct entry *slot = live.table.entries;
    while (slot->key[0] && strcmp(slot->key, key)) require(++slot < live.table.entries + KEYS, "too many keys");
    return slot;
}

static void put(const struct entry *entry) {
    pthread_mutex_lock(&lock);
    require(pwrite(log_file, entry, sizeof *entry, live.writes * sizeof *entry) == sizeof *entry, "write");
    require(fdatasync(log_file) == 0, "sync");
    *slot_of(entry->key) = *entry;
    live.writes++;
    pthread_mutex_unlock(&lock);
}

static struct entry get(const char *key) {
    pthread_mutex_lock(&lock);
    struct entry entry = *slot_of(key);
    pthread_mutex_unlock(&lock);
    return entry;
}

static struct state copy_state(void) {
    pthread_mutex_lock(&lock);
    struct state copy = live;
    pthread_mutex_unlock(&lock);
    return copy;
}

static void save(int file, const void *bytes, long size) {
    require(write(file, bytes, size) == size && fsync(file) == 0, "checkpoint");
}

static void checkpoint(void) {
    int file = open("checkpoint.new", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    struct state copy = copy_state();
    save(file, &copy.table, sizeof copy.table);
    long writes = copy_state().writes;
    save(file, &writes, sizeof writes);
    require(close(file) == 0 && rename("checkpoint.new", "checkpoint") == 0, "rename");
    fprintf(stderr, "saved a checkpoint of %ld writes\n", writes);
}

static void *keep_checkpointing(void *unused) {
    while (usleep(CHECKPOINT_MICROS) == 0) checkpoint();
    return unused;
}

static void recover(void) {
    int file = open("checkpoint", O_RDONLY);
    require(file < 0 || (read(file, &live, sizeof live) == sizeof live && close(file) == 0), "read");
    fprintf(stderr, "replaying the log from write %ld\n", live.writes);
    log_file = open("log", O_RDWR | O_CREAT, 0600);
    for (struct entry entry; pread(log_file, &entry, sizeof entry, live.writes * sizeof entry) == sizeof entry; live.writes++)
        *slot_of(entry.key) = entry;
}

// A request is an array of up to three words, each on a line after its length.
static int read_request(FILE *client, char words[3][WORD]) {
    int count;
    if (fscanf(client, " *%d", &count) != 1 || count > 3) return 0;
    for (int index = 0; index < count; index++)
        if (fscanf(client, " $%*d %63s", words[index]) != 1 || fgetc(client) != '\r') return 0;
    return count;
}

static void *serve(void *connection) {
    int socket = (int)(long)connection;
    FILE *client = fdopen(socket, "r");
    for (char words[3][WORD] = {0}; read_request(client, words);) {
        struct entry entry = {0};
        if (!strcmp(words[0], "SET")) {
            strcpy(entry.key, words[1]);
            strcpy(entry.value, words[2]);
            put(&entry);
        }
        if (!strcmp(words[0], "GET") && (entry = get(words[1])).key[0])
            dprintf(socket, "$%zu\r\n%s\r\n", strlen(entry.value), entry.value);
        else if (!strcmp(words[0], "GET"))
            dprintf(socket, "$-1\r\n");
        else if (!strcmp(words[0], "GROUPS"))
            dprintf(socket, "*1\r\n*3\r\n:1\r\n:1\r\n*1\r\n:1\r\n");
        else
            dprintf(socket, "+OK\r\n");
    }
    fclose(client);
    return NULL;
}

int main(void) {
    signal(SIGPIPE, SIG_IGN);
    require(chdir("/data") == 0, "/data");
    recover();
    struct sockaddr_in address = { .sin_family = AF_INET, .sin_port = htons(PORT) };
    int listener = socket(AF_INET, SOCK_STREAM, 0), yes = 1;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    require(bind(listener, (struct sockaddr *)&address, sizeof address) == 0 && listen(listener, 64) == 0, "listen");
    pthread_t thread;
    require(pthread_create(&thread, NULL, keep_checkpointing, NULL) == 0, "thread");
    for (;;) {
        long connection = accept(listener, NULL, NULL);
        if (connection >= 0 && pthread_create(&thread, NULL, serve, (void *)connection) == 0) pthread_detach(thread);
    }
}
