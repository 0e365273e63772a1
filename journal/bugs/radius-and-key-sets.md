# Accounting, leases and key sets, read against their specifications

| Input | Before | Now |
|---|---|---|
| Status-Server (RFC 5997) | No answer, so a proxy never revived the locator | Answered, if its Message-Authenticator holds |
| Bytes after the stated length | "The secret is wrong" | Ignored |
| No `Calling-Station-Id`, or one that is no MAC address | Nobody placed | Placed by address. The session is known by its access point and ID, and remembers its addresses for its Stop |
| Another mark before the SSID | Radio unknown | Any mark after a MAC address; a colon or a semicolon after a name |
| Strings that end in NUL; an IPv6 prefix that names one address; 255.255.255.254 | Unknown radio; unplaced; leased | Read as meant |
| dnsmasq's `agent-info` and `vendorclass` | File refused | Skipped |
| A key for ES384 | Counted as usable, tickets refused | Every asymmetric algorithm of RFC 7518 is taken |
| Padded or plain base64, a sign byte, a dropped zero, a bad thumbprint | Key dropped in silence | Taken |
| Any other signing key that cannot be used | Dropped in silence | Logged by its `kid`, with the reason |

Splitting names at every mark was rejected: an unlisted `L1-annex` would be placed on `L1`.
A key that cannot be used, beside some that can, does not raise `kestrel_link_jwks_failing`. That would alert for ever on a ticketing that also publishes keys for other services.

The tests are `internal/locator/packets_test.go` and `internal/edge/ticketing/keylist_test.go`. No vendor's hardware was tried.
