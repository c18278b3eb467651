# make upgrade      upgrade real pools from earlier commits, which it builds from the history, to the working tree
# make earlier      only build those commits
# make pin-fields   add new fields and messages to tests/protocol/pinned_fields.txt, which `make lint` requires

.PHONY: earlier upgrade pin-fields lint-fields
earlier: packages-build packages-upgrade
	/usr/bin/python3 -m tests.upgrade.builds $(BUILD) $(JOBS)

upgrade: all earlier packages-faults
	/usr/bin/python3 -m tests.upgrade.binary_interface $(BUILD)
	/usr/bin/python3 -m tests.upgrade --build $(BUILD) --jobs $(JOBS)

pin-fields:
	/usr/bin/python3 -m tests.protocol.pinned_fields --pin

lint: lint-fields
lint-fields: packages-lint
	/usr/bin/python3 -m tests.protocol.pinned_fields --complete
