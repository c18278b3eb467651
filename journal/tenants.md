# Tenants and quotas

## The problem

In a trial with two teams, one user dropped the other's region. One team's hash table grew by itself to 73% of the pool, so the other's region and the operator's drain were refused.
No command showed a user what was free. Every program had the same host key, and that key could do anything to any region.

The promises: a tenant can neither see, read, write, drop nor fence what is another's, even with a guessed id. Servers enforce that, also behind an agent. An owner can share a region for reading.
A quota gives a clear error and loses nothing. `host.toml` goes on working. [The rules](../docs/internals/protocol/tenants.md) are in the manual.

The options below were weighed by reading the code. Only the chosen ones were built, and nothing has been timed.

## Keys

| Option | Verdict |
|---|---|
| Random keys, stored in the table | They would cross the network in the clear, in views, and a server could check none before its first view |
| Derived from the host key | Every program of the default tenant could work out every tenant's |
| **Derived from the server key and a key id** | Chosen. A listener needs no list. The price: `tenant add` needs `pool.toml`, and a new server key means a new file for each tenant |

A derived key never stops passing the handshake. So somebody with a replaced key of A and a live client of B could open a link as A and show B's ticket.
One cure is a list of present keys in every view. The chosen one puts the key id into the ticket's hash. Then a revocation is exactly a fence, with the fence's wait, and shards hear nothing of tenants' keys.
The default tenant's tickets and handshakes have the same bytes as before.

## The agent

| Option | Verdict |
|---|---|
| One set of links for all tenants, and each guest's tenant in its ticket | The fewest links. But agent and guest must prove a key to each other. A key common to all lets one tenant pose as the agent and take another's tickets. A key from which the tenants' derive puts every tenant's data on every compute machine. The cache, the layouts, shared reads and the news of seals and drops would each need a check |
| **One daemon with a whole agent for each tenant's file** | Chosen. `src/agent` needs to know nothing of tenants. A machine holds only the keys of the tenants that run there. The price: a thread and a link to every shard for each tenant on the machine, a cache cut into equal parts, and a restart to add one |

If machines come to run many tenants at once, the links are what will hurt. The next step would be to start a tenant's agent at its first guest.

## Names

A tenant field beside each name would have touched regions, expiries, dropped tables, dropped restores and every operator's command. Storing `plants::maize` and translating in `RegionService` touches none of those,
and is also the name that a reader and an operator type. One colon would not do, since clients and regions already have names like `host:17`. `tenant add` refuses a name that begins a region of the default tenant.
Clients' names are not translated: a takeover compares tenants instead.

## Owners at shards

| Option | Verdict |
|---|---|
| In each placement | It can never be missing, but every transition must carry it, and a share would rewrite every run |
| The tenant in the region's id | No table at all, but ids have 28 bits, which must also skip at random, and old regions have any id |
| **A list in the view, like sealed regions** | Chosen. One hash look-up for each access, and only a test of emptiness in a pool with no tenants |

The aim was that an unknown owner means refusal. That holds for every tenant but the default one: a region with no entry is the default tenant's, since views of level 5 list none. So the default tenant is kept out only because the entry
comes no later than the first run, which a test checks. To list the default tenant's regions too would make that fail safe. It needs all of them sent as the level rises, and lengthens every complete view.

A refused read is `kNotHere` and not a denial. The directory answers a share before every shard has heard of it, and a denial would fail a rightful reader. The client asks the directory, which either says `no_region` or lets it try again.

## Quotas

A quota is charged in `RegionService::has_room`, which every create, growth and restore passes in turn. The sum is worked out from the regions' records each time, at most 16,384, so no counter can drift.
It is a limit and no reservation: reserving would need an answer for a pool that has lost a server.

## State

**It has never run as real processes.** So no tenant command, and nothing of the agent's daemon, has been run. All that follows was built by GCC at `-O0`, with no sanitizer.

