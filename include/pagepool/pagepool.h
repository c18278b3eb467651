/* The client library for C. pagepool.hpp and request.hpp give each call's full contract.
 *
 * No call throws or raises a signal. A client belongs to the process that connected it: after fork(), the
 * child gets PAGEPOOL_INVALID from it, and may connect a client of its own. Any thread may use a client. */
#ifndef PAGEPOOL_PAGEPOOL_H
#define PAGEPOOL_PAGEPOOL_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum { PAGEPOOL_PAGE_SIZE = 4096, PAGEPOOL_NAME_SIZE = 256 };

/* How a call ended. Unless it is PAGEPOOL_OK, pagepool_last_error() says more. */
typedef uint8_t pagepool_status;
enum {
  PAGEPOOL_OK,            /* Done. A write is on two servers. */
  PAGEPOOL_CONFLICT,      /* A conditional write or a swap found something else and changed nothing. */
  PAGEPOOL_RETRY,         /* That access had no effect and never will. Try again. */
  PAGEPOOL_UNAVAILABLE,   /* As PAGEPOOL_RETRY, but it may take long. */
  PAGEPOOL_IN_DOUBT,      /* A write was not answered. Run the same request again to get its outcome. */
  PAGEPOOL_LEASE_EXPIRED, /* Refused until pagepool_renew(). See the request's in_doubt. */
  PAGEPOOL_LOST,          /* Both copies of the page are gone. */
  PAGEPOOL_CORRUPT,       /* No copy of the page matches its checksum. */
  PAGEPOOL_NO_REGION,     /* The region does not exist, or was dropped. */
  PAGEPOOL_EXISTS,        /* A region has that name already. */
  PAGEPOOL_OUT_OF_RANGE,  /* The page is past the end of the region. */
  PAGEPOOL_NO_SPACE,      /* The pool is full, or this process is out of memory. */
  PAGEPOOL_INVALID,       /* A bad argument or setting, or use of a client after fork(). */
  PAGEPOOL_DENIED,        /* The pool did not accept this client's key. */
  PAGEPOOL_FENCED,        /* The pool has retired this client for good. */
  PAGEPOOL_SEALED,        /* The region is read-only for good. The write had no effect. */
  PAGEPOOL_AMBIGUOUS,     /* Nothing was sent: call pagepool_run_unfinished() or pagepool_run_anew(). */
  PAGEPOOL_INTERRUPTED,   /* C++ code on this thread ended the call, with a pagepool::InterruptCheck. */
  PAGEPOOL_IN_FLIGHT      /* The library still has the request. */
};

typedef uint8_t pagepool_operation;
enum {
  PAGEPOOL_READ,
  PAGEPOOL_WRITE,
  PAGEPOOL_WRITE_IF,
  PAGEPOOL_FETCH_ADD,
  PAGEPOOL_READ_RANGE = 6,
  PAGEPOOL_WRITE_RANGE,
  PAGEPOOL_COMPARE_SWAP,
  PAGEPOOL_FETCH_OR,
  PAGEPOOL_FETCH_MIN,
  PAGEPOOL_FETCH_MAX,
  PAGEPOOL_TALLY
};

typedef struct pagepool_client pagepool_client;

/* Zero or NULL in any field means its default. */
typedef struct pagepool_options {
  const char* config;           /* The pool's TOML file; $PAGEPOOL_CONFIG. */
  const char* name;             /* Shown by `pagepool hosts`; "[job/]hostname:pid". */
  int64_t timeout_us;           /* For an access that sets none; 100 ms. */
  int64_t directory_timeout_ms; /* For connecting, renewing and the calls on regions; 10 s. */
  size_t max_in_flight;         /* Requests submitted and not complete; 1024. */
} pagepool_options;

typedef struct pagepool_region {
  uint32_t id;
  uint64_t pages;
  char name[PAGEPOOL_NAME_SIZE];
} pagepool_region;

/* One access to one page, and then its result. Make it with one of the functions below.
 * The request and its buffer belong to the library from submission until completion. */
typedef struct pagepool_request {
  pagepool_operation operation;
  uint32_t region;
  uint64_t page;
  void* into;
  const void* from;
  uint64_t operand; /* The expected version, or what is applied to a word. */
  uint32_t offset;
  uint32_t length;    /* Of a range, or of each value of a swap. */
  int64_t timeout_us; /* The library retries inside it. Zero means the client's. */
  void* user;         /* The program's own. */

  pagepool_status status;
  bool in_doubt;     /* The write may have landed, or may yet. */
  uint64_t version;  /* How many writes the page has taken. */
  uint64_t previous; /* What the word held before, once finished. For a swap, the first word found. */
  uint64_t ticket;   /* The library's own. It keeps a rerun from applying a write twice. */
} pagepool_request;

