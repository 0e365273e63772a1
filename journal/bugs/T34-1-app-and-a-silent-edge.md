# T34-1: no app could start while the first edge at the doors was silent

Found by an independent test of the clients and connectors. `Mobile.open` failed after 15 s, at every try, with two edges well.

## Cause

It made one request to the doors' name, and a hung edge accepts a connection.

## Fix and cost

Each of the name's addresses is a route, as [each network is](n-app-1-two-networks.md), and the next is tried after a second. That connection is no longer used again, which costs a start one handshake.

## Test

`TestAnAppEntersThoughTheFirstEdgeAtTheDoorsAddressHangs`