| Has run | Result |
|---|---|
| Builds of `pagepool` and of the `server`, `directory`, `runtime`, `agent`, `protocol` and `operations` tests | No warning |
| The new unit tests: `TwoTenants` (19), `ShardOfTenants` (8), and the seven of the handshake | Pass |
| `protocol_test` (32), the 64 of `agent_test` outside its daemon and guest files, and 105 of `server_test` on accesses, guests, leases, views and moves | Pass |
| Other tests of `server_test` and `directory_test` | None failed, but both runs were cut off for time, the second after 311 tests |
| Six planted bugs, all in one build: `serve-any-tenant` and the five of the directory | The tests of each guard fail |
| clang-format, `make pin-fields` and the reference of commands | Done. All 200 planted bugs still apply |

**Not run:** `Teams` and `TenantCommands` (compiled only), the agent's daemon tests, the planted bugs `reader-writes` and `ticket-of-any-key`, every other suite, the bindings' and simulators' builds, an optimised or Clang build, sanitizers, lint, seeds, `make upgrade` and any benchmark.

| Written | Where |
|---|---|
| Messages, tickets | `protocol/tenants.h`, `tickets.cpp`, `View::owners`, three verbs, `Verdict::kDenied` |
| Keys, file, handshake | `runtime/tenant_keys.cpp`, `config.cpp`, `links/handshake.cpp` |
| Directory | `table/tenants.cpp`, `admin/tenants.cpp`, `serving/tenant_space.cpp`, `region_service.cpp`, `client_service.cpp` |
| Server | `region_owners.h`, `Primary::stop_if_forbidden` |
| Agent | `cli/agent/kept_agent.cpp`, which takes over the loop of `agent_command.cpp` for every agent. An agent that the directory refuses now also ends the links of guests that wait |
| Client, commands | `client/tenancy.cpp`, `cli/tenant_commands.cpp`, `region share` and `unshare` |
| Tests | `tenants_test.cpp` in `tests/server`, `tests/directory` and `tests/operations`, and seven in `tests/runtime/handshake_test.cpp` |
| Planted bugs | In `tests/sim/mutants`: `server/serve-any-tenant`, `reader-writes`, `ticket-of-any-key`, and `directory/change-any-tenants-region`, `owner-is-never-told`, `take-over-across-tenants`, `old-key-keeps-its-clients`, `quota-ignores-use`. `client-id-without-nonce` is adapted |
| Manual | `docs/reference/tenants.md`, `docs/internals/protocol/tenants.md`, and lines elsewhere |

To do before it is merged, in order:

1. `make all` and `make lint SINCE=main`. After a rebase, check that the new fields and alternatives are still last, and run `make pin-fields` and `make reference` again.
2. `runtime_test --gtest_filter='Authentication.*'`, `server_test --gtest_filter='ShardOfTenants.*'`, `directory_test --gtest_filter='TwoTenants.*'` and `operations_test --gtest_filter='*Teams.*:TenantCommands.*'`, plain and under both sanitizers.
3. All of `agent_test`, `cli_test`, `protocol_test`, `client_core_test`, `directory_test` and `server_test`, then the planted bugs above, and `make upgrade`.
4. Seeds. `Primary::attempt`, tickets and enrolment have changed, though for the default tenant they should do and send what they did. The simulator has no tenants: its network needs `tenant_key_of`, and its referee a check that no access crosses tenants.
5. A tester, with two tenants under faults. A benchmark of reads before and after: each gains a call and a test, and with tenants a look-up.

Not built, or not tested:

| | |
|---|---|
| Limits of clients and regions for each tenant | One can use up the pool's 262,144 and 16,384 |
| `fence --tenant` | An operator's fence by job covers every tenant's job of that name. `top` adds their rows together, and `hosts` shows the tenant only in JSON |
| `share`, `unshare` and `describe_space` in C and Python | The commands do it. No test uses a tenant's file from C, Python or nbdkit, or for a checkpoint |
| A wait in `unshare` | A shard that is cut off from the directory serves the reader until it is back |
| `keys finish` | It does not know whether tenants have their new files. Only the handshake is tested across a new server key |
| Metrics | An agent's are only those of its first tenant. None shows a quota |
| Complaints | No test shows that a tenant counts as one machine. In a pool whose only busy tenant is one such, clients' complaints weigh less than they did |
| A revocation that a new leader finishes | No test forces it |
| A tenant's samples | They can make another's region look used, in `region list` and `top` |
| A takeover's wait | It also waits for another tenant's retired namesakes. It fences none |
| Fair shares, an account of who did what, a key for monitoring, wiping dropped pages | Not begun |
