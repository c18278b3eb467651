# The etcd unit cannot use a data folder outside `/var/lib/pagepool` (open)

**Found by** the independent check of a7e4860. The unit starts again and again.

**Cause.** It may write only its state folder, and `init --etcd-data` takes any.

**Why it is open.** No fix was tried. The manual says how to let the unit write elsewhere.
