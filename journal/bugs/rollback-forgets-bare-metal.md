# A leader of 0.3.0 erases `bare_metal` (open)

**Found by** the tester of upgrades and etcd. Changing another setting under it did so in silence.

**Cause,** by reading. That release stores only the settings that it knows.

**A fix to try.** Keep the value in a record that 0.3.0 preserves.
