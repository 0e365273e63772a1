# T34-13: a new alias moved a phone back to a radio that it had left

Found by an independent test of the clients and connectors. After the reload, the old radio's next update counted as a roam.

## Cause

An unlisted radio goes by its whole Called-Station-Id, and a listed one by its alias.

## Fix and cost

A session whose radio has only changed its name keeps its date.

## Test

`TestANewAliasIsNoRoam`
