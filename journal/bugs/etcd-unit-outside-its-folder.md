# The etcd unit could not use a data folder outside `/var/lib/pagepool`

**Found by** the independent check of a7e4860. The unit started again and again.

**Cause.** systemd let it write only its state folder, and `init --etcd-data` takes any.

**Fix.** The unit no longer has `ProtectSystem` or `ProtectHome`. It is one file for all pools, so it cannot name the folder. Having `init` refuse other folders would break those who run the member without systemd.

**Cost.** Only file permissions confine an etcd member. It still runs as `pagepool`, and can gain no privileges.

**Test.** `Deploy.TheEtcdUnitClosesNoFolderThatMayHoldItsData` reads the unit. Nothing has run it under systemd.