/* These only describe an access. Buffers hold PAGEPOOL_PAGE_SIZE bytes. */
pagepool_request pagepool_read_request(const pagepool_region* region, uint64_t page, void* into);
pagepool_request pagepool_write_request(const pagepool_region* region, uint64_t page, const void* from);
pagepool_request pagepool_write_if_request(const pagepool_region* region, uint64_t page, const void* from,
                                           uint64_t expected);

/* These describe an access to part of a page. It gives PAGEPOOL_INVALID if the part does not lie within it.
 */
pagepool_request pagepool_read_range_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                             void* into, size_t length);
pagepool_request pagepool_write_range_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                              const void* from, size_t length);
/* `values` is an array of three values of `length` bytes, 8 or 16: the expected one, the desired one, and
 * room for the one that is found. `offset` is a multiple of 8, as it is for the 64-bit words below. */
pagepool_request pagepool_compare_swap_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                               void* values, size_t length);
/* `added` is a key and a count, as each of the `slots` slots from `offset` is. The count is added to the
 * first that has the key or is all zeros, and `previous` is what it was. PAGEPOOL_CONFLICT if there is none.
 */
pagepool_request pagepool_tally_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                        uint32_t slots, const uint64_t added[2]);
pagepool_request pagepool_fetch_add_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                            uint64_t addend);
pagepool_request pagepool_fetch_or_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                           uint64_t bits);
pagepool_request pagepool_fetch_min_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                            uint64_t value);
pagepool_request pagepool_fetch_max_request(const pagepool_region* region, uint64_t page, uint32_t offset,
                                            uint64_t value);

/* Whether running this write in doubt again at once may give its outcome. Loop on this, not on the status. */
bool pagepool_resolvable(const pagepool_request* request);

/* Joins the pool. `options` may be NULL. After a failure `*client` is NULL. */
pagepool_status pagepool_connect(const pagepool_options* options, pagepool_client** client);
/* The same as a client of `job`, in place of $PAGEPOOL_JOB, unless that is NULL or empty. */
pagepool_status pagepool_connect_in_job(const pagepool_options* options, const char* job,
                                        pagepool_client** client);
/* Waits for requests in flight, leaves the pool and frees the client, which may be NULL. */
void pagepool_close(pagepool_client* client);
/* Takes a new lease after PAGEPOOL_LEASE_EXPIRED. Writes in doubt can then be run again. */
pagepool_status pagepool_renew(pagepool_client* client);
/* The number by which `pagepool hosts` and `pagepool fence` know the client. */
pagepool_status pagepool_client_id(pagepool_client* client, uint64_t* id);

pagepool_status pagepool_create_region(pagepool_client* client, const char* name, uint64_t pages,
                                       pagepool_region* region);
pagepool_status pagepool_open_region(pagepool_client* client, const char* name, pagepool_region* region);
/* Adds pages of zeros until the region has `pages`, and updates `*region`. It may be in use meanwhile. */
pagepool_status pagepool_grow(pagepool_client* client, pagepool_region* region, uint64_t pages);
/* Makes the region read-only for good. Writes then give PAGEPOOL_SEALED, and reads are cached. */
pagepool_status pagepool_seal(pagepool_client* client, const pagepool_region* region);
/* Sets the most memory for that cache, 256 MiB otherwise. Call it before reading any sealed region. */
pagepool_status pagepool_limit_cache(pagepool_client* client, size_t bytes);
/* Has the pool drop the region in `seconds`, in use or not. Each call replaces the last, and 0 means never.
 */
pagepool_status pagepool_set_expiry(pagepool_client* client, const pagepool_region* region, int64_t seconds);
/* Fences the clients that joined earlier under this one's name, and returns once none of their writes can
 * land. */
pagepool_status pagepool_take_over_name(pagepool_client* client);
pagepool_status pagepool_drop_region(pagepool_client* client, const char* name);
/* Sets `*count` to the number of regions, and stores the first `capacity` of them in name order. */
pagepool_status pagepool_list_regions(pagepool_client* client, pagepool_region* regions, size_t capacity,
                                      size_t* count);

/* Zero or NULL in any field means its default. */
typedef struct pagepool_checkpoint_options {
  uint32_t part;      /* This call does share number `part`, from 1, of `parts`. Set both or neither. */
  uint32_t parts;     /* In a save, share `parts` waits for the others: start it last or beside them. */
  int64_t timeout_us; /* How long to keep trying one page; 30 s. */
  /* Runs after each MiB, with the pages done and to do. False ends the call with PAGEPOOL_RETRY. */
  bool (*progress)(void* user, uint64_t done, uint64_t total);
  void* user;
} pagepool_checkpoint_options;

