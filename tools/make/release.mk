# make changelog   at a release, move the files of changes/ into CHANGELOG.md

.PHONY: changelog
changelog:
	/usr/bin/python3 tools/scripts/assemble_changelog.py
