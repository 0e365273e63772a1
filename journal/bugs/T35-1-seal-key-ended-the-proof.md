# T35-1: a new seal key ended a controller's proof

**Mended.** An independent test of the operator's tools ran `init --new-seal-key`, and later restarted one controller while another was down. Plans waited for an operator.

The note in `/dev/shm` was named by the seal key, to tell venues on one machine apart. It is now named by the controller's folder and peer address.

**Cost.** The first restart after the upgrade finds no note, and so needs every controller. `TestANewSealKeyEndsNoProof`