typedef struct pagepool_checkpoint_result {
  bool complete;    /* True for the last share of a save, and the last of a restore to finish. */
  uint64_t pages;   /* The size of the region. */
  uint64_t written; /* How many of those the checkpoint holds. */
  uint64_t copied;  /* How many this call saved, restored or checked. */
} pagepool_checkpoint_result;

/* In these four, `options` and `result` may be NULL. After a failure, the same call goes on from there. */
/* Saves a region. Gives PAGEPOOL_CONFLICT if it is written meanwhile. A failure leaves the last one whole. */
pagepool_status pagepool_checkpoint(pagepool_client* client, const char* name, const char* folder,
                                    const pagepool_checkpoint_options* options,
                                    pagepool_checkpoint_result* result);
/* The same, even where that gives PAGEPOOL_EXISTS: the region does not descend from the last checkpoint. */
pagepool_status pagepool_replace_checkpoint(pagepool_client* client, const char* name, const char* folder,
                                            const pagepool_checkpoint_options* options,
                                            pagepool_checkpoint_result* result);
/* Makes a region, which nobody can open until all of it is in. A bad file gives PAGEPOOL_CORRUPT. */
pagepool_status pagepool_restore(pagepool_client* client, const char* folder, const char* name,
                                 const pagepool_checkpoint_options* options,
                                 pagepool_checkpoint_result* result);
/* Checks every byte of a checkpoint. It needs no pool. */
pagepool_status pagepool_verify_checkpoint(const char* folder, const pagepool_checkpoint_options* options,
                                           pagepool_checkpoint_result* result);

/* Runs one request and returns its status. If it is in doubt and unchanged, this finds out its outcome. */
pagepool_status pagepool_run(pagepool_client* client, pagepool_request* request);
/* Runs requests together, not atomically. Returns the status of the first write in doubt, or else the first
 * that is not PAGEPOOL_OK. Running a batch that failed again, whole and unchanged, applies each of its writes
 * once. A call that could be either such a rerun or new work gives PAGEPOOL_AMBIGUOUS. The next two say which
 * is meant. */
pagepool_status pagepool_run_batch(pagepool_client* client, pagepool_request* requests, size_t count);
/* A rerun. Leaves alone each request that is PAGEPOOL_OK or PAGEPOOL_CONFLICT, changed or not. A failed write
 * gives PAGEPOOL_AMBIGUOUS, in every rerun, once this client has sent a newer write to the same bytes. */
pagepool_status pagepool_run_unfinished(pagepool_client* client, pagepool_request* requests, size_t count);
/* New work. Runs every request as if it had just been made. */
pagepool_status pagepool_run_anew(pagepool_client* client, pagepool_request* requests, size_t count);

/* Each runs a batch for any bytes of the region, and so is atomic only within a page. Whatever the status of
 * a write that fails, some of its pages may have been written. The same call again finishes it, and writes
 * each page once, unless this client has read or written any of those bytes in between: then it is a new
 * write. If the outcome is gone, or another client has replaced some of the bytes, it gives
 * PAGEPOOL_AMBIGUOUS, and the next call is a new write. */
pagepool_status pagepool_read_bytes(pagepool_client* client, const pagepool_region* region, uint64_t offset,
                                    void* into, size_t length);
pagepool_status pagepool_write_bytes(pagepool_client* client, const pagepool_region* region, uint64_t offset,
                                     const void* from, size_t length);

/* Runs on one of the library's threads or in a waiting call. It may submit, and must not wait or close. */
typedef void (*pagepool_completion)(pagepool_request* request);
/* Starts as many of the first requests as max_in_flight allows, without waiting, and sets `*started` to that
 * number. `done` runs exactly once for each of them, and never inside this call. A call that begins where
 * this one stopped carries on the same batch. A batch that is all PAGEPOOL_OK runs anew, so after a failure
 * submit only those that failed. In any other, an unchanged write that landed gives PAGEPOOL_AMBIGUOUS. */
pagepool_status pagepool_submit(pagepool_client* client, pagepool_request* requests, size_t count,
                                pagepool_completion done, size_t* started);
/* Waits until every request submitted before this call is complete and its completion has returned. */
pagepool_status pagepool_flush(pagepool_client* client);

/* Such as "in_doubt". */
const char* pagepool_status_name(pagepool_status status);
/* The cause of this thread's latest failed call. It is valid until the thread's next call. */
const char* pagepool_last_error(void);

#ifdef __cplusplus
}
#endif

#endif
