// `server WAY`: listens on port 7000 and prints its pid. Once it has removed /data/go, it ends in that way.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void *end_at_once(void *unused) { return NULL; }
static void *fault(void *null) { return *(void *volatile *)null; }
static void *start_again(void *unused) { execlp("server", "server", "3", NULL), exit(102); }
static void *abort_after(void *first) { pthread_join((pthread_t)first, NULL), abort(); }

int main(int count, char **arguments) {
  int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  struct sockaddr_in address = {AF_INET, htons(7000)};
  if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 1)) return 100;
  dprintf(1, "%d\n", getpid());
  while (unlink("/data/go") != 0) usleep(1000);

  // A healthy server's threads and children end too.
  pthread_t thread;
  pthread_create(&thread, NULL, end_at_once, NULL), pthread_join(thread, NULL);
  if (system("exit 7") != 7 << 8) return 101;

  const char *way = arguments[1];
  if (!strcmp(way, "abort")) abort();
  if (!strcmp(way, "term")) raise(SIGTERM);
  if (!strcmp(way, "kill")) raise(SIGKILL);
  if (!strcmp(way, "exec")) pthread_create(&thread, NULL, start_again, NULL), pthread_join(thread, NULL);
  if (!strcmp(way, "thread")) pthread_create(&thread, NULL, fault, NULL), pthread_join(thread, NULL);
  if (!strcmp(way, "orphan")) pthread_create(&thread, NULL, abort_after, (void *)pthread_self()), pthread_exit(NULL);
  return atoi(way);
}
