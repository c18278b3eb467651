/* Uses up its address space, so that its client runs out of memory. Then it frees its data, which leaves room
 * in the heap and none beside it, and goes on with a new client whose own thread must do the work. */
#include <pagepool/pagepool.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>

enum { kPages = 1024, kMostBlocks = 1 << 16 };

static pagepool_request batch[kPages];
static void* volatile blocks[kMostBlocks];
static sem_t completed;

static void require(int holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "%s: %s\n", what, pagepool_last_error());
  exit(1);
}

static pagepool_client* connect_for_additions(void) {
  const pagepool_options options = {.timeout_us = 60000000};
  pagepool_client* client = NULL;
  pagepool_region region;
  require(pagepool_connect(&options, &client) == PAGEPOOL_OK, "connecting");
  require(pagepool_open_region(client, "limited", &region) == PAGEPOOL_OK, "opening");
  for (int page = 0; page < kPages; ++page) batch[page] = pagepool_fetch_add_request(&region, page, 0, 1);
  return client;
}

static void on_added(pagepool_request* request) {
  require(request->status == PAGEPOOL_OK, pagepool_status_name(request->status));
  sem_post(&completed);
}

int main(void) {
  pagepool_client* client = connect_for_additions();
  const struct rlimit limit = {256 << 20, 256 << 20};
  require(setrlimit(RLIMIT_AS, &limit) == 0, "setting the limit");
  int held = 0;
  for (size_t size = 65536; size >= 4096; size /= 2) {
    while ((blocks[held] = malloc(size)) != NULL) ++held;
  }
  require(pagepool_run_batch(client, batch, kPages) != PAGEPOOL_OK, "the memory sufficed");
  for (int block = 0; block < held; ++block) {
    if (block % 100 != 99 && block < held - 100) free(blocks[block]);
  }
  pagepool_close(client);
  while (mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {
  }

  client = connect_for_additions();
  size_t started = 0;
  sem_init(&completed, 0, 0);
  require(pagepool_submit(client, batch, kPages, on_added, &started) == PAGEPOOL_OK, "submitting");
  for (size_t count = 0; count < started; ++count) sem_wait(&completed);
  printf("%zu\n", started);
  pagepool_close(client);
}
