# A rotation of keys moved etcd to an empty folder

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `pool.toml` had `etcd_data = "etcd0"`. `keys add` rewrote it as a path in the operator's folder. The restarted member founded a new cluster there, and the directory halted.

**Cause.** Loading made the path absolute, and the commands that rewrite the files wrote that back.

**Fix.** They load the file as it is written.

**Test.** `Initialized.ARotationOfKeysLeavesARelativeFolderRelative`. **Cost.** None.
