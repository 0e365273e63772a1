# Clients on edges

A stock player dials one address, and two times in three that is not its link's sender. An app of v0.4.0 knows only links.

## Stock players

These options were weighed from how the players behave. Only the last was built.

| Option | Why not |
|---|---|
| Redirect the top playlist to the sender | The player then dies with the sender. The sender gets only a proof, so it could offer no spares. |
| Redirect each media playlist | ffmpeg stops for good at one failed reload, and for 0.5 s after a kill the plan still names the dead edge. |
| List the sender's addresses in the playlist | hls.js gives up when a listed segment's address changes. |
| Any edge serves playlists, and redirects video | It costs ffmpeg two handshakes a segment. With one DNS name for all edges, no edge is needed. |

Only one place may send a player single parts ([why](bugs/d9-link-joins-two-contents.md)), so steered players used to get whole segments. On edges that would be most of them.
Now the steering manifest gives the sender's pathway a new name at each change of sender, and carries it in `RELOAD-URI`. No edge remembers anything, and no old name is offered again.

| Longest still, s, in four runs on loopback | Sender stops | Edge with the playlist stops | Sender is killed |
|---|---|---|---|
| ffmpeg | 0.20 to 0.25 | 0.21 to 0.31 | 0.15 to 0.16 |
| hls.js | 0.05 to 0.10 | 0.05 to 0.06 | 0.05, 0.05, 0.98, 1.23 |

Nothing was left out, but no kill met one of ffmpeg's requests. In another run hls.js stopped for good: each spare still named the dead sender, and redirected it there.
A spare now serves a steered player whose name is the sender's.

## The Go client

`/v1/venue` lists the asker's shared link with an edge's URL, so an old app has something to dial. The edge refuses the link's proof, and the viewer then asks for the edges.
Asking before each first dial would have cost every one-link venue a handshake.

A viewer shows an edge's proof to that edge's URL. A stolen edge could collect proofs by listing other ids at its own address. Asking two edges would fail with one of two down.
So `kestrel init` signs each edge's URL, and clients take no other.

## Neighbours of links with their own addresses

The leader learns them from phones' paths, and keeps them when the phones have left. The venue file's order remains the first guess: a venue with only stock players shows nothing,
and a random link is likely out of reach. Such a venue's `/v1/venue` still lists every link, since each is an edge.

## 32 bits

The client compiled for 32 bits once `Position` was widened, but cut each take's number short, so no part passed its check. The phone's output over all of `lab/vectors` is now the same in 32 and 64 bits.
The tests in `core/phone` also run links, and 23 of them failed as 32-bit code, by [an overflow in the edge](bugs/n-phone-84-32-bit-code.md). Nodes are built only for 64 bits.
