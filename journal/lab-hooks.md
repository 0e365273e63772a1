# No hooks for the lab

The product had four things that only the lab used: a function in the link's pump that altered chunks, with a second link
program to set it; a callback in the client that saw every frame; a socket callback in the client; and a key in the venue
file that made the console pass on calls to kill nodes. So a `corrupt` drill did not run the program that a venue
installs, and a real controller carried a way to kill things.

**Corrupting and taping** both need the frames in the clear, between a real link and a real viewer.

| Option | Why not, or why |
|---|---|
| A proxy in front of the link | It ends the TCP connection, so the link would measure the proxy's socket and not the shaped path. Not built. |
| A proxy beside the phone | A second socket buffer would hide from the viewer that bytes are waiting, which it asks the kernel before it calls a path late. Not built. |
| A dial function in the client | Chosen. Apps need one anyway, for a VPN or a proxy, and it replaces both callbacks. |

The drill tells the viewer that a tapped link speaks plain WebSocket, and dials a connection that adds the TLS
(`lab/drill/wiretap`). The viewer follows `NetConn` down to the socket to ask for unread bytes. Any other path gets a
`*net.TCPConn`, which takes the same code as with no dial function. Video is now altered when it arrives and not when it is sent,
so a `corrupt` event takes effect earlier by the time that bytes spend on the way.

In a hall of 270 seats with 260 phones taped and one link corrupt for 8 s, the tapes had 297 altered chunks among 144,035.
None played, and every rule of the witness held.

**The kill buttons** are now added to the console's page by the proxy that `make up` already puts in front of it.

**A rebuilt program** could change a drill halfway, since a restarted node ran whatever file was there by then. The
drill now keeps both programs open and starts them through `/proc`. Copies would cost disk space in every run, and hard links do not cross
file systems.
