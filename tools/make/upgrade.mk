# make pin-fields   add new fields and messages to tests/protocol/pinned_fields.txt, which `make lint` requires

.PHONY: pin-fields lint-fields
pin-fields:
	/usr/bin/python3 -m tests.protocol.pinned_fields --pin

lint: lint-fields
lint-fields: packages
	/usr/bin/python3 -m tests.protocol.pinned_fields --complete
