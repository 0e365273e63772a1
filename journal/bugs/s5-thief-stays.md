# S5: a thief could not be put out

## How it showed

A revoked link was still sent video. A stolen controller's cookies worked after the roots were replaced. A link's keys passed for the console's. The guide left a stolen authority's tickets, password and camera key in force.

## Cause

Trust was checked only at a handshake. Cookies were signed with the password's hash alone. Links and consoles shared the venue's certificate.

## Fix

Each port that takes certificates checks its open connections again whenever the keys change, for revocation and for the root, but not for dates. Cookies are signed with a key that comes from the password and from the roots that sign.
Consoles have a certificate of their own, and `init` refuses one for links that names a console. A path ends when its ticket's key is removed. The guide has one procedure for every theft, which replaces every key.

Connections that a node has itself made to a thief's machine end only with the restart in the guide's last step, since etcd reads its roots once. A link drops a revoked parent at the reload.

## Cost

A venue with one wildcard certificate needs two, and a domain for its links, before `init` will run. New roots sign operators out.

## Tests

`TestARevokedLinkIsSentNoMoreVideo`, `TestAStolenControllerCannotOperateOnceTheRootsAreReplaced`, `TestALinksKeysCannotPoseAsTheConsole`, `TestLinksAndConsolesShareNoCertificate`,
`TestANodeKeepsOnlyAFewConnectionsAndOnlyWhileItIsTrusted`. `TestTheGuidesStepsLeaveAThiefNothing` follows the guide on real processes while fans play, and tries 22 things before and after.

## Attacked

An independent review read the fix, and saw the tests of revocation, cookies and certificates fail without it. It held, but a cut venue file could undo a revocation: see [D3](d3-cut-venue-file.md).
