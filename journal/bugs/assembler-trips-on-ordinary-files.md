# The assembler tripped on ordinary files

**Found by** giving it what a pipeline would.

| What happened | Cause | Fix |
|---|---|---|
| With a named pipe as output, the reader got nothing and the job hung | The trial of each output opened and closed it | A pipe is tried by `access`. Keeping it open would block until its reader came, which may first wait for the other output |
| An empty file stopped it beside good ones | Each file had to have a sequence | Only all together must. It names the empty ones |
| bzip2, xz and zstd were refused as "binary" | | It names the format. Reading them would take three more libraries, and a pipe does it |
| `-o contigs.fa.gz` wrote plain text | | zlib writes every output. The other formats' suffixes are refused |

**Tests.** `Sequences.*`, `test_a_bad_argument_is_named` and `test_results_may_be_gzipped_or_go_to_a_named_pipe`.
