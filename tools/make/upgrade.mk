# make upgrade      upgrade real pools from earlier commits, which it builds from the history, to the working tree
# make pin-fields   add new fields and messages to tests/protocol/pinned_fields.txt, which `make lint` requires

.PHONY: upgrade pin-fields lint-fields
upgrade: all
	/usr/bin/python3 -m tests.upgrade --build $(BUILD) --jobs $(JOBS)

pin-fields:
	/usr/bin/python3 -m tests.protocol.pinned_fields --pin

lint: lint-fields
lint-fields: packages
	/usr/bin/python3 -m tests.protocol.pinned_fields --complete
