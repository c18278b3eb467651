# make open-bugs     run the case of each open bug, which is expected to fail; or BUGS=NAME. Needs the superuser
# make known-issues  write docs/known-issues.md and the README's list from tests/open_bugs/list

.PHONY: open-bugs known-issues
open-bugs: all earlier packages-faults packages-interfaces packages-open-bugs
	/usr/bin/python3 -m tests.open_bugs --build $(BUILD) --jobs $(TEST_JOBS) $(SHARE) $(BUGS)

known-issues:
	/usr/bin/python3 -m tests.open_bugs --write-pages
