# N-doors-9. Ports were open on every interface

**Found by** a reading of the known limits, and a test on one machine. `ops` ports faced the fans, `make up` gave tickets to the network, and a venue on 127.0.0.1 listened everywhere.

**Cause.** Every node dropped the host of its own address.

**Mend.** `venue.ListenOn` keeps a host that is the machine's. `ops` always keeps its host, and the demo is on loopback. A name still stands for all interfaces at ports with a sign-in: binding it would lose IPv6 or forwarded callers, and would need DNS at every start. `public` was at first confined too, until a test (T40-5) added a doors' address by a reload, and was refused there. It is confined again now that a reload moves ports (N-desk-8).

`TestNodesThatAreGivenOneAddressListenAtNoOther`, `TestTheDemoIsKeptToThisMachineUnlessAsked`
