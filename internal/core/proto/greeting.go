package proto

import "encoding/base64"

// A phone's first frame, its greeting, rides in the request that opens the WebSocket, which saves a round trip. A browser
// can set only that request's URL and its subprotocols, and URLs end up in logs, where the ticket must not. So a phone
// offers two subprotocols: Subprotocol, which the link answers with, and the greeting in base64.

// Subprotocol names a path's protocol in the WebSocket handshake.
const Subprotocol = "kestrel"

// Subprotocols returns what a phone offers in order to send a greeting.
func Subprotocols(greeting ...Message) []string {
	var frame []byte
	for _, m := range greeting {
		frame = Append(frame, m)
	}
	return []string{Subprotocol, base64.RawURLEncoding.EncodeToString(frame)}
}

// Greeting returns the frame in what a phone has offered, and nil if there is none.
func Greeting(subprotocols []string) []byte {
	if len(subprotocols) != 2 || subprotocols[0] != Subprotocol {
		return nil
	}
	frame, err := base64.RawURLEncoding.DecodeString(subprotocols[1])
	if err != nil || len(frame) > MaxPhoneFrame {
		return nil
	}
	return frame
}
