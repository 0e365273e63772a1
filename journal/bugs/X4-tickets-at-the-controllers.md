# X4: controllers were sent whole tickets

The review of v0.4.0 found this by reading. A link's roster named each viewer by what it had shown, and a stock player shows its key. Controllers once [checked tickets in a dispute](../lying-links.md).
[Seals](../sealed-reports.md) replaced that, and from then on they looked only at whether the text was empty.

A roster now lists the numbers of those who have left and joined, and the link's core keeps no ticket at all. No other option was tried.
`TestControllersAreSentNoTickets` searches the encoded roster for the ticket.
