/* An MPI job that passes pages round a ring of ranks, and counts the passes in a shared word.
 *
 *     mpicc ring.c $(pkg-config --cflags --libs pagepool) -o ring
 *     PAGEPOOL_CONFIG=host.toml mpiexec -n 64 ./ring 100
 *
 * Nothing here knows of the agent. Each rank uses its machine's if there is one.
 */
#include <inttypes.h>
#include <mpi.h>
#include <pagepool/pagepool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static const char kRegion[] = "ring";

static void require(pagepool_status status, const char* what) {
  if (status == PAGEPOOL_OK) return;
  fprintf(stderr, "%s: %s %s\n", what, pagepool_status_name(status), pagepool_last_error());
  MPI_Abort(MPI_COMM_WORLD, 1);
}

/* Running the same request again never repeats a write, so this outlasts a failover or a new agent. */
static pagepool_request finish(pagepool_client* client, pagepool_request request) {
  pagepool_status status = pagepool_run(client, &request);
  while (status == PAGEPOOL_RETRY || status == PAGEPOOL_UNAVAILABLE || pagepool_resolvable(&request)) {
    status = pagepool_run(client, &request);
  }
  require(status, "an access");
  return request;
}

static void fill(unsigned char* page, int rank, long round) {
  for (long byte = 0; byte < PAGEPOOL_PAGE_SIZE; ++byte) page[byte] = (unsigned char)(byte * round + rank);
}

int main(int count, char** arguments) {
  int rank = 0;
  int ranks = 0;
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const long rounds = count > 1 ? strtol(arguments[1], NULL, 10) : 10;

  /* A page for each rank, and a last one for the count. */
  pagepool_client* client = NULL;
  pagepool_region region;
  require(pagepool_connect(NULL, &client), "connecting");
  if (rank == 0) require(pagepool_create_region(client, kRegion, ranks + 1, &region), "creating the region");
  MPI_Barrier(MPI_COMM_WORLD);
  require(pagepool_open_region(client, kRegion, &region), "opening the region");

  unsigned char page[PAGEPOOL_PAGE_SIZE];
  unsigned char expected[PAGEPOOL_PAGE_SIZE];
  for (long round = 1; round <= rounds; ++round) {
    fill(page, rank, round);
    finish(client, pagepool_write_request(&region, (rank + 1) % ranks, page));
    finish(client, pagepool_fetch_add_request(&region, ranks, 0, 1));
    MPI_Barrier(MPI_COMM_WORLD);
    finish(client, pagepool_read_request(&region, rank, page));
    fill(expected, (rank + ranks - 1) % ranks, round);
    if (memcmp(page, expected, sizeof page) != 0) require(PAGEPOOL_CORRUPT, "the neighbour's page");
    MPI_Barrier(MPI_COMM_WORLD);
  }

  if (rank == 0) {
    const uint64_t passes = finish(client, pagepool_fetch_add_request(&region, ranks, 0, 0)).previous;
    printf("%d ranks made %" PRIu64 " passes\n", ranks, passes);
    require(pagepool_drop_region(client, kRegion), "dropping the region");
  }
  pagepool_close(client);
  MPI_Finalize();
  return 0;
}
