/* A task for the guide's batch script. It counts its runs in one word of a region and its steps in another,
 * until the file /tmp/exit-JOB-RUN gives it an exit code. It leaves its process id in /tmp/task-JOB-RUN. */
#include <pagepool/pagepool.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static pagepool_client* client;
static pagepool_region region;

static void require(pagepool_status status) {
  if (status == PAGEPOOL_OK) return;
  printf("stopped by %s\n", pagepool_status_name(status));
  exit(1);
}

static unsigned long add_one(uint32_t offset) {
  pagepool_request request = pagepool_fetch_add_request(&region, 0, offset, 1);
  pagepool_status status = pagepool_run(client, &request);
  while (status == PAGEPOOL_LEASE_EXPIRED || pagepool_resolvable(&request)) {
    require(pagepool_renew(client));
    status = pagepool_run(client, &request);
  }
  require(status);
  return request.previous;
}

static FILE* open_note(const char* kind, unsigned long run, const char* mode) {
  char path[64];
  snprintf(path, sizeof path, "/tmp/%s-%s-%lu", kind, getenv("SLURM_JOB_ID"), run);
  return fopen(path, mode);
}

int main(int count, char** arguments) {
  const pagepool_options options = {.name = "task", .timeout_us = 10000000};
  require(pagepool_connect(&options, &client));
  require(pagepool_take_over_name(client));
  require(pagepool_open_region(client, arguments[count - 1], &region));
  const unsigned long run = add_one(0);
  FILE* note = open_note("task", run, "w");
  fprintf(note, "%d\n", getpid());
  fclose(note);
  for (;; usleep(100000)) {
    FILE* order = open_note("exit", run, "r");
    add_one(8);
    if (order != NULL) return fgetc(order) - '0';
  }
}
