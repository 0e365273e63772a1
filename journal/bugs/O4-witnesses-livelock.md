# O4: two crossing drains could keep every drain from being read or set for over a minute

A tester found it, with syncs of 50 ms: outages of 12 to over 74 s. While a write is unfinished every read completes it, and each did so with a round from its clock, which outbid all before it.

Back-off would only have made that rarer. A proposal carries its value, so a proposer can join another's in place of outbidding it, and a repeated message costs a witness no sync. The same load now has no outage over 0.1 s.

Another tester found that a write which a read had finished, and a second write had followed, was answered 409. It is now confirmed, or called unknown if the witnesses no longer show it.
