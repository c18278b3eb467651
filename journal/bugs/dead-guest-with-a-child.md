# A dead guest kept its place while a child that it forked lived

Found by the independent check of a7e4860. The child kept the guest's sockets open, and the agent looked for a guest's process only after
a hang-up.

The agent now looks for every guest's process once in each lease, at one system call each. Such a guest is retired up to a lease later than one
with no child. Test: `TakingGuests.ADeadGuestIsRetiredThoughAChildKeepsItsLinkOpen`.
