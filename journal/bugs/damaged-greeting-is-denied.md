# A damaged greeting was reported as a wrong key

The independent check of a7e4860 found it. With two bytes of its first packet overwritten, a client threw `denied`, and a starting server
exited. Any bytes that did not parse before the proof were answered with a `Denial`, which the dialler takes as final.

Now only a frame that matches its own checksum is denied. Anything else drops the link, which is dialled again. The checksum covers the pool
id and the version, and every release has computed it alike, so another pool or release is still named. That made it needless to wait for
two denials in a row, as was proposed. No format changed.

`Authentication.AGreetingWithAnyByteDamagedIsDroppedAndNotDenied` shows it.
