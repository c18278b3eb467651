# The units did not wait for a folder on a last line with no newline

**Found by** a tester of the fixes for late mounts, in the generator's output. No systemd ran, and no loss was shown.

**Cause.** The shell's `read` drops such a line. A line that was continued with a backslash, or had a tab, gave a wrong folder.

**Fix.** The generator takes that line, joins continued ones, and splits at any blank.

**Test.** `test_the_units_wait_for_the_mounts_of_their_disks`.
