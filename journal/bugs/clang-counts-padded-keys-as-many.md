# Padded keys of a known type still count as many in C (open)

**Found by** the independent test of the writers' ledger, on real processes.

One key of `struct {uint32_t contig; uint8_t strand;}` became ten under Clang 22. So it did under GCC, when the amounts were a compound literal. RHEL 8's GCC 8 has no check either, by reading.

**Cause.** The header passes what it cannot check. [The argument](untyped-padded-keys-count-as-many.md#the-challenge) that no software can tell holds only behind a `void*`.

**Software can end it.** The header can refuse each struct that it cannot check, until the caller casts it, as it does in C++ for a struct with floats.
