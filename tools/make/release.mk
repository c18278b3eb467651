# make changelog   at a release, move the files of changes/ into CHANGELOG.md
# make reference   write the lists of commands, settings and metrics in docs/reference

.PHONY: changelog reference
changelog:
	/usr/bin/python3 tools/scripts/assemble_changelog.py

reference: configure
	cmake --build $(BUILD) -j $(JOBS) --target pagepool
	/usr/bin/python3 deploy/packaging/write_reference.py $(BUILD)/pagepool
