# make test-etcd   run the tests that depend on etcd's version against 3.5, and an upgrade to it from 3.4

NEWER_ETCD = $(abspath $(BUILD))/etcd-3.5/usr/bin
ETCD_TESTS = '^(BadDisks|DatabaseFile|EtcdSpace|EtcdTrio|FarBehind|MemberGuard|PausedFarBehind)\.'
ETCD_UPGRADE_TESTS = MembersMoveToANewerSeries

$(NEWER_ETCD)/etcd:
	tools/scripts/unpack-from-debian trixie etcd-server $(BUILD)/etcd-3.5

.PHONY: newer-etcd test-etcd
newer-etcd: $(NEWER_ETCD)/etcd

test-etcd: all newer-etcd
	PATH="$(NEWER_ETCD):$$PATH" $(CTEST) -j $(TEST_JOBS) -R $(ETCD_TESTS)
	PAGEPOOL_NEWER_ETCD=$(NEWER_ETCD) $(CTEST) -j $(TEST_JOBS) -R $(ETCD_UPGRADE_TESTS)
