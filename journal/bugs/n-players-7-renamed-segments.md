# N-players-7: hls.js gave up its link when a drain redirected its playlist

## How it showed

An independent review drained the link of four hls.js players twice. Three reported `levelParsingError`, and stayed away from the link after the drain was undone. The code before
[D9's handover](d9-link-joins-two-contents.md#a-player-that-comes-back) gave no such error.

## Cause

A drain's redirect can come before its steering does. The handover gave the player a new name, which was in its folder, and so in each address that the neighbour's playlist listed.
hls.js reloads a playlist at its first address, and holds each segment's address against the last one for that number, as the standard asks. It then shuns the link for five minutes, and with no other link left it would stop.

## Fix

The folder stays. The new name goes in the query, as `?as=154e3a19f`, both of the redirect and of each segment and part that the playlist then lists. hls.js leaves the query out of its comparison.
Three players then had their playlists redirected ten times in five drains, with no such error.

A first try put the name ahead of the feed, so that the playlist's text did not change at all. That brought D9 back. Shaka tries a part that has failed at the address from which its playlist was redirected, where
the player then had its old name. Three times in three it got part 0 from the old link and the rest from the new. With the name in the text the old link refuses it, and Shaka asks the new one again.

## Cost

13 bytes for each address in such a playlist. A player that compares queries too would still object. None of those tried does.

## Tests

`TestAPlaylistThatIsHandedOverKeepsItsAddressesButNotItsName`, with no clock.

## Attacked

An independent review found no fault, by reading and with small tests. A name in the query allows nothing that one in the folder did not, and only its number is written to a playlist:
`TestOnlyANumberPassesFromAQueryIntoAPlaylist`. No real player was run.
