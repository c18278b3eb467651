# A server with the wrong key exited with 1

The independent check of a7e4860 found it. The documented code for a wrong key is 4, with the status `denied`. A shard kept only the text
of a refusal, and the command threw each as a plain failure. The shard now also keeps whether it was denied. The fix costs nothing.

`AClientsKey.CanNeitherDrainNorJoinAsAServer` shows it. That test had expected the wrong code.
