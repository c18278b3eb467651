# make faults   run the fault scenarios on real processes, then check that they catch planted bugs
# make soak     run random operator actions and faults for MINUTES
MINUTES ?= 30

.PHONY: planted faults soak
planted: all
	/usr/bin/python3 -m tests.faults.planted --build $(BUILD) --jobs $(JOBS) $(SHARE) --step build

faults: all packages-faults packages-interfaces
	/usr/bin/python3 -m tests.faults --build $(BUILD) --jobs $(TEST_JOBS) $(SHARE)
	/usr/bin/python3 -m tests.faults.planted --build $(BUILD) --jobs $(TEST_JOBS) $(SHARE)

soak: all packages-faults
	/usr/bin/python3 -m tests.faults soak --build $(BUILD) --minutes $(MINUTES) $(SEED:%=--seed %)
