# The test of the RPM could not pass

**Found by** the final check, in `make test-installed`, which CI does not run.

**Cause.** The test's root got etcd 3.4.16, which `pagepool etcd` has refused since 0.4.0.

**Fix.** The test asks for a version that is accepted. The product is unchanged.
