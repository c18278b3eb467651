"""A bug that only a pool of two releases can show, which proves that the rolling upgrade can fail."""

from tests.faults.planted import Bug

# Until the level is raised, a new backup sends its primary a message that the release does not expect.
BUG = Bug("sends_a_newer_message", "with_no_failed_access", "src/server/replication/backup.cpp",
          "if (follows_gap(write))",
          "if (context_.table.format_level < 7) context_.network.send(link, Revoked{});\n"
          "if (follows_gap(write))",
          "the upgrade failed")
