# O1: `can-stop` said yes when the node that would take over was deaf, had no capacity, was renamed or had just gone

Testers found it. [The design](../can-stop.md) has the cause and the options. The tests are `TestCanStop…` in `lab/fans`.
